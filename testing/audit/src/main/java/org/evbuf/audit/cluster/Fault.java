package org.evbuf.audit.cluster;

import java.util.EnumSet;
import java.util.List;
import java.util.OptionalInt;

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
  /**
   * A subdetector falls silent until half-built events fill the buffer, and then completes them. In
   * a second run it stays silent, and {@code --full-after} must make room.
   */
  CLOG,
  /** An operator drains a node, and takes it back. */
  DRAIN,
  /** One node is cut from its peers, and half the time from the clients too. */
  ISOLATE,
  /** Two nodes are cut from each other only. */
  CUT_PAIR,
  /** One node can't hear its peers, or they can't hear it. */
  CUT_ONE_WAY,
  /** A node's links lag until it hands over. It or its successor may then die, pause or drain. */
  LAG_NODE,
  /** The clients' links lag, so that they hold small batches back. A node may then die or pause. */
  LAG_CLIENTS,
  /** One disk or all are slow, which stretches checkpoints; then half the time those nodes die. */
  SLOW_DISK,
  /** A node's links that carry fragments die in silence, as behind a firewall. New ones work. */
  DEAD_DATA_LINKS,
  /** Large packets don't reach a node, or don't leave it. */
  LARGE_PACKETS_LOST,
  /** A node of a full buffer hears nobody, but is still heard. */
  DEAF_WHEN_FULL,
  /** A node's disk stops answering. */
  HUNG_DISK,
  /** One node or all die while a run closes on thousands of half-built events. */
  KILL_IN_CLOSE,
  /** Events with far-apart numbers finish, all nodes die, and the events are put again. */
  SPARSE,
  /** A client floods the cluster with puts while it holds claims for three leases. */
  FLOOD_AND_HOLD,
  /** Events are deleted so fast that new ones must wait for their retry window to end. */
  CHURN,
  /** The same with the default retry window, which may shrink instead. */
  CHURN_DEFAULT_WINDOW,
  /** Every filter releases some events, every time. */
  ALWAYS_RELEASE,
  /** A node of a full buffer is lost for good, and another once the copies are back. */
  DESTROY_WHEN_FULL,
  /** A minority is lost for good at the top of a burst. */
  DESTROY_IN_BURST,
  /** The same twice over, with no farm. */
  DESTROY_IN_BACKLOG,
  /** A disk is rolled back, and the only others that hold what it forgot start late. */
  LATE_WITNESS,
  /** The end of a log is overwritten, and the only others that hold it start late. */
  DAMAGED_TAIL,
  /** A disk is rolled back, and the only others that hold what it forgot are behind cut links. */
  ROLL_BACK_BEHIND_CUT,
  /** Nodes die, freeze, are cut off and return, in a quick and random order. */
  FAILOVERS,
  /** The same, while a minority of the disks is rolled back or emptied. */
  DISKS_IN_FAILOVERS,
  /** A node reboots beside a dead minority, which an operator then declares lost. */
  DECLARE_LOST,
  /** An operator takes a zone out, and stops its node for longer than a repair would wait. */
  ZONE_OUT,
  /** An operator discards a closed run under its workers, while nodes die. */
  DISCARD,
  /** Some groups lose their majority, which must raise the busy signal. */
  STOP_GROUPS,
  /** No fault: the nodes' files are searched for the copies of new fragments. */
  COUNT_COPIES;

  /** The others take long, and a slow or hung disk needs strace. */
  public static final List<Fault> BASIC = List.copyOf(EnumSet.range(KILL_ONE, LAG_CLIENTS));

  /** A client's default deadline: puts that wait any longer are lost. */
  private static final int CLEAN_STALL_MS = 5_000;

  /** A node that still sends heartbeats is found out only by work that it leaves undone. */
  private static final int HALF_DEAD_STALL_MS = 15_000;

  /** How long puts may go unanswered, if this is a fault that a majority rides out. */
  OptionalInt maxStallMs() {
    return switch (this) {
      case KILL_ONE, PAUSE, WIPE, DRAIN, ISOLATE, CUT_PAIR, CUT_ONE_WAY, LAG_NODE, LAG_CLIENTS ->
          OptionalInt.of(CLEAN_STALL_MS);
      case DEAD_DATA_LINKS, LARGE_PACKETS_LOST, DEAF_WHEN_FULL, HUNG_DISK ->
          OptionalInt.of(HALF_DEAD_STALL_MS);
      default -> OptionalInt.empty();
    };
  }

  boolean restartsNodes() {
    return switch (this) {
      case KILL_ONE, KILL_ALL, KILL_MAJORITY, WIPE, ROLL_BACK, FLIP_BITS -> true;
      case LAG_NODE, LAG_CLIENTS, SLOW_DISK, KILL_IN_CLOSE, SPARSE -> true;
      case DESTROY_WHEN_FULL, DESTROY_IN_BURST, DESTROY_IN_BACKLOG -> true;
      case LATE_WITNESS, DAMAGED_TAIL, ROLL_BACK_BEHIND_CUT, FAILOVERS, DISKS_IN_FAILOVERS -> true;
      case DECLARE_LOST, ZONE_OUT, DISCARD, STOP_GROUPS -> true;
      default -> false;
    };
  }

  /**
   * Whether it begins by emptying or filling the buffer, so that filling it first would be in vain.
   */
  boolean setsItsBacklog() {
    return switch (this) {
      case DESTROY_WHEN_FULL, DESTROY_IN_BURST, DESTROY_IN_BACKLOG -> true;
      case ALWAYS_RELEASE, LATE_WITNESS, DAMAGED_TAIL, ROLL_BACK_BEHIND_CUT -> true;
      case ZONE_OUT, STOP_GROUPS, COUNT_COPIES, DEAF_WHEN_FULL -> true;
      default -> false;
    };
  }
}
