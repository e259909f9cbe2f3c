package org.evbuf.server.events;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.evbuf.protocol.FragmentTable;
import org.jspecify.annotations.Nullable;

/**
 * The lowest events of a run that readouts are trying to put into a full group. The reserves are
 * lent to the first few.
 *
 * <p>Readouts put in order, and each can hold only so much that is refused. So the one event that
 * all of them are sure to offer is the lowest that isn't built. It may not have begun: a readout
 * that is ahead has some events refused, and gets later ones in when room comes free.
 */
final class Front {
  /** A writer sends a refused fragment again well within this. */
  static final int RESEND_MS = 5_000;

  private static final int MAX_LENT_EVENTS = 1024;

  /** It knows the next ones too, so that the order in which they are sent again doesn't matter. */
  private static final int MAX_KNOWN_EVENTS = 2 * MAX_LENT_EVENTS;

  /** So many may begin although the heap's room for new events has gone. */
  private static final int LEAST_DEBTORS = 4;

  /** One that is sent for this long, and still comes first, is what the readouts wait for. */
  private static final int INSISTENT_MS = 2_000;

  private static final class Wanted {
    final long sinceMs;
    long offeredMs;
    boolean refused;
    boolean lent;

    Wanted(long sinceMs) {
      this.sinceMs = sinceMs;
    }

    boolean insistent() {
      return offeredMs - sinceMs >= INSISTENT_MS;
    }
  }

  final Waits waits = new Waits();

  private final NavigableMap<Long, Wanted> wanted = new TreeMap<>(Long::compareUnsigned);

  /** By event, what it has taken of the last reserve, which ever lower ones would use up. */
  private final Long2LongMap debts = new Long2LongOpenHashMap();

  /** Whether deleted or kept events left nothing to lend at the last put. */
  private boolean overdrawn;

  private boolean keptBehindNext;

  /**
   * The events whose fragments in this put get room.
   *
   * @param unsettled tests a row
   * @param lastNew no higher event may begin
   */
  LongSet admit(
      Run run,
      FragmentTable rows,
      IntPredicate unsettled,
      Reserve reserve,
      long lastNew,
      long nowMs) {
    prune(run, nowMs);
    overdrawn = reserve.heapBytes() == Reserve.OVERDRAWN || keptEventsHoldHeapLoans(run, reserve);
    Long2IntMap brought = new Long2IntOpenHashMap();
    long bytes = 0;
    int fragments = 0;
    for (int row = 0; row < rows.count(); row++) {
      if (unsettled.test(row)) {
        waits.onOffered(run, rows.event(row), rows.subdetector(row), nowMs);
        brought.mergeInt(rows.event(row), 1, Integer::sum);
        bytes += FragmentTable.ROW_BYTES + rows.length(row);
        fragments++;
      }
    }
    LongSet admitted = new LongOpenHashSet();
    for (Long2IntMap.Entry each : brought.long2IntEntrySet()) {
      long number = each.getLongKey();
      Event event = run.events.get(number);
      if (event != null && (!reserve.last() || event.absent(false).length <= each.getIntValue())) {
        admitted.add(number);
      } else {
        want(run, number, reserve, nowMs);
      }
    }
    lend(run, brought, bytes / Math.max(1, fragments), reserve, lastNew, admitted);
    forgetHighest();
    return admitted;
  }

  /** Deleted or kept events have left no room for any fragment of this put. */
  void onOverdrawn(
      Run run, FragmentTable rows, IntPredicate unsettled, Reserve reserve, long nowMs) {
    overdrawn = true;
    for (int row = 0; row < rows.count(); row++) {
      if (unsettled.test(row)) {
        waits.onOffered(run, rows.event(row), rows.subdetector(row), nowMs);
        want(run, rows.event(row), reserve, nowMs);
      }
    }
    forgetHighest();
  }

  private void want(Run run, long number, Reserve reserve, long nowMs) {
    if (run.events.containsKey(number) || reserve.isAheadOf(run.number, number)) {
      Wanted offered = wanted.computeIfAbsent(number, first -> new Wanted(nowMs));
      offered.offeredMs = nowMs;
      offered.refused = true;
    }
  }

  private void forgetHighest() {
    while (wanted.size() > MAX_KNOWN_EVENTS) {
      wanted.pollLastEntry();
    }
  }

  /** To as many as half the room could build, if all fragments were like these, and to one. */
  private void lend(
      Run run,
      Long2IntMap brought,
      long fragmentBytes,
      Reserve reserve,
      long lastNew,
      LongSet admitted) {
    long indexBytes = 2 * Footprint.ofSavedEvent(run.subdetectors());
    long indexable = reserve.heapBytes() / Footprint.ofEvent(run.subdetectors());
    long fitting = reserve.diskBytes() / 2 / (fragmentBytes * run.subdetectors() + indexBytes);
    boolean tight = reserve.last() || indexable <= 0;
    if (!tight) {
      debts.clear();
    }
    long owedBytes = owedBytes();
    long left = Math.max(1, Math.min(fitting, MAX_LENT_EVENTS));
    for (Map.Entry<Long, Wanted> each : wanted.entrySet()) {
      long number = each.getKey();
      Wanted event = each.getValue();
      if (left-- == 0) {
        break;
      } else if (!brought.containsKey(number) || admitted.contains(number)) {
        continue;
      } else if (fitting == 0 && reserve.last() && reserve.isBehindNext(run.number, number)) {
        // If all groups went beyond their shares at once, none might get its event built.
        keptBehindNext = true;
        break;
      }
      if (owedBytes >= reserve.diskBytes() && event.insistent()) {
        // Higher events borrowed before this one turned up, and can't be built before it.
        debts.keySet().removeIf(debtor -> Long.compareUnsigned(debtor, number) > 0);
        owedBytes = owedBytes();
      }
      boolean begun = run.events.containsKey(number);
      boolean begins = !event.lent && !begun;
      if (!begun && reserve.heapBytes() < 0) {
        // Even with a loan: one that has had to wait for credit is in no survey of the heap.
        continue;
      }
      if (begins && (run.ready.size > 0 || Long.compareUnsigned(number, lastNew) > 0)) {
        // The filters can make room. If they have stopped, it would only be used up.
        continue;
      }
      boolean fitsDisk =
          !tight
              || owedBytes < reserve.diskBytes()
              || event.insistent()
              || debts.containsKey(number);
      boolean fitsHeap = !begins || indexable-- > 0 || (tight && mayOverdraw(run, number, event));
      if (fitsDisk && fitsHeap) {
        admitted.add(number);
        event.lent = true;
        event.refused = false;
        if (tight) {
          long debtBytes = brought.get(number) * fragmentBytes + (begins ? indexBytes : 0);
          debts.mergeLong(number, debtBytes, Long::sum);
          owedBytes += debtBytes;
        }
      }
    }
  }

  /** Lower events that wait have the first call, and higher ones keep no insistent one out. */
  private boolean mayOverdraw(Run run, long number, Wanted event) {
    LongStream debtors =
        debts
            .keySet()
            .longStream()
            .filter(debtor -> !event.insistent() || Long.compareUnsigned(debtor, number) < 0);
    LongStream waiting =
        wanted.entrySet().stream()
            .takeWhile(lower -> lower.getKey() != number)
            .filter(lower -> !lower.getValue().lent)
            .mapToLong(Map.Entry::getKey)
            .filter(lower -> !run.events.containsKey(lower));
    return LongStream.concat(debtors, waiting).limit(LEAST_DEBTORS).count() < LEAST_DEBTORS;
  }

  private boolean keptEventsHoldHeapLoans(Run run, Reserve reserve) {
    return reserve.heapBytes() < Footprint.ofEvent(run.subdetectors())
        && debts
                .keySet()
                .longStream()
                .mapToObj(run.events::get)
                .filter(debtor -> debtor != null && debtor.stage.isKept())
                .count()
            >= LEAST_DEBTORS;
  }

  private long owedBytes() {
    return debts.values().longStream().sum();
  }

  /** Forgets what has been built, or is no longer sent. */
  void prune(Run run, long nowMs) {
    wanted.entrySet().removeIf(each -> isOver(run, each.getKey(), each.getValue(), nowMs));
    debts.keySet().removeIf(number -> isRepaid(run, number));
  }

  private static boolean isOver(Run run, long number, Wanted wanted, long nowMs) {
    Event event = run.events.get(number);
    wanted.refused &= nowMs - wanted.offeredMs <= RESEND_MS;
    if (event == null || event.stage == Stage.FILLING) {
      return nowMs - wanted.offeredMs > RESEND_MS && (event == null || !wanted.lent);
    }
    if (wanted.lent && event.lacksNothingExpected()) {
      // It may have begun just now, but the readouts have had it since before the clog.
      event.begunMs = Run.LONG_AGO;
      run.suppliedBegunMs = Run.LONG_AGO;
    }
    return true;
  }

  private boolean isRepaid(Run run, long number) {
    Event event = run.events.get(number);
    return event == null ? !wanted.containsKey(number) : event.stage == Stage.GONE;
  }

  boolean isEmpty() {
    return wanted.isEmpty() && debts.isEmpty();
  }

  /** The lowest event that a readout waits to put. */
  @Nullable Long lowestRefused() {
    return wanted.entrySet().stream()
        .filter(each -> each.getValue().refused)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  /** Whether a readout waits to put an event that can't begin, whatever the filters do. */
  boolean isDeniedLoans(long lastNew) {
    Long refused = lowestRefused();
    return refused != null && (overdrawn || Long.compareUnsigned(refused, lastNew) > 0);
  }

  /** Whether a put has been refused for the sake of {@link Reserve#next} since the last call. */
  boolean takeKeptBehindNext() {
    boolean kept = keptBehindNext;
    keptBehindNext = false;
    return kept;
  }

  /** The half-built event that has the first place, while a readout waits to put a later one. */
  @Nullable Event inTheWay(Run run) {
    Long refused = lowestRefused();
    return refused == null || refused.equals(wanted.firstKey())
        ? null
        : run.events.get(wanted.firstKey().longValue());
  }
}
