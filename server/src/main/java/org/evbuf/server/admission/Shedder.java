package org.evbuf.server.admission;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.function.LongSupplier;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Request;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.scheduler.Load;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Ticks;

/**
 * Decides on each event as a whole, when a readout names it. A saturated node <em>takes</em> only
 * as many as it can soon save. The others wait in all their readouts, and are <em>shed</em> if that
 * lasts while the trigger ignores the busy signal. Refusing fragments at random would leave no
 * event whole. See journal/shedding.md.
 */
final class Shedder {
  /** Of a put's time: the work that a node takes at once. Its rate may halve meanwhile. */
  private static final double TAKEN = 0.2;

  private static final double MOST_STRETCH = 3;

  /** Of a put's time: how long an event may wait to be taken, against the busy signal. */
  private static final double PATIENCE = 0.3;

  /**
   * After so long, a node stops holding back, and counts no more on an event that nobody names. At
   * the full size it gets a range every 0.6 s, and may hold back only one of several.
   */
  private static final int ENDS_MS = 2_000;

  /**
   * Some fragments that one readout holds, or has sent.
   *
   * @param lastPutMs when it last put anything, as far as is known
   */
  private record Batch(
      long run, FragmentTable rows, long madeMs, long timeoutMs, long lastPutMs, boolean arrived) {
    /** However long a deadline is, the node remembers its choices only so long. */
    double takenMs() {
      return TAKEN * Math.min(timeoutMs, RefusedEvents.REMEMBERED_MS);
    }
  }

  private final SaveRate rate;
  private final OverloadDetector overload;
  private final Load load;
  private final PutRests rests;
  private final LongSupplier clockMs;
  private final Long2ObjectMap<OwedBytes> runs = new Long2ObjectLinkedOpenHashMap<>();
  private int ownedGroups;

  // Both fade within a second, and give the rate at which owed bytes have lately come.
  private double arrivedBytes;
  private double owingMs = Ticks.TICK_MS;

  /**
   * It grows while the node holds back though payloads don't queue, as when readouts lag. So the
   * node doesn't idle.
   */
  private double stretch = 1;

  private long heldBackMs = Long.MIN_VALUE / 2;
  private long firstShedMs;
  private long lastShedMs = Long.MIN_VALUE / 2;

  Shedder(
      SaveRate rate, OverloadDetector overload, Load load, PutRests rests, LongSupplier clockMs) {
    this.rests = rests;
    this.load = load;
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
      owed.count(rows, row, true, clockMs.getAsLong() + ENDS_MS);
    }
  }

  private void judge(PutQueue queue, Batch batch) {
    RunConfig config = queue.owner.runs.loggedOrMapped(batch.run);
    if (config == null) {
      return;
    }
    long nowMs = clockMs.getAsLong();
    OwedBytes owed =
        runs.computeIfAbsent(batch.run, run -> new OwedBytes(config.settings().subdetectors()));
    owed.heardMs = nowMs;
    boolean limited = limitsEvents(queue, nowMs);
    double spareBytes = limited ? spareBytes(queue, owed, batch) : 0;
    double eventBytes = limited ? owed.ofOneEvent() : 0;
    FragmentTable rows = batch.rows;
    for (int row = 0; row < rows.count(); row++) {
      long event = rows.event(row);
      if (rows.subdetector(row) >= owed.subdetectors() || queue.isShed(batch.run, event)) {
        continue;
      } else if (!owed.isTaken(event)) {
        boolean begun = queue.begun(batch.run, event);
        if (limited && !begun) {
          if (!takes(queue, batch, event, spareBytes > 0)) {
            continue;
          }
          spareBytes -= Math.max(eventBytes, rows.length(row));
        }
        owed.take(queue.owner.replica.group, event, begun);
      }
      owed.count(rows, row, batch.arrived, nowMs + Math.min(ENDS_MS, batch.timeoutMs));
      arrivedBytes += batch.arrived ? Limits.PUT_OVERHEAD_BYTES + rows.length(row) : 0;
    }
  }

  /** A full group has its own choice of events, which needs their refusals. */
  private boolean limitsEvents(PutQueue queue, long nowMs) {
    return (rate.saturated() || holdsBack(nowMs))
        && queue.owner.health().intake() == NodeHealth.Intake.ALL;
  }

  /** How much more of the batch's run the node has the time and the room for. */
  private double spareBytes(PutQueue queue, OwedBytes owed, Batch batch) {
    if (rests.anyWaitOf(batch.run)) {
      return 0;
    }
    // Runs share the node evenly, so a light one doesn't wait for another's backlog.
    double ownBytes = owed.total();
    double aheadBytes = 0;
    for (OwedBytes run : runs.values()) {
      aheadBytes += Math.min(ownBytes, run.total());
    }
    double timeBytes = stretch * batch.takenMs() * arrivedBytes / owingMs;
    // The health gives each group half of its even share of the room.
    double roomBytes = 2.0 * queue.owner.health().ordinaryBytes() * ownedGroups;
    if (aheadBytes >= timeBytes && rate.saturated()) {
      // Workers and copies must yield to a backlog that no put's wait shows yet.
      load.onPut((long) batch.takenMs(), (int) Math.min(aheadBytes, Integer.MAX_VALUE));
    }
    return 1 + Math.max(0, Math.min(timeBytes, roomBytes)) - aheadBytes;
  }

  /** If not, the event waits or is shed. A payload that is here already is not put off. */
  private boolean takes(PutQueue queue, Batch batch, long event, boolean fits) {
    long nowMs = clockMs.getAsLong();
    double patienceMs = PATIENCE * batch.timeoutMs;
    if (!fits) {
      heldBackMs = nowMs;
      // As in CoDel (RFC 8289), it falls while shedding lasts: a long queue saves no more events.
      double fallMs = sheds(nowMs) ? (lastShedMs - firstShedMs) / 2.0 : 0;
      patienceMs -= fallMs;
    }
    if (nowMs - batch.madeMs < patienceMs
        || !(sheds(nowMs) || overload.isIgnored(batch.lastPutMs))) {
      return fits || batch.arrived;
    }
    CoverageMark.RANGE_SHED.reached();
    queue.refused.shed(batch.run, event);
    firstShedMs = sheds(nowMs) ? firstShedMs : nowMs;
    lastShedMs = nowMs;
    heldBackMs = nowMs;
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
    boolean owing = false;
    for (OwedBytes owed : runs.values()) {
      owed.lapse(nowMs);
      owing |= owed.events() > 0 || nowMs - owed.heardMs <= Ticks.TICK_MS;
    }
    double step = (holdsBack(nowMs) && !rate.saturated() ? 1.0 : -1.0) / Ticks.PER_SECOND;
    stretch = Math.max(1, Math.min(stretch + step, MOST_STRETCH));
    if (owing) {
      double fading = 1 - 1.0 / Ticks.PER_SECOND;
      arrivedBytes *= fading;
      owingMs = owingMs * fading + Ticks.TICK_MS;
    }
    runs.values().removeIf(owed -> nowMs - owed.heardMs > RefusedEvents.REMEMBERED_MS);
  }
}
