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
 * One group's puts on its owner: those that wait, oldest bucket first, those in the log, and the
 * buckets that have been shed. A bucket is 64 consecutive event numbers, whatever the run's own
 * range width.
 *
 * <p>Shedding a bucket refuses only its events that have not begun. A bucket with a put here is
 * never shed, so the applied state tells which those are.
 */
final class PutQueue {
  private static final int BUCKET_BITS = 6;

  /** A group that commits nothing for this long is stuck. */
  private static final int STUCK_MS = 500;

  /** A bucket stays shed until its readouts' deadlines have passed, allowing for some to lag. */
  private static final int SHED_MARGIN_MS = 1000;

  private static final int MAX_SHED_MS = 5000;
  private static final int MAX_SHED_BUCKETS = 8192;

  private record Key(long run, long bucket) {
    static Key of(long run, long event) {
      return new Key(run, event >>> BUCKET_BITS);
    }
  }

  /** A bucket that has puts waiting or in the log. */
  static final class Bucket {
    /** The bucket whose first put is oldest goes first. */
    static final Comparator<Bucket> ORDER =
        Comparator.comparingLong((Bucket bucket) -> bucket.madeMs)
            .thenComparingLong(bucket -> bucket.serial);

    private final Key key;

    private final long madeMs;
    private final long serial;
    private final Deque<ArrivedPut> waiting = new ArrayDeque<>(0);
    private int puts;
    private boolean begun;

    private Bucket(Key key, boolean begun, long madeMs, long serial) {
      this.key = key;
      this.begun = begun;
      this.madeMs = madeMs;
      this.serial = serial;
    }

    /** Whether any of its fragments is saved or in the log. */
    boolean begun() {
      return begun;
    }

    ArrivedPut first() {
      return waiting.element();
    }
  }

  final OwnerState owner;
  final UnruledPuts unruled;

  /** When this owner got its first put. */
  final long sinceMs;

  private final Map<Key, Bucket> buckets = new HashMap<>();
  private final NavigableSet<Bucket> waiting = new TreeSet<>(Bucket.ORDER);
  private final Map<Key, Long> shedUntilMs = new HashMap<>();
  private long serial;
  private long bytesInLog;
  private long progressMs;

  PutQueue(OwnerState owner, long sinceMs) {
    this.sinceMs = sinceMs;
    this.owner = owner;
    unruled = new UnruledPuts(owner);
  }

  /** Ties a put to its buckets, until {@link #forget}. */
  void register(ArrivedPut put) {
    long run = put.request.run();
    long madeMs = put.arrivedMs - put.request.age().waitedMs();
    FragmentTable rows = put.request.fragments().rows();
    for (int row = 0; row < rows.count(); row++) {
      long event = rows.event(row);
      if (row == 0 || (event ^ rows.event(row - 1)) >>> BUCKET_BITS != 0) {
        Bucket bucket =
            buckets.computeIfAbsent(
                Key.of(run, event),
                key -> new Bucket(key, owner.queries().begun(run, event), madeMs, serial++));
        bucket.puts++;
        put.buckets.add(bucket);
      }
    }
  }

  void forget(ArrivedPut put) {
    for (Bucket bucket : put.buckets) {
      if (--bucket.puts == 0) {
        buckets.remove(bucket.key);
      }
    }
  }

  void add(ArrivedPut put) {
    Bucket bucket = put.buckets.get(0);
    bucket.waiting.add(put);
    waiting.add(bucket);
  }

  /** The bucket whose turn it is. */
  @Nullable Bucket next() {
    return waiting.isEmpty() ? null : waiting.first();
  }

  ArrivedPut removeNext() {
    Bucket bucket = waiting.first();
    ArrivedPut put = bucket.waiting.remove();
    if (bucket.waiting.isEmpty()) {
      waiting.pollFirst();
    }
    return put;
  }

  List<ArrivedPut> removeIf(Predicate<ArrivedPut> test) {
    List<ArrivedPut> removed = new ArrayList<>();
    waiting.removeIf(
        bucket -> {
          bucket.waiting.removeIf(put -> test.test(put) && removed.add(put));
          return bucket.waiting.isEmpty();
        });
    unruled.removeIf(test, removed);
    return removed;
  }

  void onAppended(ArrivedPut put, long nowMs) {
    progressMs = bytesInLog == 0 ? nowMs : progressMs;
    bytesInLog += put.bytes;
    put.buckets.forEach(bucket -> bucket.begun = true);
  }

  void onLeftLog(ArrivedPut put, long nowMs) {
    progressMs = nowMs;
    bytesInLog -= put.bytes;

    forget(put);
  }

  /** Appended, and not yet committed. */
  long bytesInLog() {
    return bytesInLog;
  }

  boolean stuck(long nowMs) {
    return bytesInLog > 0 && nowMs - progressMs >= STUCK_MS;
  }

  /** Sheds the buckets of which no payload is here, so that none need be sent. */
  void shedUnsent(Request.Compare late, long nowMs) {
    FragmentTable rows = new FragmentTable(late.table());
    for (int row = 0; row < rows.count(); row++) {
      Key key = Key.of(late.run(), rows.event(row));
      if (!shedUntilMs.containsKey(key)
          && !buckets.containsKey(key)
          && !owner.queries().begun(late.run(), rows.event(row))) {
        shed(key, late.age().leftMs(), nowMs);
      }
    }
  }

  private void shed(Key key, long leftMs, long nowMs) {
    if (shedUntilMs.size() < MAX_SHED_BUCKETS) {
      CoverageMark.RANGE_SHED.reached();
      shedUntilMs.putIfAbsent(key, nowMs + Math.min(leftMs + SHED_MARGIN_MS, MAX_SHED_MS));
    }
  }

  /** Whether a new fragment of this event is refused. */
  boolean isShed(long run, long event) {
    return !shedUntilMs.isEmpty()
        && shedUntilMs.containsKey(Key.of(run, event))
        && !owner.queries().begun(run, event)
        && !owner.grants.isGranted(run, event);
  }

  void forgetShedBefore(long nowMs) {
    shedUntilMs.values().removeIf(untilMs -> untilMs <= nowMs);
  }
}
