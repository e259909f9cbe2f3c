package org.evbuf.monitor;

import static org.evbuf.monitor.Words.named;

import java.io.Closeable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.evbuf.client.ClusterStatus;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.NodeSnapshot;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each change of state once. A node tells only of itself, and the controller's leader of the
 * cluster too. It compares snapshots a second apart, so however much happens, the lines are few and
 * the node's own thread writes none.
 */
public final class ChangeLog {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeLog.class);

  private final Consumer<String> log;
  private final ConditionHistory own;
  private ConditionHistory cluster;
  private ClusterMap map = ClusterMap.NONE;
  private List<Integer> owned = List.of();
  private List<Integer> withoutOwner = List.of();
  private long refused;

  /** 0 unless it leads the controller. */
  private long leadsSinceMs;

  ChangeLog(Consumer<String> log) {
    this.log = log;
    own = new ConditionHistory(log);
    cluster = new ConditionHistory(log);
  }

  /** Follows a node until the result is closed. */
  public static Closeable follow(Supplier<NodeSnapshot> node) {
    ChangeLog changes = new ChangeLog(LOG::info);
    return new Poller(
            "evbuf-changes",
            Monitor.PERIOD_MS,
            () -> changes.update(System.currentTimeMillis(), node.get()))
        ::close;
  }

  void update(long nowMs, NodeSnapshot node) {
    NodeReport report = node.report();
    ownership(report);
    own.update(nowMs, ownFindings(node), report.counters().refusedFragments());
    if (node.heard().isEmpty()) {
      if (leadsSinceMs != 0) {
        log.accept("This node no longer leads the controller; the next leader's log goes on");
        cluster = new ConditionHistory(log);
      }
      leadsSinceMs = 0;
    } else {
      lead(nowMs, node);
    }
    map = node.map();
  }

  private void lead(long nowMs, NodeSnapshot node) {
    if (leadsSinceMs == 0) {
      leadsSinceMs = nowMs;
      log.accept("This node leads the controller, so it logs the changes of the whole cluster");
    }
    if (map.clusterId() == node.map().clusterId()) {
      MapChanges.between(map, node.map()).forEach(log);
    }
    // Until then, a node that it hasn't heard from may not have found it yet.
    if (nowMs - leadsSinceMs >= Sample.DOWN_AFTER_MS) {
      ClusterStatus status = new ClusterStatus(node.map(), node.report().id(), node.heard());
      cluster.update(nowMs, withoutAsking(Diagnosis.of(Sample.of(status, nowMs))));
    }
  }

  /** A status asks each silent node whether it runs. This log has only the reports. */
  private static Summary withoutAsking(Summary summary) {
    List<Finding> findings =
        summary.findings().stream()
            .map(
                each ->
                    each.key().equals(Finding.DOWN) ? each.adding(", or unable to report") : each)
            .toList();
    return new Summary(
        summary.state(),
        summary.headline(),
        summary.sentence(),
        summary.losing(),
        findings,
        summary.notes(),
        summary.facts());
  }

  private void ownership(NodeReport report) {
    List<Integer> now =
        report.replicas().stream()
            .filter(replica -> replica.owner() && replica.group() != ClusterMap.CONTROLLER)
            .map(NodeReport.Replica::group)
            .sorted()
            .toList();
    List<Integer> gained = now.stream().filter(group -> !owned.contains(group)).toList();
    List<Integer> lost = owned.stream().filter(group -> !now.contains(group)).toList();
    if (!gained.isEmpty()) {
      log.accept("This node now owns groups " + gained);
    }
    if (!lost.isEmpty()) {
      log.accept("This node no longer owns groups " + lost);
    }
    owned = now;
  }

  private List<Finding> ownFindings(NodeSnapshot node) {
    List<Finding> findings = new ArrayList<>();
    NodeReport.Gauges gauges = node.report().gauges();
    long refusedNow = node.report().counters().refusedFragments();
    if (gauges.refusing() && node.takesPart()) {
      String held = Words.bytes((double) gauges.storedBytes());
      findings.add(
          Finding.acute(
              Finding.REFUSING, 1, "this node is full, with " + held + " of payload", ""));
    } else if (refusedNow > refused) {
      findings.add(
          Finding.acute(
              Finding.REFUSING,
              0,
              "this node refuses puts, as it is overloaded or a follower is full",
              ""));
    }
    refused = refusedNow;
    // An election is over before the next snapshot.
    List<Integer> lasting = node.withoutOwner().stream().filter(withoutOwner::contains).toList();
    withoutOwner = node.withoutOwner();
    if (!lasting.isEmpty()) {
      String text = "this node finds no majority to elect an owner of " + named("group", lasting);
      findings.add(Finding.acute("no owner", lasting.size(), text, "").about(lasting));
    }
    if (gauges.repairPendingBytes() > 0) {
      String text =
          "this node fetches "
              + Words.bytes((double) gauges.repairPendingBytes())
              + " to repair its replicas";
      findings.add(Finding.standing("repair", gauges.repairPendingBytes(), text, ""));
    }
    return findings;
  }
}
