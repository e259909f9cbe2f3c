package org.evbuf.audit.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.audit.clients.Farm;
import org.evbuf.audit.clients.Traffic;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.NodeReport;

/** Nodes that stop, for a while or for good. */
record NodeFaults(Testbed bed) {
  private static final long USUAL_CAPACITY_BYTES = 128 << 20;
  private static final int NO_BACKLOG_EVENTS = 500;
  private static final int MAX_EMPTYING_ROUNDS = 20;

  void kill(int node, int holdMs) throws InterruptedException, Stalled {
    bed.cluster().kill(List.of(node));
    bed.endure(holdMs);
  }

  /** Leaves the largest minority running, the spared nodes included. */
  void killMajority(int node, int holdMs) throws InterruptedException {
    List<Integer> minority = bed.minorityWith(node);
    bed.killAllBut(minority.subList(bed.spared(), minority.size()), holdMs);
  }

  /** Kills or freezes a bare majority's worth of nodes, which stops the groups that they share. */
  void stopGroups(int node, int holdMs) throws IOException, InterruptedException, Stalled {
    Cluster cluster = bed.cluster();
    bed.finishRuns();
    // A later run would skip the stopped groups.
    bed.sendOperatorAway();
    List<Integer> victims = new ArrayList<>(bed.minorityWith(node));
    victims.addAll(bed.pick(1, victims));
    List<NodeReport> reports = bed.reports();
    List<Long> ids = victims.stream().map(victim -> reports.get(victim).id()).toList();
    long stopped =
        reports.stream()
            .flatMap(report -> report.replicas().stream())
            .filter(NodeReport.Replica::owner)
            .filter(replica -> replica.group() != 0 && replica.members().voters().containsAll(ids))
            .count();
    bed.note("  nodes %s stop %d of %d groups".formatted(victims, stopped, cluster.groups()));
    if (bed.random().nextBoolean()) {
      cluster.kill(victims);
    }
    cluster.signal(victims, "STOP");
    if (10 * stopped > cluster.groups()) {
      bed.await("the busy signal", () -> bed.load().signals(BusySignal.Cause.STOPPED::equals));
    }
    Thread.sleep(holdMs);
    cluster.signal(victims, "CONT");
    bed.load().recallOperator();
  }

  void pause(int node, int holdMs) throws IOException, InterruptedException, Stalled {
    Server server = bed.cluster().nodes.get(node);
    server.signal("STOP");
    bed.endure(holdMs);
    server.signal("CONT");
  }

  void drain(int node) throws InterruptedException, Stalled {
    Cluster cluster = bed.cluster();
    if (cluster.shape.hasSpareNode()) {
      bed.load().setFarm(Farm.RUNNING);
      bed.await("an empty node", () -> cluster.drain(node, true));
      bed.await("replicas on the node again", () -> cluster.drain(node, false));
    }
  }

  /**
   * The room that a slow farm frees must go to the lost copies, though new events want it too. No
   * node is replaced until the farm has finished what both losses left.
   */
  void destroyWhenFull(int node) throws IOException, InterruptedException, Stalled {
    emptyBuffer();
    bed.fill();
    bed.load().set(Traffic.TOP_UP, true);
    bed.load().setFarm(Farm.SLOW);
    // The slow farm sets the pace, and has more to free on larger nodes.
    long times = (bed.reports().get(0).gauges().capacityBytes() - 1) / USUAL_CAPACITY_BYTES + 1;
    bed.cluster().destroy(List.of(node));
    bed.await("all copies again, in a full buffer", times, bed.cluster()::healthy);
    destroy(bed.pick(bed.cluster().shape.minority(), List.of(node)));
    bed.load().set(Traffic.TOP_UP, false);
    bed.finishRuns();
  }

  void destroyInBurst(int node, int holdMs) throws IOException, InterruptedException, Stalled {
    bed.finishRuns();
    destroyAtTopOfBurst(node);
    bed.endure(holdMs);
  }

  /** Nothing is deleted, so the second loss shows whether the first one's repair was whole. */
  void destroyInBacklog(int node) throws IOException, InterruptedException, Stalled {
    bed.finishRuns();
    bed.load().setFarm(Farm.STOPPED);
    destroyAtTopOfBurst(node);
    bed.cluster().startAll();
    bed.awaitCopies();
    destroyAtTopOfBurst(bed.pick(1, List.of(node)).get(0));
    bed.finishRuns();
  }

  /** Strikes while fragments are being saved as fast as the cluster can. */
  private void destroyAtTopOfBurst(int node) throws IOException, InterruptedException, Stalled {
    long saved = bed.load().savedInBursts() + bed.random().nextInt(2000, 8000);
    bed.load().set(Traffic.BURST, true);
    bed.await("a burst to be saved", () -> bed.load().savedInBursts() >= saved);
    destroy(bed.minorityWith(node));
    bed.load().set(Traffic.BURST, false);
  }

  private void destroy(List<Integer> nodes) throws IOException {
    bed.note("  nodes " + nodes + " are destroyed");
    bed.cluster().destroy(nodes);
  }

  /** While the farm finishes a backlog, small events gather that free hardly any room. */
  private void emptyBuffer() throws InterruptedException, Stalled {
    for (int round = 0; round < MAX_EMPTYING_ROUNDS; round++) {
      bed.finishRuns();
      if (bed.load().heldThrough(bed.load().currentRun()) <= NO_BACKLOG_EVENTS) {
        return;
      }
    }
    throw new Stalled("the farm never caught up with the readouts" + bed.cluster().describe());
  }
}
