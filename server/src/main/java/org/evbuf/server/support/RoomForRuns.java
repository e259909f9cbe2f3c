package org.evbuf.server.support;

/** Whether a node can take more records of runs. Each constant is worse than the one before. */
public enum RoomForRuns {
  ENOUGH,
  /** Those that it has take half of its index or a third of its file, and will never go. */
  OUTGROWN,
  /** They would take the room of its claims and deletes, until events have been deleted. */
  AT_RESERVES;

  public RoomForRuns worst(RoomForRuns other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
