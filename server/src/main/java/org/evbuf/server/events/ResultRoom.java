package org.evbuf.server.events;

import java.util.Objects;
import java.util.function.LongPredicate;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Stages;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * Where an owner finds room for a verdict's result and list of streams, which stay in every
 * replica's index until the event's next verdict.
 *
 * <ol>
 *   <li>A run that has room for new events has room for results.
 *   <li>Otherwise a stage's <em>backlog</em>, the run's results in all later stages, must stay
 *       within a part of the room that is left. Only a result's end lowers that, wherever a
 *       quarantine or a kept span moves its event, and it counts against no other run.
 *   <li>With nothing left, a stage with a small backlog <em>borrows</em> from a reserve that every
 *       replica has set aside. The event owes that reserve until the result ends.
 * </ol>
 *
 * <p>Archivers need no room. Once the later stages are empty, a stage has no backlog and all its
 * reserve. So a full buffer drains from the last stage backward.
 *
 * <p>A verdict without room must not keep its worker from other events, so it may have to {@link
 * #givesWay give way}. An event that has come back like that twice is <em>set aside</em> until
 * there is room. No event loses its turn before it has been tried.
 */
public final class ResultRoom {
  /** At its share, a run's backlog may be this much smaller than all that it holds. */
  private static final int HELD_PER_BACKLOG = 16;

  /** A stage that has had only refusals for so long waits for more than an archiver's next file. */
  private static final int STUCK_MS = 60_000;

  /** A credit that a burst has used up is back well within this time. */
  private static final int BURST_MS = 2_000;

  /**
   * What the group's replicas have left.
   *
   * @param freeBytes of the room for new events, which is 0 or less in a full buffer
   * @param backlogBytes of the room beyond that
   */
  public record Credit(long freeBytes, long backlogBytes) {}

  /** The room of a result whose entry has yet to be applied. */
  public static final class Booking {
    private final Run run;
    private final int stage;
    private final int bytes;
    public final boolean borrowed;

    private Booking(Run run, int stage, int bytes, boolean borrowed) {
      this.run = run;
      this.stage = stage;
      this.bytes = bytes;
      this.borrowed = borrowed;
    }
  }

  private final EventIndex index;
  private final long[] bookedLoanBytes = new long[Stages.MOST_FILTERS];
  private long bookedBytes;
  private Credit credit = new Credit(Long.MAX_VALUE, Long.MAX_VALUE);
  private int reserveBytes;

  private LongPredicate atShare = run -> false;

  ResultRoom(EventIndex index) {
    this.index = index;
  }

  /** Call it as an owner's term begins, with a test for the runs that are at their share. */
  public void takeOver(int reserveBytes, LongPredicate atShare) {
    this.reserveBytes = reserveBytes;
    this.atShare = atShare;
  }

  public void setCredit(Credit credit) {
    this.credit = credit;
  }

  /** If not, the action is a repeat, stale or invalid, and the log says which. */
  public boolean wouldStore(Action action) {
    return handedOnBy(action) != null;
  }

  private @Nullable Event handedOnBy(Action action) {
    Event event = index.find(action.run(), action.event());
    return event == null
            || !Claims.reaches(action, event)
            || Claims.stageAfter(event, action) == Stages.NONE
        ? null
        : event;
  }

  /** Null if there is no room. Otherwise {@link #end} must follow, however the entry ends. */
  public @Nullable Booking book(Action action, int bytes) {
    Event event = Objects.requireNonNull(handedOnBy(action));
    Run run = event.run;
    boolean borrowed = !fitsCredit(run, event.stage, bytes);
    // A held stage would owe the reserve for as long as its hold lasts.
    int next = event.isSpared() ? Stages.ARCHIVE : Claims.stageAfter(event, action);
    if (borrowed && (run.stages().holds(next) || !fitsReserve(run, event.stage, bytes))) {
      event.verdictRefused = true;
      run.results.onRefused(event.stage, bytes, index.clockMs.getAsLong());
      return null;
    }
    run.results.onAccepted(event.stage);
    Booking booking = new Booking(run, event.stage, bytes, borrowed);
    count(booking, bytes);

    return booking;
  }

  public void end(Booking booking) {
    count(booking, -booking.bytes);
  }

  private void count(Booking booking, int bytes) {
    booking.run.results.addBooked(booking.stage, bytes);
    if (booking.borrowed) {
      bookedLoanBytes[booking.stage] += bytes;
    } else {
      bookedBytes += bytes;
    }
    Invariant.check(
        bookedBytes >= 0 && bookedLoanBytes[booking.stage] >= 0, "booked results are miscounted");
  }

  private boolean fitsCredit(Run run, int stage, long bytes) {
    long backlogBytes = run.results.backlogBytes(stage);
    boolean atShare = isAtShare(run);
    if (!atShare && bookedBytes + bytes <= credit.freeBytes) {
      return true;
    }
    return Math.max(backlogBytes, bookedBytes) + bytes <= credit.backlogBytes
        && (!atShare || backlogBytes + bytes <= backlogAtShareBytes(run));
  }

  private boolean isAtShare(Run run) {
    return run.config().settings().hasShare() && atShare.test(run.number);
  }

  private long backlogAtShareBytes(Run run) {
    return Math.max(reserveBytes, (run.payloadBytes + run.results.bytes()) / HELD_PER_BACKLOG);
  }

  /**
   * A run's results may stay for good. So beside other runs, it leaves as much of the reserve as
   * its backlog takes, unless that is its first result.
   */
  private boolean fitsReserve(Run run, int stage, long bytes) {
    long backlogBytes = run.results.backlogBytes(stage);
    long leftBytes = reserveBytes - lentBytes(stage) - bookedLoanBytes[stage] - bytes;
    long mostBytes =
        index.active.inUse().size() == 1 ? reserveBytes : Math.min(reserveBytes / 2, leftBytes);
    return leftBytes >= 0 && (backlogBytes == 0 || backlogBytes + bytes <= mostBytes);
  }

  private long lentBytes(int stage) {
    return index.active.sum(RunFigure.OWED_BYTES.get(stage));
  }

  /** What a replica must set aside, beside its index: all that the reserves haven't lent. */
  public long unlentBytes(int reserveBytes) {
    long bytes = 0;
    for (int stage = 0; stage < index.active.mostFilterStages(); stage++) {
      bytes += Math.max(0, reserveBytes - lentBytes(stage));
    }
    return bytes;
  }

  private boolean fits(Run run, int stage, long bytes) {
    int next = stage + 1 < run.stages().filters() ? stage + 1 : Stages.ARCHIVE;
    return bytes == 0
        || fitsCredit(run, stage, bytes)
        || (!run.stages().holds(next) && fitsReserve(run, stage, bytes));
  }

  /** Whether results wait that would find no room now. */
  boolean stalls(Run run, int stage) {
    return stage != Stages.ARCHIVE
        && (run.aside.size(stage) > 0 || wasRefusedLately(run, stage))
        && !fits(run, stage, run.results.wantedBytes(stage));
  }

  private boolean wasRefusedLately(Run run, int stage) {
    return index.clockMs.getAsLong() - Run.LATELY_MS < run.results.lastRefusedMs(stage);
  }

  /**
   * Whether a claim may take one more event that was set aside. Other claims don't count, or a
   * steady stream of them would starve it. Without room one is tried now and then, as its filter
   * may give another verdict by now.
   */
  boolean offersAside(Run run, int stage) {
    long claims =
        run.results.claimedAside(stage)
            + index
                .promised
                .lastFirst()
                .filter(
                    event -> event.isSetAside() && event.run.equals(run) && event.stage == stage)
                .count();
    return fits(run, stage, (claims + 1) * run.results.wantedBytes(stage))
        || (claims == 0 && !wasRefusedLately(run, stage));
  }

  /**
   * Whether an action that has just found no room should be given up, so that its worker can serve
   * other runs. Otherwise it may as well wait, which saves filtering the event again.
   *
   * @param full whether the gauges show a shortage, of a replica's node or of the run's share
   */
  public boolean givesWay(Action action, boolean full) {
    Event event = Objects.requireNonNull(handedOnBy(action));
    Run run = event.run;
    long refusedForMs = index.clockMs.getAsLong() - run.results.firstRefusedMs(event.stage);
    if (!full && !event.isSetAside() && refusedForMs < BURST_MS) {
      return false;
    }
    // A run that has ended here may still have events in other groups.
    return refusedForMs > STUCK_MS
        || index.active.all().stream()
            .anyMatch(other -> !other.equals(run) && needsWorkersOf(event, other));
  }

  /** Its events may be in other groups, so it is enough that some were here lately, or can come. */
  private boolean needsWorkersOf(Event event, Run other) {
    int named = other.stageFor(Queue.READY, event.run.stages().nameOf(event.stage));
    return needsWorkers(other, named)
        || (event.stage == 0 && needsWorkers(other, other.stageFor(Queue.READY, "")));
  }

  private boolean needsWorkers(Run run, int stage) {
    return stage != Stages.NONE
        && (run.awaitsFiltersIn(stage)
            || run.isServed(stage, index.clockMs.getAsLong())
            || (!run.config().closed() && credit.freeBytes > 0 && !isAtShare(run)));
  }
}
