package org.evbuf.audit.cluster;

/** What the audit does to the cluster. */
public enum Fault {
  KILL_ONE,
  KILL_ALL,
  KILL_MAJORITY,
  KILL_GATEWAY,
  PAUSE,
  WIPE,
  ROLL_BACK,
  FLIP_BITS,
  /** The workers stop until the buffer is full. */
  FILL,
  /** A subdetector falls silent until half-built events fill the buffer. */
  CLOG,
  /** An operator drains a node, and takes it back. */
  DRAIN,
  /** One node is cut from its peers, and half the time from the clients too. */
  ISOLATE,
  /** Two nodes are cut from each other only. */
  CUT_PAIR,
  /** One node can't hear its peers, or they can't hear it. */
  CUT_ONE_WAY;

  boolean restartsNodes() {
    return switch (this) {
      case KILL_ONE, KILL_ALL, KILL_MAJORITY, WIPE, ROLL_BACK, FLIP_BITS -> true;
      default -> false;
    };
  }
}
