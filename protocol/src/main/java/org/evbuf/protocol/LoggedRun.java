package org.evbuf.protocol;

import java.util.List;

/**
 * A run as one group's log has it. A controller that has lost part of its history may know less.
 *
 * @param slot the group's place in the run's list of {@code slots} groups
 * @param judges none once the group has retired the run
 */
public record LoggedRun(
    int group,
    long run,
    RunSettings settings,
    int slots,
    int slot,
    int revision,
    boolean closed,
    boolean leavesOut,
    long heldEvents,
    Judges judges,
    Provenance provenance) {

  /** A report has so many of each replica at most, those with the lowest numbers. */
  public static final int MOST_REPORTED = 16;

  /** How a map compares with the group's record. */
  public enum InMap {
    /** It has all that the group has, or more. */
    CURRENT,
    MISSING,
    /** It lacks a close, or the group would ignore its revision. */
    BEHIND,
    /** It has given the number to another run. */
    OTHER_RUN
  }

  public InMap in(ClusterMap map) {
    RunRecord record = map.run(run).orElse(null);
    if (record == null) {
      return InMap.MISSING;
    }
    int[] groups = map.groupListOf(record);
    if (!isSameRun(record.provenance(), record.settings(), groups.length)
        || groups[slot] != group
        || (judges.exist() && !judges.equals(record.judges()))) {
      return InMap.OTHER_RUN;
    }
    boolean open = record.state() == RunRecord.State.OPEN;
    boolean same =
        open != closed
            && settings
                .withEndings(closed ? List.of() : settings.openEndings())
                .equals(record.withoutClosedEndings().settings())
            && provenance.equals(record.provenance())
            && leavesOut != record.leftOut().isEmpty();
    boolean ignored = revision > record.revision() || (revision == record.revision() && !same);
    boolean behind = closed ? open || (ignored && heldEvents > 0) : ignored;
    return behind ? InMap.BEHIND : InMap.CURRENT;
  }

  /**
   * Whether it agrees in all that never changes. Runs without an identity differ only in the rest.
   */
  public boolean isSameRun(Provenance its, RunSettings other, int otherSlots) {
    return provenance.identity() == its.identity()
        && slots == otherSlots
        && settings.subdetectors() == other.subdetectors()
        && settings.types().equals(other.types())
        && settings.stages().names().equals(other.stages().names())
        && settings.blocks().size() == other.blocks().size()
        && settings.rangeWidth() == other.rangeWidth();
  }
}
