package org.evbuf.bench.load;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.evbuf.bench.record.ClockCheck;
import org.evbuf.bench.record.ClockCheck.Lead;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.client.Admin;
import org.evbuf.protocol.ClusterMap;

/**
 * Compares a share's clock with those of the cluster's first nodes, which is how shares that never
 * meet come to agree on the time. A node reads its clock between a question and the answer, so each
 * round trip bounds the difference from both sides, however unevenly the delay is split.
 */
public final class ClockGauge {
  /** Enough for one of them to outlive the faults. */
  private static final int NODES = 5;

  private static final int ROUND_TRIPS = 20;
  private static final int ANSWER_WAIT_S = 2;
  private static final Lead UNKNOWN = new Lead(Long.MIN_VALUE, Long.MAX_VALUE);

  private final Admin admin;
  private final List<String> nodes;

  public ClockGauge(Admin admin, ClusterMap map) {
    this.admin = admin;
    nodes = map.nodes().stream().map(ClusterMap.Node::address).distinct().limit(NODES).toList();
  }

  /** A clock that reads 0 when that of the first node to answer reads {@code epochMs}. */
  public RunClock clockStartingAt(long epochMs) {
    RunClock own = RunClock.startingAt(epochMs);
    Lead lead =
        check(own).aheadOf().values().stream()
            .findFirst()
            .orElseThrow(() -> new BenchException("none of " + nodes + " told the time"));
    return new RunClock(epochMs, own.startNanos() + lead.middleUs() * 1000);
  }

  public ClockCheck check(RunClock clock) {
    List<CompletableFuture<Lead>> asked =
        nodes.stream().map(node -> narrow(UNKNOWN, node, clock, ROUND_TRIPS)).toList();
    Map<String, Lead> leads = new LinkedHashMap<>();
    for (int i = 0; i < nodes.size(); i++) {
      leads.put(nodes.get(i), asked.get(i).join());
    }
    leads.values().removeIf(UNKNOWN::equals);
    return new ClockCheck(leads);
  }

  /** Asks again and again, until the node fails to answer. */
  private CompletableFuture<Lead> narrow(Lead known, String node, RunClock clock, int roundTrips) {
    if (roundTrips == 0) {
      return CompletableFuture.completedFuture(known);
    }
    long sentUs = clock.nowUs();
    return admin
        .clockMs(node)
        .orTimeout(ANSWER_WAIT_S, TimeUnit.SECONDS)
        .thenCompose(
            epochMs -> {
              // The node has rounded its time down to a millisecond.
              long nodeUs = (epochMs - clock.startEpochMs()) * 1000;
              Lead seen = new Lead(sentUs - nodeUs - 1000, clock.nowUs() - nodeUs);
              return narrow(known.and(seen), node, clock, roundTrips - 1);
            })
        .exceptionally(silent -> known);
  }
}
