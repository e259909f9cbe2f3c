package org.evbuf.server.fitness;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.Fitness.Reason;
import org.evbuf.protocol.NodeReport;

/**
 * Turns a node's observations into the verdict on it. It is slow only beside its usual neighbour,
 * so no limit fits just one kind of machine, and nodes that are all slow are all fit. See
 * journal/decisions/fitness.md.
 */
public final class Assessor {
  /** The time between two observations. */
  public static final int PERIOD_MS = 50;

  /** A disk that has been at one sync or read for this long has stalled. */
  public static final int STALLED_MS = 1000;

  /** By then the puts that wait for it have missed their usual deadline. */
  public static final int HUNG_MS = 5000;

  /** Above this share of its neighbours' processor, stand-ins can give a node its part. */
  private static final double STARVED_SHARE = 0.4;

  /** Added to both sides of a share, so that the noise in two small figures makes none. */
  private static final int CORE_SLACK_PERCENT = 5;

  private static final int ROUND_TRIP_SLACK_MS = 50;

  /** A disk or a link is slow if the usual one is this many times as quick. */
  private static final int SLOW_FACTOR = 4;

  /** One pause shows in two observations of the processor. */
  private static final int SQUEEZE_MS = 3 * PERIOD_MS;

  /**
   * A shorter trouble is not worth two handovers of each group. And when all links get slower at
   * once, some nodes say so this much later than others.
   */
  private static final int LASTING_MS = 1600;

  /** One stall stays in the figures of a disk for up to 2 s. */
  private static final int LASTING_DELAY_MS = 2500;

  private static final int RECOVERY_MS = 1000;

  /** Begins once its sign has lasted, and ends once the sign of recovery has. */
  private static final class Symptom {
    final int onsetMs;
    boolean present;
    int contraryMs;

    Symptom(int onsetMs) {
      this.onsetMs = onsetMs;
    }

    void observe(boolean bad) {
      observe(bad, !bad);
    }

    void observe(boolean bad, boolean good) {
      contraryMs = (present ? good : bad) ? contraryMs + PERIOD_MS : 0;
      if (contraryMs >= (present ? RECOVERY_MS : onsetMs)) {
        present = !present;
        contraryMs = 0;
      }
    }
  }

  private final Symptom squeezed = new Symptom(SQUEEZE_MS);
  private final Symptom slowDisk = new Symptom(LASTING_DELAY_MS);
  private final Symptom distant = new Symptom(LASTING_MS);
  private final Symptom narrowUplink = new Symptom(LASTING_MS);
  private long shortMs;
  private long congestedBytesPerS;
  private boolean congested;

  /** {@code elapsedMs} since the last observation is many periods on a node that is seldom run. */
  public Fitness assess(Observation seen, long elapsedMs) {
    observeProcessor(seen);
    shortMs = squeezed.present ? shortMs + (squeezed.contraryMs > 0 ? 0 : elapsedMs) : 0;
    Supply own = seen.own();
    long usualSyncMs = usualDelay(seen, Supply::syncMs);
    boolean syncsLate = own.syncMs() > SLOW_FACTOR * usualSyncMs + NodeReport.Gauges.SLOW_SYNC_MS;
    // A starved node's syncs are timed by threads that are starved too.
    slowDisk.observe(syncsLate && !squeezed.present);
    observeLinks(seen);

    Reason found = Reason.NONE;
    if (seen.diskBusyMs() >= HUNG_MS) {
      found = Reason.HUNG_DISK;
    } else if (narrowUplink.present) {
      found = Reason.SLOW_LINK;
    } else if (shortMs >= LASTING_MS) {
      found = Reason.STARVED;
    } else if (slowDisk.present || (syncsLate && seen.diskBusyMs() >= STALLED_MS)) {
      found = Reason.SLOW_DISK;
    } else if (distant.present) {
      found = Reason.DISTANT;
    } else if (squeezed.present) {
      found = Reason.SQUEEZED;
    }
    return new Fitness(found.worse(seen.fault()));
  }

  private void observeProcessor(Observation seen) {
    if (seen.justHeard().isEmpty()) {
      // A node that is seldom run often hears nobody, which must not pass for a recovery.
      return;
    }
    long usual = usual(seen.own(), seen.justHeard(), Supply::corePercent);
    squeezed.observe(
        seen.own().corePercent() + CORE_SLACK_PERCENT
            < STARVED_SHARE * (usual + CORE_SLACK_PERCENT));
  }

  private void observeLinks(Observation seen) {
    Supply own = seen.own();
    long usualTripMs = usualDelay(seen, Supply::roundTripMs);
    boolean far = own.roundTripMs() > SLOW_FACTOR * usualTripMs + ROUND_TRIP_SLACK_MS;
    distant.observe(far);

    congested = seen.congestedBytesPerS().isPresent();
    if (congested && !narrowUplink.present) {
      // Links that share one uplink each get a part, so a neighbour's must beat their sum too.
      congestedBytesPerS =
          Math.max(seen.congestedBytesPerS().getAsLong() / 2, own.uplinkBytesPerS());
    }
    long usualRate = usual(own, seen.neighbours(), Supply::uplinkBytesPerS);
    narrowUplink.observe(
        congested && usualRate > SLOW_FACTOR * congestedBytesPerS,
        own.uplinkBytesPerS() > (SLOW_FACTOR - 1) * congestedBytesPerS);
  }

  /** The rate that this node's uplink must be seen to beat, or 0 if it is in no doubt. */
  public long doubtedBytesPerS() {
    return congested || narrowUplink.present ? congestedBytesPerS : 0;
  }

  private static long usualDelay(Observation seen, ToIntFunction<Supply> delay) {
    return -usual(seen.own(), seen.neighbours(), node -> -delay.applyAsInt(node));
  }

  /** The median, since the best of sixteen always seems much better. Of two, it is the greater. */
  private static long usual(Supply own, List<Supply> others, ToIntFunction<Supply> figure) {
    int[] values = new int[others.size()];
    Arrays.setAll(values, i -> figure.applyAsInt(others.get(i)));
    Arrays.sort(values);
    return others.isEmpty() ? figure.applyAsInt(own) : values[values.length / 2];
  }
}
