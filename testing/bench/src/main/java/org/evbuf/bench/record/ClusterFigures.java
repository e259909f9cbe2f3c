package org.evbuf.bench.record;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evbuf.monitor.TurnTimes;
import org.evbuf.protocol.SentCounts;
import org.jspecify.annotations.Nullable;

/**
 * What share 0 saw of the nodes. Only the fill level bears on the verdict.
 *
 * @param finalFillPermille of the fullest node that answered after the drain; null if none did
 * @param repairS null if no copy was lost, or if one is still lacking
 * @param lackingCopies whether a group lacked a copy at the end
 * @param hits null if the faults were applied from outside
 */
public record ClusterFigures(
    @Nullable Integer finalFillPermille,
    @Nullable Double claimsBusiestOverMean,
    @Nullable Double storedBusiestOverMean,
    @Nullable Double repairS,
    boolean lackingCopies,
    long elections,
    Delays delays,
    Milestones milestones,
    @Nullable List<Hit> hits,
    Work work) {
  public ClusterFigures {
    // Older records lack it.
    work = Objects.requireNonNullElse(work, Work.NONE);
  }

  /** What all nodes counted during the run. */
  public record Work(long syncs, long turns, SentCounts sent) {
    public static final Work NONE = new Work(0, 0, SentCounts.NONE);
  }

  /** What the nodes recalled of the run, with their {@code addresses} by id. */
  public record Delays(
      List<Election> elections,
      List<Decided> decisions,
      TurnTimes turns,
      Map<Long, String> addresses,
      Conditions conditions) {}
}
