package org.evbuf.server.capacity;

/**
 * Limits how far readouts go on a full node's reserves without getting to its half-built events. If
 * those have wild numbers they never will. The limit is both a time and a number of events, so that
 * neither a slow readout nor one that is far behind is taken for such.
 */
final class LoanLimit {
  /** In multiples of the time after which events are given up for space. */
  private static final int PATIENCE = 10;

  private long fewestHalfBuilt = Long.MAX_VALUE;
  private long completedBefore;
  private long countedMs;
  private long lentMs;
  private long lentEvents;
  private boolean reached;

  /** {@code completed} is a running count of events, which falls when a replica goes. */
  void survey(boolean full, long halfBuilt, long completed, int fullAfterMs, long nowMs) {
    boolean clogged = full && halfBuilt > 0;
    if (!clogged || (!reached && halfBuilt < fewestHalfBuilt)) {
      fewestHalfBuilt = clogged ? halfBuilt : Long.MAX_VALUE;
      lentMs = 0;
      lentEvents = 0;
      countedMs = nowMs;
    } else if (completed > completedBefore) {
      // An event puts the last resort off by no more than this, however long a farm has paused.
      lentMs += Math.min(nowMs - countedMs, fullAfterMs);
      lentEvents += completed - completedBefore;
      countedMs = nowMs;
    }
    completedBefore = completed;
    reached = lentMs > (long) PATIENCE * fullAfterMs && lentEvents > fewestHalfBuilt;
  }

  /** If so, the node lends to no new event until it has had room again. */
  boolean reached() {
    return reached;
  }
}
