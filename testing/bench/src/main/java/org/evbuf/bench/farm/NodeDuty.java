package org.evbuf.bench.farm;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.evbuf.bench.cluster.LocalVictim;
import org.evbuf.bench.cluster.NodeProcess;
import org.evbuf.bench.cluster.NodeSetup;
import org.evbuf.bench.cluster.ProcessCluster;
import org.evbuf.bench.record.UsageLog;
import org.evbuf.protocol.Role;

/** Runs this machine's node, notes what it uses, and applies to it the faults that it is dealt. */
final class NodeDuty implements Agent.Duty {
  private static final Duration EXIT_WAIT = Duration.ofSeconds(2);

  private final Farm farm;
  private final int number;
  private final NodeProcess node;
  private final LocalVictim victim;
  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("farm-usage", true));
  private volatile long askedEpochMs;

  NodeDuty(Farm farm, int number, SignalLink link) throws IOException {
    this.farm = farm;
    this.number = number;
    var own = new NodeSetup.OwnMachine(farm.launcher(), farm.credentialsOf(Role.NODE));
    var setup =
        new NodeSetup(
            farm.workload(),
            Files.createDirectories(farm.data()),
            farm.out(),
            1,
            farm.seeds(),
            own);
    node =
        new NodeProcess(
            number, farm.hosts().get(number), setup, death -> link.send(new Signal.Died(death)));
    victim = new LocalVictim(node, farm.workload());
  }

  @Override
  public Signal answer(Signal call) throws IOException, InterruptedException {
    if (call instanceof Signal.StartNode) {
      node.start();
      var unused = sampler.scheduleAtFixedRate(node::sampleUsage, 1, 1, TimeUnit.SECONDS);
      return node.awaitReady() ? new Signal.Done(0) : new Signal.Failed("it didn't start");
    } else if (call instanceof Signal.Apply apply) {
      return new Signal.Done(victim.apply(apply.fault(), apply.step()));
    } else if (call instanceof Signal.AskUsage) {
      node.sampleUsage();
      return new Signal.NodeUsage(takeUsage());
    }
    return new Signal.Failed("a node's machine can't answer " + call);
  }

  private List<UsageLog> takeUsage() {
    long fromMs = askedEpochMs;
    askedEpochMs = System.currentTimeMillis();
    return node.usage()
        .map(log -> new UsageLog(log.address(), log.during(fromMs, Long.MAX_VALUE).toList()))
        .filter(log -> !log.samples().isEmpty())
        .toList();
  }

  @Override
  public synchronized void close() {
    if (sampler.isShutdown()) {
      return;
    }
    sampler.shutdownNow();
    node.retire();
    node.awaitExit(System.nanoTime() + EXIT_WAIT.toNanos());
    ProcessCluster.removeFolder(farm.data());
    try {
      OutFolder.pack(farm.out().resolve("node" + number + ".log"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
