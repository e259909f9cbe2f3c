package org.evbuf.server.metrics;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import org.evbuf.protocol.Request;
import org.evbuf.server.store.Room;
import org.evbuf.server.support.LagSource;
import org.evbuf.server.support.ReadoutsHeard;

/**
 * Estimates what has been triggered and has yet to get here. A node can't tell a readout that has
 * nothing to put from one that is held up, so it asks each how long its puts have been stalled. One
 * that is behind, or doesn't answer, is taken to have been triggered at its usual pace meanwhile.
 *
 * <p>A silent link may be one that its readout has left. So the neighbours ask all their links, and
 * it counts only while none has all the answers, and none of its names has moved to another link
 * here. See journal/bugs/stalls-outrun-the-signal.md.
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

    /** When each name first came on this link. */
    final Map<String, Long> names = new HashMap<>();

    long lastPutMs;

    /** All that it was given before this time has been answered. */
    long caughtUpMs;

    long askedMs;
    int answeredLagMs;
    long sinceAskedMs;
    boolean wasAsked;

    /** Whether it has put or answered in the last round. */
    boolean heard;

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

    boolean isMissed() {
      return isSilent() && !paces.isEmpty();
    }

    boolean isGone() {
      return sinceAskedMs > (seemsToHaveLeft ? MISSED_BY_ALL_MS : MOST_LAG_MS);
    }

    /** A name that was on two links at once is that of two readouts, as on one host. */
    boolean hasMoved(Map<String, Long> newestLinkMs) {
      return names.keySet().stream()
          .anyMatch(name -> newestLinkMs.getOrDefault(name, Long.MIN_VALUE) > lastPutMs);
    }

    /** Puts that are resent in vain wait long, but it has gathered no more than it holds. */
    void onAnswer(int waitedMs, long heldBytes, LongPredicate paused) {
      long waitsBytes =
          paces.values().stream().mapToLong(pace -> pace.within(waitedMs).diskBytes()).sum();
      int lagMs =
          heldBytes < waitsBytes ? (int) (waitedMs * ((double) heldBytes / waitsBytes)) : waitedMs;
      answeredLagMs = lagMs;
      heard = wasAsked;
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
  private long tickedMs;
  private boolean missedElsewhere;
  private boolean heardElsewhere;
  private ReadoutsHeard heard = ReadoutsHeard.UNCHECKED;

  /**
   * Takes the live neighbours' word. The readout that one of them misses may be on any of {@code
   * links}, except one that was given up and still owes its answer.
   */
  public void onNeighbours(
      Collection<ReadoutsHeard> words, Collection<? extends LagSource> links, long nowMs) {
    missedElsewhere = words.contains(ReadoutsHeard.ONE_IS_MISSED);
    heardElsewhere = words.contains(ReadoutsHeard.ALL_ANSWER);
    if (missedElsewhere) {
      for (LagSource link : links) {
        if (!link.owesItsLag() && !readouts.containsKey(link)) {
          Readout readout = new Readout(nowMs);
          readout.wasAsked = true;
          readouts.put(link, readout);
          link.askForLag();
        }
      }
    }
  }

  /** The readout's fragments have entered the log, and will take so much room. */
  public void onPut(LagSource session, Request.Put put, Room taken, long nowMs) {
    Readout readout = readouts.computeIfAbsent(session, first -> new Readout(nowMs));
    if (readout.names.size() >= MOST_NAMES) {
      readout.names.clear();
    }
    put.senders().forEach(sender -> readout.names.putIfAbsent(sender.name(), nowMs));
    readout.lastPutMs = nowMs;
    readout.heard = true;
    Pace pace = readout.paces.computeIfAbsent(put.run(), first -> new Pace());
    pace.sinceAnswer = pace.sinceAnswer.plus(taken);
  }

  /**
   * Takes the answers, and asks again.
   *
   * @param paused whether a run's busy signal is up
   * @param matters whether any lag could fill this node. Otherwise it asks only for a neighbour.
   */
  public void tick(LongPredicate paused, boolean matters, long nowMs) {
    long stepMs = Math.max(0, Math.min(nowMs - tickedMs, MAX_STEP_MS));
    tickedMs = nowMs;
    readouts.forEach(
        (session, readout) -> {
          readout.sinceAskedMs += stepMs;
          if (readout.sinceAskedMs >= ASK_MS && !session.owesItsLag()) {
            readout.onAnswer(session.takeLagMs(), session.heldBytes(), paused);
            readout.askedMs = nowMs;
            readout.sinceAskedMs = 0;
            readout.wasAsked = matters || missedElsewhere;
            if (readout.wasAsked) {
              session.askForLag();
            }
          } else if (readout.sinceAskedMs % ASK_AGAIN_MS < stepMs) {
            session.askForLag();
          }
        });
    readouts.keySet().removeIf(LagSource::closed);
    judgeSilences();
    readouts.values().removeIf(Readout::isGone);
    if (!missedElsewhere) {
      readouts
          .entrySet()
          .removeIf(each -> each.getValue().paces.isEmpty() && !each.getKey().owesItsLag());
    }
  }

  private void judgeSilences() {
    Collection<Readout> all = readouts.values();
    boolean anySilent = all.stream().anyMatch(Readout::isSilent);
    Map<String, Long> newestLinkMs = new HashMap<>();
    heard = ReadoutsHeard.UNCHECKED;
    if (anySilent) {
      all.stream()
          .filter(readout -> !readout.isSilent())
          .flatMap(readout -> readout.names.entrySet().stream())
          .forEach(name -> newestLinkMs.merge(name.getKey(), name.getValue(), Math::max));
      if (all.stream().anyMatch(Readout::isMissed)) {
        heard = ReadoutsHeard.ONE_IS_MISSED;
      }
    } else if (missedElsewhere && !all.isEmpty() && all.stream().allMatch(each -> each.heard)) {
      heard = ReadoutsHeard.ALL_ANSWER;
    }
    for (Readout readout : all) {
      readout.seemsToHaveLeft =
          readout.isSilent() && (heardElsewhere || readout.hasMoved(newestLinkMs));
    }
  }

  public ReadoutsHeard heard() {
    return heard;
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
