package org.evbuf.monitor;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RecentCounts.Count;

/**
 * Finds out whose claims fail. The nodes' reports only count those, so it lists the oldest claims
 * in the background. That asks every group, and so is done only while claims fail.
 */
final class HoarderWatch {
  private static final int LISTED = 256;
  private static final long LEAST_PERIOD_MS = 500;
  private static final long PERIOD_PER_GROUP_MS = 1;

  /** A single status has no earlier list, so it watches for this long. */
  private static final long FIRST_WATCH_MS = 5_000;

  /** As {@link org.evbuf.client.Admin#oldestClaimed}. */
  interface Source {
    CompletableFuture<List<HeldEvent>> ask(long run, int max);
  }

  private final Source source;
  private final Map<Long, ClaimTrail> trails = new TreeMap<>();
  private final Map<Long, CompletableFuture<List<HeldEvent>>> asked = new TreeMap<>();
  private long dueMs = Long.MIN_VALUE;
  private boolean first = true;

  HoarderWatch(Source source) {
    this.source = source;
  }

  /** By run, and the worst first. Only the first call may wait. */
  List<Hoarder> at(Sample sample) throws InterruptedException {
    long untilMs = sample.atMs() + (first ? FIRST_WATCH_MS : 0);
    first = false;
    if (new Traffic(sample).total(Count.FAILED_CLAIMS) < ClaimTrail.LEAST_CLAIMS) {
      trails.clear();
      asked.clear();
      return List.of();
    }
    for (long nowMs = sample.atMs(); ; nowMs += LEAST_PERIOD_MS) {
      poll(sample, nowMs);
      List<Hoarder> found =
          trails.values().stream().flatMap(trail -> trail.hoarders().stream()).toList();
      if (!found.isEmpty() || nowMs >= untilMs) {
        return found;
      }
      Thread.sleep(LEAST_PERIOD_MS);
    }
  }

  private void poll(Sample sample, long nowMs) {
    if (nowMs < dueMs || !asked.values().stream().allMatch(CompletableFuture::isDone)) {
      return;
    }
    dueMs = nowMs + Math.max(LEAST_PERIOD_MS, PERIOD_PER_GROUP_MS * sample.map().groups().size());
    CompletableFuture<List<HeldEvent>> none = CompletableFuture.completedFuture(List.of());
    trails.forEach((run, trail) -> trail.add(asked.getOrDefault(run, none).join(), nowMs));
    asked.clear();
    sample.up().stream()
        .flatMap(node -> node.runs().stream())
        .filter(run -> run.ledger().claimed() + run.ledger().ready() > 0)
        .map(NodeReport.Run::run)
        .distinct()
        .forEach(this::ask);
  }

  private void ask(long run) {
    trails.computeIfAbsent(run, ClaimTrail::new);
    // The status says why a group doesn't answer.
    asked.put(run, source.ask(run, LISTED).exceptionally(failure -> List.of()));
  }
}
