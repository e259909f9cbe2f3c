package org.evbuf.simulator.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.evbuf.checker.Rules;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunSettings;

/** A run's events, and the operator's calls that allow some to go on incomplete. */
final class RunHistory {
  private record Mark(long first, long last) {}

  static final long LONG_AGO_MS = Long.MIN_VALUE;

  /** How long an owner may go by what it last heard of a node's fill. */
  private static final int STALE_FILL_MS = 5_000;

  final long run;
  final RunSettings settings;
  final StageOrders orders;
  final BlockRules blocks;
  final EndingRules endings;
  long shareLastFullMs = LONG_AGO_MS;
  boolean salvaged;
  boolean closeSent;
  long knownOpenAt = Checker.NEVER;
  long knownClosedAt = Checker.NEVER;
  final Map<Queue, Long> knownEndedAt = new EnumMap<>(Queue.class);
  boolean discardSent;
  long knownDiscardedAt = Checker.NEVER;

  /** The lowest of the values that it may have had. */
  int quarantineAfter;

  /** Likewise, of those that let an event time out. */
  private long incompleteAfterMs = Checker.NEVER;

  private final Rules rules;
  private final NavigableMap<Long, EventHistory> events = new TreeMap<>(Long::compareUnsigned);
  private final List<Mark> marks = new ArrayList<>();
  private final List<Integer> everLeftOut = new ArrayList<>();

  RunHistory(long run, RunSettings settings, Rules rules, EndingRules endings) {
    this.endings = endings;
    this.rules = rules;
    this.run = run;
    this.settings = settings;
    orders = new StageOrders(settings);
    quarantineAfter = settings.quarantineAfter();
    noteTimeout(settings);
    blocks = new BlockRules(this, settings.blocks());
  }

  void onChangeSent(RunChange change) {
    orders.onSent(change);
    RunSettings changed = change.applyTo(settings);
    quarantineAfter = Math.min(quarantineAfter, changed.quarantineAfter());
    noteTimeout(changed);
  }

  private void noteTimeout(RunSettings given) {
    if (given.incompleteAfterMs() > 0) {
      incompleteAfterMs = Math.min(incompleteAfterMs, given.incompleteAfterMs());
    }
  }

  /** Whether a node, or this run's share of one, has shown 85% since about then. */
  private boolean wasFullSince(long sinceMs, long nodeLastFullMs) {
    return Math.max(nodeLastFullMs, shareLastFullMs) >= sinceMs - STALE_FILL_MS;
  }

  EventHistory event(long event) {
    return events.computeIfAbsent(event, e -> new EventHistory(run, e, settings, rules, orders));
  }

  Collection<EventHistory> events() {
    return events.values();
  }

  Collection<EventHistory> events(long first, long last) {
    return events.subMap(first, true, last, true).values();
  }

  void onMarkSent(long first, long last) {
    marks.add(new Mark(first, last));
  }

  void onLeaveOutSent(int subdetector) {
    everLeftOut.add(subdetector);
  }

  /** Whether the reason that the grant gives for its gaps is one that can have arisen. */
  boolean explains(Grant grant, long nodeLastFullMs, LongPredicate mayHaveFilledFor) {
    if (!Arrays.stream(grant.leftOut()).allMatch(everLeftOut::contains)) {
      return false;
    }
    boolean lacks = grant.missing().length + grant.leftOut().length > 0;
    return switch (grant.incomplete()) {
      case NO -> !lacks;
      case LEFT_OUT -> lacks && grant.missing().length == 0;
      case MARKED -> lacks && marked(grant.event());
      case RUN_CLOSED -> lacks && mayShutOut(grant.event());
      case BLOCK_CLOSED -> lacks && blocks.mayShutOut(grant.event());
      case TIMED_OUT ->
          lacks && incompleteAfterMs != Checker.NEVER && mayHaveFilledFor.test(incompleteAfterMs);
      case SPACE ->
          lacks
              && settings.fullAfterMs() > 0
              && mayHaveFilledFor.test(settings.fullAfterMs())
              && wasFullSince(event(grant.event()).firstSentMs(), nodeLastFullMs);
      case SALVAGED -> salvaged;
      case REPLAYED -> false;
    };
  }

  /** Whether the run may be closed, or have ended before the event. */
  boolean mayShutOut(long event) {
    return closeSent || endings.runMayShutOut(event);
  }

  private boolean marked(long event) {
    return marks.stream()
        .anyMatch(
            m ->
                Long.compareUnsigned(m.first, event) <= 0
                    && Long.compareUnsigned(event, m.last) <= 0);
  }
}
