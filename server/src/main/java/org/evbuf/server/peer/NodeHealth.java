package org.evbuf.server.peer;

/**
 * A node's condition, sent with each of its packets.
 *
 * @param creditBytes how much one of its groups may have appended and not yet committed
 * @param headroomBytes how large a put may be if its group has nothing else under way
 * @param indexCreditBytes how much index one of its groups may add before hearing from it again
 * @param goneShareBytes how much heap the deleted events of one of its groups may take
 * @param stuckMs for how long it has been full, or half-built events have held the trigger back
 * @param slow whether its disk, or its code before the warm-up ends, is too slow for an owner, or
 *     most of the data links from or to it have stalled
 */
public record NodeHealth(
    long mapVersion,
    Intake intake,
    int fillPermille,
    long creditBytes,
    long headroomBytes,
    long indexCreditBytes,
    long goneShareBytes,
    long stuckMs,
    boolean slow,
    NodeLoad load) {
  public static final NodeHealth UNKNOWN =
      new NodeHealth(
          0,
          Intake.ALL,
          0,
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          0,
          false,
          NodeLoad.UNKNOWN);

  /** Which fragments it has room for. */
  public enum Intake {
    ALL,
    BEGUN_EVENTS,
    /** Those that complete an event, or belong to one of the oldest that are half built. */
    COMPLETING,
    NONE
  }

  NodeHealth asSlow() {
    return new NodeHealth(
        mapVersion,
        intake,
        fillPermille,
        creditBytes,
        headroomBytes,
        indexCreditBytes,
        goneShareBytes,
        stuckMs,
        true,
        load);
  }

  /** The condition of a group that has replicas on both nodes. */
  public NodeHealth worst(NodeHealth other) {
    return new NodeHealth(
        mapVersion,
        intake.compareTo(other.intake) > 0 ? intake : other.intake,
        Math.max(fillPermille, other.fillPermille),
        Math.min(creditBytes, other.creditBytes),
        Math.min(headroomBytes, other.headroomBytes),
        Math.min(indexCreditBytes, other.indexCreditBytes),
        Math.min(goneShareBytes, other.goneShareBytes),
        Math.max(stuckMs, other.stuckMs),
        slow || other.slow,
        load);
  }
}
