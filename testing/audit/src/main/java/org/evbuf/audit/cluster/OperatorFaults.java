package org.evbuf.audit.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.evbuf.audit.clients.Farm;
import org.evbuf.audit.clients.Load;
import org.evbuf.audit.clients.PlannedFragment;
import org.evbuf.client.Admin;
import org.evbuf.protocol.NodeReport;

/** An operator's orders, each with the failure that it is meant for. */
record OperatorFaults(Testbed bed) {
  /** From the reboot until all groups serve again. */
  private static final long RESTART_WAIT_US = 60_000_000;

  private static final int LOST_RETURN_MS = 3000;

  void declareLost(int node, int holdMs) throws IOException, InterruptedException, Stalled {
    Cluster cluster = bed.cluster();
    List<Integer> lost = bed.minorityWith(node);
    List<NodeReport> reports = bed.reports();
    List<Long> ids = lost.stream().map(reports::get).map(NodeReport::id).toList();
    List<Integer> restarted = bed.random().nextBoolean() ? bed.pick(1, lost) : bed.allBut(lost);
    bed.note("  nodes %s die, and %s reboot".formatted(lost, restarted));
    cluster.kill(lost);
    Thread.sleep(bed.random().nextInt(2000));
    cluster.kill(restarted);
    for (int each : restarted) {
      Folders.deleteMarker(cluster.folder(each), reports.get(each).id());
    }
    long restartUs = bed.history().nowUs();
    cluster.start(restarted);
    Thread.sleep(holdMs);
    order("the declaration", () -> cluster.admin().declareLost(ids));
    bed.endure(0);
    if (bed.history().nowUs() - restartUs > RESTART_WAIT_US) {
      throw new Stalled("the declaration didn't end the restart wait");
    }
    // On their old data they must disturb nothing.
    cluster.start(lost);
    bed.endure(LOST_RETURN_MS + holdMs);
    cluster.destroy(lost);
  }

  void takeZoneOut(int node, int holdMs) throws IOException, InterruptedException, Stalled {
    Cluster cluster = bed.cluster();
    Admin admin = cluster.admin();
    String zone = Cluster.zoneOf(node);
    bed.finishRuns();
    bed.sendOperatorAway();
    List<PlannedFragment> saved = bed.saveInEveryGroup();
    order("the zone to be out", () -> admin.takeOut(zone, Duration.ofMinutes(10)));
    awaitReply("the zone's handover", () -> admin.groupsNeeding(zone), List::isEmpty);
    NodeReport last = bed.reports().get(node);
    cluster.kill(List.of(node));
    if (last.replicas().stream().anyMatch(NodeReport.Replica::owner)) {
      throw new Stalled("a zone that may be stopped owns a group: " + last);
    }
    // A group that has no replica in the zone may still await its late copies.
    int copies =
        cluster.shape.hasSpareNode() ? cluster.shape.minority() + 1 : cluster.shape.replicas() - 1;
    if (cluster.fewestCopies(saved, List.of(node)) < copies) {
      throw new Stalled("a zone may be stopped, but another voter lacks a fragment");
    }
    bed.load().recallOperator();
    bed.endure(holdMs);
    long seats =
        bed.reports().stream()
            .flatMap(report -> report.replicas().stream())
            .filter(replica -> replica.owner() && replica.members().voters().contains(last.id()))
            .count();
    if (seats == 0 && !last.replicas().isEmpty()) {
      throw new Stalled("a zone that is out was repaired");
    }
    cluster.startAll();
    bed.awaitCopies();
    order("the zone to be back", () -> admin.bringBack(zone));
  }

  /** The farm starts on the run's backlog just before the order, so that it meets live claims. */
  void discard(List<Integer> victims) throws IOException, InterruptedException, Stalled {
    Load load = bed.load();
    load.setFarm(Farm.STOPPED);
    Thread.sleep(bed.random().nextInt(2000, 6000));
    long run = load.currentRun();
    bed.await("the run to close", () -> load.closeThrough(run));
    load.setFarm(Farm.RUNNING);
    Thread.sleep(bed.random().nextInt(100, 500));
    CompletableFuture<Boolean> first = CompletableFuture.supplyAsync(() -> load.discard(run));
    Thread.sleep(1 << bed.random().nextInt(9));
    bed.cluster().kill(victims);
    boolean done = first.join();
    bed.cluster().startAll();
    bed.await("the discard", () -> done || load.discard(run));
  }

  /** Repeats an order until it is accepted. */
  private <T> void order(String what, Supplier<CompletableFuture<T>> call)
      throws InterruptedException, Stalled {
    awaitReply(what, call, reply -> true);
  }

  private <T> void awaitReply(String what, Supplier<CompletableFuture<T>> call, Predicate<T> wanted)
      throws InterruptedException, Stalled {
    bed.await(
        what, () -> call.get().thenApply(wanted::test).exceptionally(refused -> false).join());
  }
}
