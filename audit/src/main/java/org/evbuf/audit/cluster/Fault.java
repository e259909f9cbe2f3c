package org.evbuf.audit.cluster;

import java.util.EnumSet;
import java.util.List;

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
  CUT_ONE_WAY,
  /** A node's links lag until it lends a group. It or the borrower may then die, pause or drain. */
  LAG_NODE,
  /** The clients' links lag, so that they hold small batches back. A node may then die or pause. */
  LAG_CLIENTS,
  /** One disk or all are slow, which stretches checkpoints; then half the time those nodes die. */
  SLOW_DISK,
  /** One node or all die while a run closes on thousands of half-built events. */
  KILL_IN_CLOSE,
  /** Events with far-apart numbers finish, all nodes die, and the events are put again. */
  SPARSE,
  /** A client floods the cluster with puts while it holds claims for three leases. */
  FLOOD_AND_HOLD;

  /** The others take long, and a slow disk needs strace. */
  public static final List<Fault> BASIC = List.copyOf(EnumSet.range(KILL_ONE, LAG_CLIENTS));

  boolean restartsNodes() {
    return switch (this) {
      case KILL_ONE, KILL_ALL, KILL_MAJORITY, WIPE, ROLL_BACK, FLIP_BITS -> true;
      case LAG_NODE, LAG_CLIENTS, SLOW_DISK, KILL_IN_CLOSE, SPARSE -> true;
      default -> false;
    };
  }
}
