package org.evbuf.server.controller;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import org.evbuf.protocol.NodeReport;
import org.evbuf.server.peer.LinkMonitor;

/** The links that have failed between two nodes that both work, as far as their reports show. */
final class CutLinks {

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
        if (nowMs - sinceMs >= LinkMonitor.LASTING_MS) {
          // Nodes that share no group don't test their link, so it must be tried again.
          cutUntilMs.put(new Link(report.id(), node), nowMs + LinkMonitor.FORGIVE_MS);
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
