package org.evbuf.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;

/**
 * Counts the messages of each kind for a node and second, with the same load on each node whatever
 * the cluster's size. It has four readouts, each of which sends every range, as each of the
 * detector's 400 does. To print a table: {@code ScaleModel NODES}.
 */
final class ScaleModel {
  private static final long RUN = 1;
  private static final int READOUTS = 4;
  private static final int WORKERS_PER_NODE = 6;
  private static final int EVENTS_PER_NODE_S = 300;

  private final Simulation simulation;
  private final int nodes;
  private final List<EvbufClient> readouts = new ArrayList<>();
  private final Map<String, Integer> counts = new TreeMap<>();
  private long nextEvent;

  private ScaleModel(int nodes) {
    this.nodes = nodes;
    Layout large = Layout.large(nodes, ClusterMap.Shape.DEFAULT_GROUPS_PER_NODE);
    StoreSizes sizes = new StoreSizes(1 << 20, 3, 64 << 10, 256, 16 << 20, 16 << 10);
    simulation =
        new Simulation(1, new Layout(large.shape(), 1, 40, sizes, large.indexBytes()), null);
  }

  public static void main(String[] arguments) {
    new ScaleModel(Integer.parseInt(arguments[0])).play();
  }

  private void play() {
    simulation.form();
    simulation.insist(
        () -> simulation.operator().openRun(RUN, RunSettings.of(1).withRangeWidth(128)));
    for (int i = 0; i < READOUTS; i++) {
      EvbufClient readout = simulation.newClient(Role.READOUT).unchecked();
      simulation.timeline().runUntil(readout.prepare(RUN)::isDone, Simulation.PATIENCE_MS);
      readouts.add(readout);
    }
    simulation.network().tap(this::onSend);
    simulation.network().setWeather(new Network.Weather(0.3, 15, 0));
    period("idle", 0, 2_000);
    period("no farm", 1, 4_000);
    for (int i = 0; i < WORKERS_PER_NODE * nodes; i++) {
      startWorker(simulation.newClient(Role.WORKER));
    }
    period("backlog", 1, 4_000);
    period("level", 1, 3_000);
    simulation.cluster().nodes().get(nodes / 2).kill();
    period("kill", 1, 3_000);
  }

  private void period(String name, int load, int durationMs) {
    counts.clear();
    long first = nextEvent;
    for (long ms = 1; ms <= durationMs; ms++) {
      for (; nextEvent < first + ms * load * nodes * EVENTS_PER_NODE_S / 1000; nextEvent++) {
        readouts
            .get((int) (nextEvent % READOUTS))
            .put(RUN, nextEvent, 0, new byte[8], result -> {});
      }
      simulation.timeline().runFor(1);
    }
    counts.forEach(
        (kind, count) ->
            System.out.printf("%s\t%s\t%.2f%n", name, kind, 1000.0 * count / nodes / durationMs));
  }

  private void startWorker(CheckedClient worker) {
    RandomGenerator random = simulation.random().fork().generator();
    worker
        .unchecked()
        .workAsync(
            WorkOptions.of(Queue.READY, 32).withLease(Duration.ofSeconds(5)),
            claim -> {
              CompletableFuture<Verdict> verdict = new CompletableFuture<>();
              worker
                  .host()
                  .program()
                  .afterMs(random.nextInt(100, 400), () -> verdict.complete(Verdict.DELETE));
              return verdict;
            });
  }

  private void onSend(Host from, Host to, Object message) {
    if (message instanceof Call call) {
      count(from.address().startsWith("worker") ? "worker" : "readout", call.request());
    } else if (message instanceof Response response) {
      count("reply", response.reply());
    } else if (message instanceof Packet packet) {
      count("peer", packet);
      for (PeerMessage each : packet.messages()) {
        count("peer", each instanceof PeerMessage.Raft raft ? raft.message() : each);
      }
    }
  }

  private void count(String sender, Object message) {
    counts.merge(sender + " " + message.getClass().getSimpleName(), 1, Integer::sum);
  }
}
