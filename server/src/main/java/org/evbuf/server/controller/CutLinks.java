package org.evbuf.server.controller;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import org.evbuf.protocol.NodeReport;

/** The links that have failed between two nodes that both work, as far as their reports show. */
final class CutLinks {
  /** Its neighbours have dialled a node that has come back by then. */
  private static final long LASTING_MS = 5_000;

  /** Nodes that share no group don't test their link, so it is tried again after this. */
  private static final long REMEMBERED_MS = 60_000;

  private record Link(long from, long to) {}

  private final Map<Long, Map<Long, Long>> unreachedSinceMs = new HashMap<>();
  private final Map<Link, Long> cutUntilMs = new HashMap<>();

  void hear(NodeReport report, LongPredicate works, long nowMs) {
    Map<Long, Long> before = unreachedSinceMs.getOrDefault(report.id(), Map.of());
    Map<Long, Long> now = new HashMap<>();
    for (long node : report.gauges().unreached()) {
      if (works.test(node)) {
        long sinceMs = before.getOrDefault(node, nowMs);
        now.put(node, sinceMs);
        if (nowMs - sinceMs >= LASTING_MS) {
          cutUntilMs.put(new Link(report.id(), node), nowMs + REMEMBERED_MS);
        }
      }
    }
    unreachedSinceMs.put(report.id(), now);
  }

  void tick(long nowMs) {
    cutUntilMs.values().removeIf(untilMs -> untilMs < nowMs);
  }

  boolean isCut(long from, long to) {
    return cutUntilMs.containsKey(new Link(from, to));
  }
}
