package org.evbuf.bench.farm;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.evbuf.bench.cluster.ProcessCluster;
import org.evbuf.bench.pipeline.PipelineLoad;
import org.evbuf.bench.pipeline.PipelineNode;
import org.evbuf.bench.workload.Plan;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Addresses;
import org.evbuf.protocol.net.Credentials;
import org.jspecify.annotations.Nullable;

/** Runs this machine's part of the bare pipeline, and leaves other calls to its main duty. */
final class PipelineDuty implements Agent.Duty {
  private final Farm farm;
  private final int machine;
  private final Agent.Duty main;
  private final Path folder;
  private volatile @Nullable PipelineNode node;
  private volatile @Nullable PipelineLoad load;

  PipelineDuty(Farm farm, int machine, Agent.Duty main) {
    this.farm = farm;
    this.machine = machine;
    this.main = main;
    folder = farm.data().resolve("pipeline");
  }

  @Override
  public Signal answer(Signal call) throws IOException, InterruptedException {
    if (call instanceof Signal.StartPipeline) {
      start();
    } else if (call instanceof Signal.ConnectPipeline connect) {
      Machine.await(connect(connect));
    } else if (call instanceof Signal.Flow flow) {
      return new Signal.Flows(
          Objects.requireNonNull(load).flow(flow.eventsPerS(), flow.lengthMs(), flow.waitMs()));
    } else if (call instanceof Signal.ClosePipeline) {
      end();
    } else {
      return main.answer(call);
    }
    return new Signal.Done(machine);
  }

  private synchronized void start() throws IOException {
    int eventBytes = PipelineLoad.eventBytes(new Plan(farm.workload()));
    node = new PipelineNode(folder, addressOf(machine).getPort(), credentials(), eventBytes);
  }

  private synchronized CompletableFuture<Void> connect(Signal.ConnectPipeline connect)
      throws IOException {
    List<String> nodes =
        connect.nodes().stream()
            .map(this::addressOf)
            .map(address -> address.getHostString() + ":" + address.getPort())
            .toList();
    if (machine < farm.nodes()) {
      return Objects.requireNonNull(node).connect(nodes, connect.nodes().indexOf(machine));
    }
    load = new PipelineLoad(new Plan(farm.workload()), connect.share(), nodes, credentials());
    return load.connect();
  }

  /** Above the node's own port by the number of machines, which may all be one host. */
  private InetSocketAddress addressOf(int number) {
    InetSocketAddress own = Addresses.parse(farm.hosts().get(number));
    return InetSocketAddress.createUnresolved(
        own.getHostString(), own.getPort() + farm.hosts().size());
  }

  /** The links of a node have no bounds, which a pipeline without flow control would meet. */
  private Credentials credentials() throws IOException {
    return Credentials.load(farm.credentialsOf(Role.NODE));
  }

  private synchronized void end() throws IOException {
    try (PipelineNode ownNode = node;
        PipelineLoad ownLoad = load) {
      node = null;
      load = null;
    } finally {
      ProcessCluster.removeFolder(folder);
    }
  }

  @Override
  public void close() {
    main.close();
  }
}
