package org.evbuf.server.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Request;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/**
 * One group's puts on its owner: those that wait, oldest range first, those in the log, and the
 * ranges that have been shed. A range here is 64 consecutive event numbers, whatever the run's own
 * width.
 *
 * <p>Shedding a range refuses only its events that have not begun. A range with a put in the log is
 * never shed, so the applied state tells which those are.
 */
final class PutQueue {
  private static final int RANGE_BITS = 6;

  /** A group that commits nothing for this long is stuck. */
  private static final int STUCK_MS = 500;

  /** A range stays shed until its readouts' deadlines have passed, allowing for some to lag. */
  private static final int SHED_MARGIN_MS = 1000;

  private static final int MAX_SHED_MS = 5000;
  private static final int MAX_SHED_RANGES = 8192;

  private record Key(long run, long range) {
    static Key of(long run, long event) {
      return new Key(run, event >>> RANGE_BITS);
    }
  }

  /** A range that has puts waiting or in the log. */
  static final class Range {
    /** Begun events are finished first, and then goes the range whose first put is oldest. */
    static final Comparator<Range> ORDER =
        Comparator.comparing((Range range) -> !range.begun)
            .thenComparingLong(range -> range.madeMs)
            .thenComparingLong(range -> range.serial);

    private final Key key;
    private final boolean begun;
    private final long madeMs;
    private final long serial;
    private final Deque<ArrivedPut> waiting = new ArrayDeque<>(0);
    private int puts;
    private int putsInLog;

    private Range(Key key, boolean begun, long madeMs, long serial) {
      this.key = key;
      this.begun = begun;
      this.madeMs = madeMs;
      this.serial = serial;
    }

    ArrivedPut first() {
      return waiting.element();
    }
  }

  final OwnerState owner;
  private final Map<Key, Range> ranges = new HashMap<>();
  private final NavigableSet<Range> waiting = new TreeSet<>(Range.ORDER);
  private final Map<Key, Long> shedUntilMs = new HashMap<>();
  private long serial;
  private long bytesInLog;
  private long progressMs;

  PutQueue(OwnerState owner) {
    this.owner = owner;
  }

  /** Ties a put to its ranges, until {@link #forget}. */
  void register(ArrivedPut put) {
    long run = put.request.run();
    long madeMs = put.arrivedMs - put.request.age().waitedMs();
    FragmentTable rows = put.request.fragments().rows();
    for (int row = 0; row < rows.count(); row++) {
      long event = rows.event(row);
      if (row == 0 || (event ^ rows.event(row - 1)) >>> RANGE_BITS != 0) {
        Range range =
            ranges.computeIfAbsent(
                Key.of(run, event),
                key -> new Range(key, owner.queries().begun(run, event), madeMs, serial++));
        range.puts++;
        put.ranges.add(range);
      }
    }
  }

  void forget(ArrivedPut put) {
    for (Range range : put.ranges) {
      if (--range.puts == 0) {
        ranges.remove(range.key);
      }
    }
  }

  void add(ArrivedPut put) {
    Range range = put.ranges.get(0);
    range.waiting.add(put);
    waiting.add(range);
  }

  /** The range whose turn it is. */
  @Nullable Range next() {
    return waiting.isEmpty() ? null : waiting.first();
  }

  ArrivedPut removeNext() {
    Range range = waiting.first();
    ArrivedPut put = range.waiting.remove();
    if (range.waiting.isEmpty()) {
      waiting.pollFirst();
    }
    return put;
  }

  List<ArrivedPut> removeIf(Predicate<ArrivedPut> test) {
    List<ArrivedPut> removed = new ArrayList<>();
    waiting.removeIf(
        range -> {
          range.waiting.removeIf(put -> test.test(put) && removed.add(put));
          return range.waiting.isEmpty();
        });
    return removed;
  }

  void onAppended(ArrivedPut put, long nowMs) {
    progressMs = bytesInLog == 0 ? nowMs : progressMs;
    bytesInLog += put.bytes;
    put.ranges.forEach(range -> range.putsInLog++);
  }

  void onLeftLog(ArrivedPut put, long nowMs) {
    progressMs = nowMs;
    bytesInLog -= put.bytes;
    put.ranges.forEach(range -> range.putsInLog--);
    forget(put);
  }

  /** Appended, and not yet committed. */
  long bytesInLog() {
    return bytesInLog;
  }

  boolean stuck(long nowMs) {
    return bytesInLog > 0 && nowMs - progressMs >= STUCK_MS;
  }

  /** Sheds the ranges of a put that has waited too long, unless they are entering the log. */
  void shed(ArrivedPut put, long nowMs) {
    for (Range range : put.ranges) {
      if (range.putsInLog == 0) {
        shed(range.key, put.leftMs(nowMs), nowMs);
      }
    }
  }

  /** Sheds the ranges of which no payload is here, so that none need be sent. */
  void shedUnsent(Request.Compare late, long nowMs) {
    FragmentTable rows = new FragmentTable(late.table());
    for (int row = 0; row < rows.count(); row++) {
      Key key = Key.of(late.run(), rows.event(row));
      if (!ranges.containsKey(key) && !owner.queries().begun(late.run(), rows.event(row))) {
        shed(key, late.age().leftMs(), nowMs);
      }
    }
  }

  private void shed(Key key, long leftMs, long nowMs) {
    if (shedUntilMs.size() < MAX_SHED_RANGES) {
      CoverageMark.RANGE_SHED.reached();
      shedUntilMs.putIfAbsent(key, nowMs + Math.min(leftMs + SHED_MARGIN_MS, MAX_SHED_MS));
    }
  }

  /** Whether a new fragment of this event is refused. */
  boolean isShed(long run, long event) {
    return !shedUntilMs.isEmpty()
        && shedUntilMs.containsKey(Key.of(run, event))
        && !owner.queries().begun(run, event);
  }

  void forgetShedBefore(long nowMs) {
    shedUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
  }
}
