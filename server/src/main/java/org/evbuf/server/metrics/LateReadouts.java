package org.evbuf.server.metrics;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.evbuf.protocol.Request;
import org.evbuf.server.store.Room;
import org.evbuf.server.support.LagSource;

/**
 * Estimates what has been triggered and has yet to get here. A node can't tell a readout that has
 * nothing to put from one that is held up, so it asks each how old its oldest unsaved put is. One
 * that is behind, or doesn't answer, is taken to have been triggered at its usual pace meanwhile.
 *
 * <p>A silent link may be one that its readout has left. So it counts only while no neighbour hears
 * all its own readouts, and no other link here answers for the same names. See
 * journal/bugs/stalls-outrun-the-signal.md.
 */
public final class LateReadouts {
  /** A readout that is silent for this long is taken for dead. */
  private static final int MOST_LAG_MS = 30_000;

  private static final int ASK_MS = 200;

  /** In case a question or its answer was lost. */
  private static final int ASK_AGAIN_MS = 1_000;

  /** By then every neighbour has missed a readout that is silent to all. */
  private static final int MISSED_BY_ALL_MS = 2_000;

  /** A gateway's clients come and go, and a few of their names are enough. */
  private static final int MOST_NAMES = 64;

  /** Of a longer pause of this node, the rest is not held against its readouts. */
  private static final int MAX_STEP_MS = 1_000;

  /** A shorter lag is ordinary, and within the signal's lead. */
  private static final int LATE_MS = 2 * ASK_MS;

  /** A pace follows about this much of the trigger's running time. */
  private static final double PACE_MS = 2_000;

  /** How fast one readout's puts of one run take room, while the trigger runs. */
  private static final class Pace {
    Room sinceAnswer = Room.NONE;
    Room lately = Room.NONE;

    /** The trigger's time that {@link #lately} covers. */
    double latelyMs;

    void advance(long passedMs, boolean paused) {
      if (!paused) {
        double kept = StrictMath.exp(-passedMs / PACE_MS);
        latelyMs = kept * latelyMs + passedMs;
        lately = lately.times(kept).plus(sinceAnswer);
      }
      sinceAnswer = Room.NONE;
    }

    Room within(long ms) {
      return lately.plus(sinceAnswer).times(ms / Math.max(latelyMs, ASK_MS));
    }
  }

  private static final class Readout {
    final Map<Long, Pace> paces = new HashMap<>();
    final Set<String> names = new HashSet<>();

    /** All that it was given before this time has been answered. */
    long caughtUpMs;

    long askedMs;
    int answeredLagMs;
    long sinceAskedMs;
    boolean seemsToHaveLeft;

    Readout(long nowMs) {
      caughtUpMs = nowMs;
      askedMs = nowMs;
    }

    long lagMs() {
      return answeredLagMs + sinceAskedMs;
    }

    boolean isSilent() {
      return sinceAskedMs > LATE_MS;
    }

    boolean isLate() {
      return lagMs() > LATE_MS && !seemsToHaveLeft;
    }

    boolean isGone() {
      return paces.isEmpty() || sinceAskedMs > (seemsToHaveLeft ? MISSED_BY_ALL_MS : MOST_LAG_MS);
    }

    void onAnswer(int lagMs, LongPredicate paused) {
      answeredLagMs = lagMs;
      long passedMs = Math.max(0, askedMs - lagMs - caughtUpMs);
      caughtUpMs += passedMs;
      paces.forEach((run, pace) -> pace.advance(passedMs, paused.test(run)));
      paces.values().removeIf(pace -> pace.lately.isNone());
    }

    void addPuts(long forMs, Map<Long, Room> byRun) {
      paces.forEach((run, pace) -> byRun.merge(run, pace.within(forMs), Room::plus));
    }
  }

  private final Map<LagSource, Readout> readouts = new LinkedHashMap<>();
  private final BooleanSupplier anyNeighbourHearsAll;
  private long tickedMs;
  private boolean hearsAll;

  public LateReadouts(BooleanSupplier anyNeighbourHearsAll) {
    this.anyNeighbourHearsAll = anyNeighbourHearsAll;
  }

  /** The readout's fragments have entered the log, and will take so much room. */
  public void onPut(LagSource session, Request.Put put, Room taken, long nowMs) {
    Readout readout = readouts.computeIfAbsent(session, first -> new Readout(nowMs));
    if (readout.names.size() >= MOST_NAMES) {
      readout.names.clear();
    }
    put.senders().forEach(sender -> readout.names.add(sender.name()));
    Pace pace = readout.paces.computeIfAbsent(put.run(), first -> new Pace());
    pace.sinceAnswer = pace.sinceAnswer.plus(taken);
  }

  /**
   * Takes the answers, and asks again.
   *
   * @param paused whether a run's busy signal is up
   * @param matters whether any lag could fill this node. Otherwise nobody is asked.
   */
  public void tick(LongPredicate paused, boolean matters, long nowMs) {
    long stepMs = Math.max(0, Math.min(nowMs - tickedMs, MAX_STEP_MS));
    tickedMs = nowMs;
    readouts.forEach(
        (session, readout) -> {
          readout.sinceAskedMs += stepMs;
          if (readout.sinceAskedMs >= ASK_MS && !session.owesItsLag()) {
            readout.onAnswer(session.takeLagMs(), paused);
            readout.askedMs = nowMs;
            readout.sinceAskedMs = 0;
            if (matters) {
              session.askForLag();
            }
          } else if (readout.sinceAskedMs % ASK_AGAIN_MS < stepMs) {
            session.askForLag();
          }
        });
    readouts.keySet().removeIf(LagSource::closed);
    judgeSilences();
    readouts.values().removeIf(Readout::isGone);
  }

  private void judgeSilences() {
    boolean anySilent = readouts.values().stream().anyMatch(Readout::isSilent);
    hearsAll = !readouts.isEmpty() && !anySilent;
    boolean heardElsewhere = anySilent && anyNeighbourHearsAll.getAsBoolean();
    Set<String> heardNames = new HashSet<>();
    if (anySilent) {
      readouts.values().stream()
          .filter(readout -> !readout.isSilent())
          .forEach(readout -> heardNames.addAll(readout.names));
    }
    for (Readout readout : readouts.values()) {
      readout.seemsToHaveLeft =
          readout.isSilent()
              && (heardElsewhere || !Collections.disjoint(heardNames, readout.names));
    }
  }

  /** Whether it has readouts, and none has left a question unanswered. */
  public boolean hearsAll() {
    return hearsAll;
  }

  public boolean any() {
    return readouts.values().stream().anyMatch(Readout::isLate);
  }

  /** By run, what the late ones hold for this node's own groups, or will in so much more time. */
  public Map<Long, Room> heldWithin(int moreMs) {
    Map<Long, Room> byRun = new HashMap<>();
    for (Readout readout : readouts.values()) {
      if (readout.isLate()) {
        readout.addPuts(readout.lagMs() + moreMs, byRun);
      }
    }
    return byRun;
  }

  /** As {@link #heldWithin}, if all were as late as any can be. */
  public Map<Long, Room> mostHeld() {
    Map<Long, Room> byRun = new HashMap<>();
    readouts.values().forEach(readout -> readout.addPuts(MOST_LAG_MS, byRun));
    return byRun;
  }
}
