package org.evbuf.monitor;

import io.prometheus.metrics.model.snapshots.Labels;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.evbuf.protocol.AwaitedNodes;
import org.evbuf.protocol.BusySignal.Cause;
import org.evbuf.protocol.BusyTime;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.NodeSnapshot;
import org.evbuf.protocol.RefusalCounts;

/** A node's report as Prometheus metrics. Nothing is labelled by group, to keep the series few. */
final class NodeMetrics extends Metrics {

  private NodeMetrics() {}

  /** {@code current} is false if the node is stuck, and so can't speak for the cluster. */
  static Metrics of(NodeSnapshot snapshot, boolean healthy, boolean current) {
    NodeReport report = snapshot.report();
    NodeMetrics node = new NodeMetrics();
    Labels identity =
        Labels.of("id", Words.id(report.id()), "address", report.address(), "zone", report.zone());
    node.gauge("node_info", "The node's identity.", Map.of(identity, 1.0));
    Labels release = Labels.of("release", report.release().release().name());
    node.gauge("release_info", "The node's release.", Map.of(release, 1.0));
    node.gauge("cluster_level", "The level that the cluster writes.", snapshot.map().level());
    node.gauge("healthy", "1 if the health check passes.", healthy ? 1 : 0);
    node.gauges(report.gauges());
    node.counters(report.counters());
    node.gauge(
        "held_in_readouts_bytes",
        "Unsaved puts for this node, as their readouts have last said.",
        (double) report.flow().heldBytes());
    node.counter(
        "shed_fragments", "Fragments refused in an overload.", report.flow().shedFragments());
    node.replicas(report, snapshot.map().shape().replicas());
    node.runs(report);
    node.busy(report.costs());
    node.failedPuts(report);
    node.counter("quarantined_events", "Events that it quarantined.", snapshot.quarantinedEvents());
    node.zonesOut(snapshot.map());
    node.awaited(snapshot);
    node.gauge(
        "cluster_groups",
        "Groups of events in the whole cluster.",
        Math.max(0, snapshot.map().groups().size() - 1));
    if (current && report.clusterId() != 0 && !report.replicas().isEmpty()) {
      boolean controllerStopped = snapshot.stopped().contains(ClusterMap.CONTROLLER);
      node.gauge(
          "controller_stopped",
          "1 if it hears of no leader of the controller.",
          controllerStopped ? 1 : 0);
      node.gauge(
          "stopped_groups",
          "Groups of events in the whole cluster of which it hears of no owner.",
          snapshot.stopped().size() - (controllerStopped ? 1 : 0));
    }
    NodeSnapshot.Waits waits = snapshot.waits();
    node.histogram("put_wait_seconds", "From a put's arrival to its answer.", waits.put());
    node.histogram("sync_wait_seconds", "A write and its fsync.", waits.sync());
    node.histogram(
        "claim_wait_seconds", "From an event being ready to a filter's claim.", waits.claim());
    node.histogram(
        "turn_cpu_seconds", "The loop's work between two looks at its peers' links.", waits.turn());
    return node;
  }

  private void busy(NodeReport.Costs costs) {
    Map<Labels, Double> up = new LinkedHashMap<>();
    Map<Labels, Double> seconds = new LinkedHashMap<>();
    BusyTime time = costs.busyTime();
    Map.of(
            Cause.FULL,
            time.fullMs(),
            Cause.OVERLOADED,
            time.overloadedMs(),
            Cause.STOPPED,
            time.stoppedMs())
        .forEach(
            (cause, ms) -> {
              Labels labels = Labels.of("cause", Words.lower(cause));
              up.put(labels, cause == costs.busy() ? 1.0 : 0.0);
              seconds.put(labels, ms / 1e3);
            });
    gauge("busy", "1 while the cluster's busy signal is up for this cause.", up);
    counter("busy_seconds", "The cluster's dead time since it was formed.", seconds);
    counter(
        "unserved_puts",
        "The cluster's puts that found no majority or ended in doubt, as clients say.",
        FailedPuts.unserved(costs.failedPuts()));
  }

  /** Only the controller's replicas know them. A zero from another node would read as a fall. */
  private void failedPuts(NodeReport report) {
    RefusalCounts failed = report.costs().failedPuts();
    if (!failed.equals(RefusalCounts.NONE)
        || count(report, replica -> replica.group() == ClusterMap.CONTROLLER) > 0) {
      counter(
          "failed_puts",
          "The cluster's puts that ended unsaved, as the runs' summaries count them.",
          Map.of(
              Labels.of("cause", "full"),
              (double) failed.full(),
              Labels.of("cause", "overloaded"),
              (double) failed.overloaded(),
              Labels.of("cause", "no_majority"),
              (double) failed.noMajority(),
              Labels.of("cause", "closed"),
              (double) failed.closed(),
              Labels.of("cause", "in_doubt"),
              (double) failed.inDoubt()));
    }
  }

  private void awaited(NodeSnapshot snapshot) {
    List<NodeReport.Replica> stopped =
        snapshot.report().replicas().stream()
            .filter(replica -> snapshot.stopped().contains(replica.group()))
            .toList();
    Map<Labels, Double> nodes = new LinkedHashMap<>();
    for (ClusterMap.Node node : AwaitedNodes.by(snapshot.map(), stopped)) {
      nodes.put(Labels.of("id", Words.id(node.id()), "address", node.address()), 1.0);
    }
    gauge("awaited_node", "1 for a node that stopped groups await after a reboot.", nodes);
  }

  private void zonesOut(ClusterMap map) {
    Map<Labels, Double> zones = new LinkedHashMap<>();
    map.nodes()
        .forEach(
            node -> zones.merge(Labels.of("zone", node.zone()), node.out() ? 1.0 : 0.0, Math::max));
    zones.values().removeIf(out -> out == 0);
    gauge("zone_out", "1 for a zone that an operator has taken out.", zones);
  }

  private void gauges(NodeReport.Gauges now) {
    gauge("warming", "1 while it warms up after a start.", now.warming() ? 1 : 0);
    Fitness fitness = now.fitness();
    gauge(
        "fit",
        "1 while it is fit to own groups.",
        Map.of(
            Labels.of(
                "verdict",
                fitness.verdict().name().toLowerCase(Locale.ROOT),
                "reason",
                fitness.reason().name().toLowerCase(Locale.ROOT)),
            fitness.fit() ? 1.0 : 0.0));
    gauge("capacity_bytes", "The size of the node's store.", (double) now.capacityBytes());
    gauge("stored_bytes", "Live payload, owned or followed.", (double) now.storedBytes());
    gauge("fill_ratio", "How full it is; new events are refused at 1.", now.fillPermille() / 1e3);
    gauge("refusing", "1 while it refuses new events.", now.refusing() ? 1 : 0);
    gauge("slowest_sync_seconds", "The longest recent write and fsync.", now.slowestSyncMs() / 1e3);
    gauge(
        "slowest_read_seconds",
        "The longest recent read from the disk.",
        now.slowestReadMs() / 1e3);
    gauge(
        "slowest_put_seconds",
        "The longest that a recent put waited for this node.",
        now.slowestPutMs() / 1e3);
    gauge("oldest_ready_seconds", "The longest wait for a worker.", now.oldestReadyMs() / 1e3);
    gauge("oldest_kept_seconds", "The longest wait for an archiver.", now.oldestKeptMs() / 1e3);
    gauge(
        "late_copy_bytes",
        "Payload on a majority, whose last copy it awaits.",
        (double) now.lateCopyBytes());
    gauge("late_copy_age_seconds", "The longest wait for a last copy.", now.lateCopyAgeMs() / 1e3);
    gauge(
        "repair_pending_bytes", "Payload still to be fetched.", (double) now.repairPendingBytes());
  }

  private void counters(NodeReport.Counters sum) {
    counter("put_fragments", "Fragments put.", sum.putFragments());
    counter("put_bytes", "Payload put.", sum.putBytes());
    counter("refused_fragments", "Fragments refused.", sum.refusedFragments());
    counter("claim_requests", "Claim requests served.", sum.claimRequests());
    counter("claimed_events", "Events handed out.", sum.claimedEvents());
    counter("finished_events", "Events finished.", sum.finishedEvents());
    counter("stale_actions", "Actions rejected for their token.", sum.staleActions());
    counter("expired_leases", "Leases that ran out.", sum.expiredLeases());
    counter("elections_won", "Elections that this node won.", sum.electionsWon());
    counter("syncs", "Writes to disk, each with its fsync.", sum.syncs());
    counter("written_bytes", "Bytes written to disk.", sum.writtenBytes());
    counter("repaired_bytes", "Payload fetched from peers for repair.", sum.repairedBytes());
    counter("fetched_bytes", "Payload fetched from peers, late copies too.", sum.fetchedBytes());
    counter("damaged_fragments", "Fragments found damaged on disk.", sum.damagedFragments());
  }

  private void replicas(NodeReport report, int usualCopies) {
    Predicate<NodeReport.Replica> controller = replica -> replica.group() == ClusterMap.CONTROLLER;
    Predicate<NodeReport.Replica> owner = NodeReport.Replica::owner;
    Predicate<NodeReport.Replica> owned = owner.and(controller.negate());
    gauge("controller", "1 if it leads the controller.", count(report, owner.and(controller)));
    gauge("replicas", "Replicas of groups of events.", count(report, controller.negate()));
    gauge("owned_groups", "Groups of events that it owns.", count(report, owned));
    gauge(
        "owned_groups_with_majority",
        "Owned groups in which most voters are whole and answering.",
        count(
            report,
            owned.and(replica -> 2 * replica.copies() > replica.members().voters().size())));
    gauge(
        "owned_groups_short_of_copies",
        "Owned groups with fewer whole and answering voters than the cluster has replicas.",
        count(report, owned.and(replica -> replica.copies() < usualCopies)));
    gauge(
        "differing_replicas",
        "Replicas whose state has differed from their present owner's.",
        count(report, NodeReport.Replica::differs));
  }

  private static double count(NodeReport report, Predicate<NodeReport.Replica> which) {
    return (double) report.replicas().stream().filter(which).count();
  }

  private void runs(NodeReport report) {
    Map<Labels, Double> events = new LinkedHashMap<>();
    Map<Labels, Double> lacking = new LinkedHashMap<>();
    Map<Labels, Double> stuck = new LinkedHashMap<>();
    Map<Labels, Double> failing = new LinkedHashMap<>();
    Map<Labels, Double> overdue = new LinkedHashMap<>();
    for (NodeReport.Run run : report.runs()) {
      Labels labels = Labels.of("run", Long.toString(run.run()));
      stuck.put(labels, run.stuck().map(found -> (double) found.events()).orElse(0.0));
      failing.put(labels, run.archivingFailed() ? 1.0 : 0.0);
      Ledger ledger = run.ledger();
      Map.of(
              "filling", ledger.filling(),
              "ready", ledger.ready(),
              "claimed", ledger.claimed(),
              "kept", ledger.kept(),
              "quarantined", ledger.quarantined(),
              "deleted", ledger.deleted(),
              "archived", ledger.archived())
          .forEach((state, count) -> events.put(labels.add("state", state), count.doubleValue()));
      int[] counts = RunTotals.lacking(run, false);
      for (int subdetector = 0; subdetector < counts.length; subdetector++) {
        if (counts[subdetector] > 0) {
          lacking.put(
              labels.add("subdetector", Integer.toString(subdetector)),
              (double) counts[subdetector]);
        }
      }
      for (NodeReport.Overdue claim : run.unusuallyOverdue()) {
        overdue.merge(
            labels.add("worker", Long.toString(claim.worker())).add("name", claim.name()),
            claim.heldMs() / 1e3,
            Math::max);
      }
    }
    gauge("events", "Events in the owned groups.", events);
    gauge("lacking_events", "Events that show a subdetector to be silent.", lacking);
    gauge(
        "overdue_claim_seconds",
        "How long a filter has held a claim without finishing it.",
        overdue);
    gauge("stuck_events", "Events that have been filling for over four seconds.", stuck);
    gauge("archiving_failed", "1 if an archiver failed on events that still wait.", failing);
  }
}
