package org.evbuf.server.admission;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.function.LongSupplier;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.support.CoverageMark;

/**
 * Decides on each event as a whole, when a readout first names it. A busy node <em>takes</em> it if
 * it can save it in time, beside all that it is owed already. Otherwise the event stays in all its
 * readouts, and is <em>shed</em> if the trigger ignores the busy signal. Refusing fragments at
 * random would leave no event whole. See journal/decisions/shedding.md.
 */
final class Shedder {
  /** Of a put's time: the most work that is taken. Holding back any sooner only costs packets. */
  private static final double MOST = 0.65;

  /**
   * While shedding lasts, that falls to this, as in CoDel (RFC 8289), half as fast as the clock. A
   * longer queue would save no more events, and leave no time for a stall.
   */
  private static final double LEAST = 0.4;

  /** How far one batch may take the node past its limit. */
  private static final double OVERRUN = 1.2;

  /** At the full size a node gets a range every 0.6 s, and may hold back only one of several. */
  private static final int ENDS_MS = 2_000;

  /**
   * Some fragments that one readout holds, or has sent.
   *
   * @param lastPutMs when it last put anything, as far as is known
   */
  private record Batch(
      long run, FragmentTable rows, long madeMs, long timeoutMs, long lastPutMs, boolean arrived) {
    /** However long a deadline is, the node remembers its choices only so long. */
    long rememberedMs() {
      return Math.min(timeoutMs, RefusedEvents.REMEMBERED_MS);
    }
  }

  private final SaveRate rate;
  private final OverloadDetector overload;
  private final PutRests rests;
  private final LongSupplier clockMs;
  private final Long2ObjectMap<OwedBytes> runs = new Long2ObjectLinkedOpenHashMap<>();
  private int ownedGroups;

  private long heldBackMs = Long.MIN_VALUE / 2;
  private long firstShedMs;
  private long lastShedMs = Long.MIN_VALUE / 2;

  Shedder(SaveRate rate, OverloadDetector overload, PutRests rests, LongSupplier clockMs) {
    this.rests = rests;
    this.rate = rate;
    this.overload = overload;
    this.clockMs = clockMs;
  }

  void onHeld(PutQueue queue, Request.HeldBatch batch, long transitMs, long idleMs) {
    long sentMs = clockMs.getAsLong() - transitMs;
    long madeMs = sentMs - batch.age().waitedMs();
    long timeoutMs = (long) batch.age().waitedMs() + batch.age().leftMs();
    judge(queue, new Batch(batch.run(), batch.rows(), madeMs, timeoutMs, sentMs - idleMs, false));
  }

  void onArrived(PutQueue queue, ArrivedPut put) {
    long madeMs = put.arrivedMs - put.ageMs(put.arrivedMs);
    FragmentTable rows = put.request.fragments().rows();
    judge(queue, new Batch(put.request.run(), rows, madeMs, put.timeoutMs(), madeMs, true));
  }

  /** A held fragment has found no room, and won't come. */
  void onRefused(long run, FragmentTable rows, int row) {
    OwedBytes owed = runs.get(run);
    if (owed != null) {
      long untilMs = clockMs.getAsLong() + ENDS_MS;
      owed.count(rows, row, true, untilMs, untilMs);
    }
  }

  private void judge(PutQueue queue, Batch batch) {
    RunConfig config = queue.owner.runs.loggedOrMapped(batch.run);
    if (config == null) {
      return;
    }
    long nowMs = clockMs.getAsLong();
    OwedBytes owed =
        runs.computeIfAbsent(
            batch.run,
            run -> new OwedBytes(config.settings().subdetectors(), config.settings().types()));
    owed.heardMs = nowMs;
    boolean limited = limitsEvents(queue);
    double budgetBytes = limited ? budgetBytes(queue, batch, nowMs) : 0;
    double aheadBytes = limited ? aheadBytes(owed) : 0;
    int type = TriggerTypes.UNKNOWN;
    double eventBytes = 0;
    // A batch is taken whole if need be, since its parts would each cost a put.
    boolean fits = aheadBytes <= budgetBytes && !(limited && rests.anyWaitOf(batch.run));
    // Named fragments were taken to come in time. Others may lie unread until their deadline.
    long untilMs = Math.min(nowMs + batch.rememberedMs(), batch.madeMs + batch.timeoutMs);
    long namedUntilMs = Math.min(nowMs + (long) (MOST * batch.rememberedMs()), untilMs);
    FragmentTable rows = batch.rows;
    for (int row = 0; row < rows.count(); row++) {
      long event = rows.event(row);
      if (!owed.admits(rows, row)
          || queue.isShed(batch.run, event)
          || owed.count(rows, row, batch.arrived, namedUntilMs, untilMs)) {
        continue;
      }
      boolean begun = queue.begun(batch.run, event);
      if (limited && !begun) {
        if (rows.type(row) != type) {
          type = rows.type(row);
          eventBytes = owed.ofOneEvent(type);
        }
        double withItBytes = aheadBytes + Math.max(eventBytes, rows.length(row));
        // So little is let in at any rate. If it is late, a link or a sync is slow, and refusals
        // would speed nothing up.
        if (withItBytes >= rate.leastWindowBytes()
            && !takes(queue, batch, event, fits && aheadBytes <= OVERRUN * budgetBytes)) {
          continue;
        }
        aheadBytes = withItBytes;
      }
      owed.take(queue.owner.replica.group, event, rows.type(row), begun);
      owed.count(rows, row, batch.arrived, namedUntilMs, untilMs);
    }
  }

  /**
   * Only while the node itself is the limit, and never because it has shed before. A full group has
   * its own choice of events, which needs their refusals.
   */
  private boolean limitsEvents(PutQueue queue) {
    return rate.saturated()
        && overload.busy()
        && queue.owner.health().intake() == NodeHealth.Intake.ALL;
  }

  /** Runs share the node evenly, so a light one doesn't wait for another's backlog. */
  private double aheadBytes(OwedBytes owed) {
    double ownBytes = owed.total();
    double bytes = 0;
    for (OwedBytes run : runs.values()) {
      bytes += Math.min(ownBytes, run.total());
    }
    return bytes;
  }

  /** What the node has the time and the room for. */
  private double budgetBytes(PutQueue queue, Batch batch, long nowMs) {
    double fallMs = sheds(nowMs) ? (lastShedMs - firstShedMs) / 2.0 : 0;
    double limitMs = Math.max(LEAST * batch.rememberedMs(), MOST * batch.rememberedMs() - fallMs);
    double timeMs = Math.max(limitMs - rate.leastCommitMs(), limitMs / 2);
    // The health gives each group half of its even share of the room.
    double roomBytes = 2.0 * queue.owner.health().ordinaryBytes() * ownedGroups;
    return Math.max(0, Math.min(timeMs * rate.bytesPerMs(), roomBytes));
  }

  /** If not, the event waits or is shed. A payload that is here already is not put off. */
  private boolean takes(PutQueue queue, Batch batch, long event, boolean fits) {
    long nowMs = clockMs.getAsLong();
    long leftMs = batch.madeMs + batch.timeoutMs - nowMs;
    // An event with a long deadline waits its turn, until that is near.
    boolean mayShed = overload.isIgnored(batch.lastPutMs) && leftMs <= RefusedEvents.REMEMBERED_MS;
    // Once a node sheds, an old event's other readouts would hear of it too late.
    double leastLeftMs = (1 - (sheds(nowMs) ? LEAST : MOST)) * batch.rememberedMs();
    if (fits && !(mayShed && leftMs < leastLeftMs)) {
      return true;
    }
    heldBackMs = nowMs;
    if (!mayShed) {
      return batch.arrived;
    }
    CoverageMark.RANGE_SHED.reached();
    queue.refused.shed(batch.run, event);
    firstShedMs = sheds(nowMs) ? firstShedMs : nowMs;
    lastShedMs = nowMs;
    return false;
  }

  /** Whether a fragment that has been named is to stay in its readout. */
  boolean leavesOut(long run, long event) {
    OwedBytes owed = runs.get(run);
    return owed != null && holdsBack(clockMs.getAsLong()) && !owed.isTaken(event);
  }

  private boolean sheds(long nowMs) {
    return nowMs - lastShedMs < ENDS_MS;
  }

  /** Whether readouts must name their batches before they send them. */
  boolean holdsBack(long nowMs) {
    return nowMs - heldBackMs < ENDS_MS;
  }

  /** The group is stuck or lost, so its events take none of the node's time. */
  void forget(PutQueue queue) {
    runs.values().forEach(owed -> owed.forgetGroup(queue.owner.replica.group));
  }

  void tick(int ownedGroups) {
    this.ownedGroups = ownedGroups;
    long nowMs = clockMs.getAsLong();
    runs.values().forEach(owed -> owed.lapse(nowMs));
    runs.values().removeIf(owed -> nowMs - owed.heardMs > RefusedEvents.REMEMBERED_MS);
  }
}
