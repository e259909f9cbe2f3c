package org.evbuf.monitor;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Follows findings over time: when each began and ended, and what was refused meanwhile. */
final class ConditionHistory {
  /** A finding that is back within this time is the same condition, so flapping is told once. */
  static final long QUIET_MS = 5_000;

  private static final int MOST_ENDED = 200;

  /**
   * One condition. Times are by the wall clock.
   *
   * @param endMs 0 while it lasts
   * @param cause what was found when it was at its worst
   */
  record Episode(long startMs, long endMs, String cause, long refusedFragments) {}

  private static final class Open {
    final long startMs;
    Finding worst;
    long goneMs;
    long refused;

    Open(long startMs, Finding first) {
      this.startMs = startMs;
      worst = first;
    }

    Episode episode() {
      return new Episode(startMs, goneMs, worst.text(), refused);
    }
  }

  private final Consumer<String> log;
  private final Map<String, Open> open = new LinkedHashMap<>();
  private final Deque<Episode> ended = new ArrayDeque<>();
  private final Map<String, Long> refusedBefore = new HashMap<>();

  /** Counters move a second or two before the rate that makes them a finding. */
  private long refusedUnexplained;

  ConditionHistory(Consumer<String> log) {
    this.log = log;
  }

  void update(long nowMs, Summary summary) {
    Map<String, Long> refused = new HashMap<>();
    for (Summary.Node node : summary.facts().nodes()) {
      if (node.condition() != Condition.DOWN) {
        refused.put(node.id(), node.refusedFragments());
      }
    }
    update(nowMs, summary.findings(), refused);
  }

  /** Takes the present findings, and each node's count of refusals since it started. */
  void update(long nowMs, List<Finding> findings, Map<String, Long> refusedByNode) {
    Set<String> present = new HashSet<>();
    for (Finding finding : findings) {
      present.add(finding.key());
      see(nowMs, finding);
    }
    attribute(newRefusals(refusedByNode));
    if (present.contains(Finding.UNREACHABLE)) {
      return;
    }
    for (String key : List.copyOf(open.keySet())) {
      Open condition = Objects.requireNonNull(open.get(key));
      if (!present.contains(key)) {
        condition.goneMs = condition.goneMs == 0 ? nowMs : condition.goneMs;
        if (nowMs - condition.goneMs >= QUIET_MS) {
          open.remove(key);
          end(condition.episode());
        }
      }
    }
  }

  private void see(long nowMs, Finding finding) {
    Open condition = open.get(finding.key());
    if (condition == null) {
      open.put(finding.key(), new Open(nowMs, finding));
      log.accept("Began: " + finding.text());
    } else {
      condition.goneMs = 0;
      condition.worst = finding.weight() > condition.worst.weight() ? finding : condition.worst;
    }
  }

  private long newRefusals(Map<String, Long> refusedByNode) {
    long refused = 0;
    for (Map.Entry<String, Long> node : refusedByNode.entrySet()) {
      Long before = refusedBefore.put(node.getKey(), node.getValue());
      if (before != null) {
        boolean restarted = node.getValue() < before;
        refused += node.getValue() - (restarted ? 0 : before);
      }
    }
    return refused;
  }

  private void attribute(long refused) {
    open.values().stream()
        .filter(each -> each.goneMs == 0)
        .forEach(each -> each.refused += refused);
    Open refusing = open.get(Finding.REFUSING);
    if (refusing == null || refusing.goneMs != 0) {
      refusedUnexplained += refused;
    }
    if (refusing != null) {
      refusing.refused += refusedUnexplained;
      refusedUnexplained = 0;
    }
  }

  private void end(Episode episode) {
    ended.addFirst(episode);
    if (ended.size() > MOST_ENDED) {
      ended.removeLast();
    }
    long refused = episode.refusedFragments();
    log.accept(
        "Ended after "
            + Words.duration(episode.endMs() - episode.startMs())
            + (refused > 0 ? ", with " + Words.count(refused, "fragment") + " refused: " : ": ")
            + episode.cause());
  }

  /** Those that last come first, and then the latest to end. */
  List<Episode> episodes() {
    return Stream.concat(open.values().stream().map(Open::episode), ended.stream())
        .sorted(
            Comparator.comparingLong(
                    (Episode each) -> each.endMs == 0 ? Long.MAX_VALUE : each.endMs)
                .thenComparingLong(Episode::startMs)
                .reversed())
        .toList();
  }
}
