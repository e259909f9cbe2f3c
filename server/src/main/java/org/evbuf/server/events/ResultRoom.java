package org.evbuf.server.events;

import java.util.Objects;
import java.util.function.LongToIntFunction;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Stages;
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
 */
public final class ResultRoom {
  /** At its share, a run's backlog may be this much smaller than all that it holds. */
  private static final int HELD_PER_BACKLOG = 16;

  /**
   * What the group's replicas have left.
   *
   * @param freeBytes of the room for new events, which is 0 or less in a full buffer
   * @param backlogBytes of the room beyond that
   * @param nearlyFull whether one of them is 85% full
   */
  public record Credit(long freeBytes, long backlogBytes, boolean nearlyFull) {}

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
  private Credit credit = new Credit(Long.MAX_VALUE, Long.MAX_VALUE, false);
  private int reserveBytes;

  private LongToIntFunction sharePermille = run -> 0;

  ResultRoom(EventIndex index) {
    this.index = index;
  }

  /** Call it as an owner's term begins, with how much of its share each run has taken. */
  public void takeOver(int reserveBytes, LongToIntFunction sharePermille) {
    this.reserveBytes = reserveBytes;
    this.sharePermille = sharePermille;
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
            || action.token() == 0
            || event.token != action.token()
            || Claims.stageAfter(event, action) == Stages.NONE
        ? null
        : event;
  }

  /** Null if there is no room. Otherwise {@link #end} must follow, however the entry ends. */
  public @Nullable Booking book(Action action, int bytes) {
    Event event = Objects.requireNonNull(handedOnBy(action));
    Run run = event.run;
    run.results.onVerdict(event.stage, bytes);
    // Claims that went out while there was room should get their verdicts in.
    boolean borrowed = !fitsCredit(run, run.results.growthBytes(event.stage), bytes);
    // A held stage would owe the reserve for as long as its hold lasts.
    int next = event.isSpared() ? Stages.ARCHIVE : Claims.stageAfter(event, action);
    if (borrowed && (run.stages().holds(next) || !fitsReserve(run, event.stage, bytes))) {
      return null;
    }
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
  }

  private boolean fitsCredit(Run run, long backlogBytes, long bytes) {
    boolean atShare = isAtShare(run);
    if (!atShare && bookedBytes + bytes <= credit.freeBytes) {
      return true;
    }
    return Math.max(backlogBytes, bookedBytes) + bytes <= credit.backlogBytes
        && (!atShare || backlogBytes + bytes <= backlogAtShareBytes(run));
  }

  private boolean isAtShare(Run run) {
    return sharePermille.applyAsInt(run.number) >= 1000;
  }

  private long backlogAtShareBytes(Run run) {
    return Math.max(reserveBytes, (run.payloadBytes + run.results.bytes()) / HELD_PER_BACKLOG);
  }

  /** Beside other runs, one gets half of it, since its results may stay for good. */
  private boolean fitsReserve(Run run, int stage, long bytes) {
    long backlogBytes = run.results.backlogBytes(stage);
    int mostBytes = index.active.inUse().size() == 1 ? reserveBytes : reserveBytes / 2;
    return (backlogBytes == 0 || backlogBytes + bytes <= mostBytes)
        && lentBytes(stage) + bookedLoanBytes[stage] + bytes <= reserveBytes;
  }

  private long lentBytes(int stage) {
    long bytes = 0;
    for (Run run : index.active.inUse()) {
      bytes += run.results.owedBytes(stage);
    }
    return bytes;
  }

  /** What a replica must set aside, beside its index: all that the reserves haven't lent. */
  public long unlentBytes(int reserveBytes) {
    long bytes = 0;
    for (int stage = 0; stage < index.active.mostFilterStages(); stage++) {
      bytes += Math.max(0, reserveBytes - lentBytes(stage));
    }
    return bytes;
  }

  /** With a margin, as the credit may fall before the verdicts come. */
  private boolean fits(Run run, int stage, long bytes) {
    int next = stage + 1 < run.stages().filters() ? stage + 1 : Stages.ARCHIVE;
    return bytes == 0
        || fitsCredit(run, run.results.backlogBytes(stage), 2 * bytes)
        || (!run.stages().holds(next) && fitsReserve(run, stage, bytes));
  }

  /** Whether the largest result that the stage has given would find no room now. */
  boolean stalls(Run run, int stage) {
    return stage != Stages.ARCHIVE && !fits(run, stage, run.results.largestBytes(stage, 0));
  }

  /**
   * Whether a claim must pass the run by. A worker whose verdict waits for room is lost to the
   * other runs that it serves. So if one of them needs it, it gets only as many of this run's
   * events as there is room for results. If none does, it may as well wait, and deletes go on.
   */
  boolean withholds(Run run, int stage, Runs choice) {
    if (stage == Stages.ARCHIVE) {
      return false;
    }
    long eachBytes = run.results.largestBytes(stage, lacksRoom(run) ? reserveBytes / 2 : 0);
    if (eachBytes == 0) {
      return false;
    }
    boolean stalls = stalls(run, stage);
    if (!stalls && run.results.largestBytes(stage, 0) > 0) {
      run.results.onRoomy(stage, index.clockMs.getAsLong());
    }
    long claims = (long) run.claimedIn(stage) + index.promised.size;
    return (credit.nearlyFull || isNearShare(run))
        && (stalls || (claims > 0 && !fitsClaims(run, stage, (claims + 1) * eachBytes)))
        && index.active.all().stream()
            .anyMatch(other -> other.number != run.number && needsWorkers(other, choice));
  }

  /** A share that is nearly full may be used up by the time of the verdicts. */
  private boolean fitsClaims(Run run, int stage, long bytes) {
    return fits(run, stage, bytes) && (!isNearShare(run) || bytes <= backlogAtShareBytes(run));
  }

  private boolean isNearShare(Run run) {
    return sharePermille.applyAsInt(run.number) >= BusySignal.FALL_PERMILLE;
  }

  private boolean lacksRoom(Run run) {
    return credit.freeBytes < reserveBytes / 2 || isAtShare(run);
  }

  /** Its events may be in other groups, so it is enough that some were here lately, or can come. */
  private boolean needsWorkers(Run run, Runs choice) {
    int stage =
        choice.includes(run.number) ? run.stageFor(Queue.READY, choice.stage()) : Stages.NONE;
    if (stage == Stages.NONE || stage == Stages.ARCHIVE) {
      return false;
    }
    long nowMs = index.clockMs.getAsLong();
    boolean hasEvents =
        run.waitingIn(stage).size > 0
            || run.isServed(stage, nowMs)
            || (!run.config().closed() && !lacksRoom(run));
    return hasEvents && (nowMs - Run.LATELY_MS < run.results.roomyMs(stage) || !stalls(run, stage));
  }
}
