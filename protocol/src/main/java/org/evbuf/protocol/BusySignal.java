package org.evbuf.protocol;

/**
 * Whether the trigger should pause. It holds for the whole cluster, or for one run.
 *
 * @param fillPermille the fill level of the fullest live node, or of the run's share, if that is
 *     higher. New events are refused at 1,000
 */
public record BusySignal(Cause cause, int fillPermille) {
  /** The fill level at which the signal rises, at the latest. */
  public static final int RISE_PERMILLE = 900;

  /** It stays up until the fill is below this. */
  public static final int FALL_PERMILLE = 850;

  /**
   * Why the cluster is busy. Of several causes it is {@code FULL} first, and then {@code STOPPED}.
   */
  public enum Cause {
    NONE,
    /** Some node is about to run out of space. */
    FULL,
    /** Some node saves puts more slowly than they come. */
    OVERLOADED,
    /**
     * More of an open run's groups than its settings allow have had no owner for three seconds, or
     * a salvage has left one of its slots without judges.
     */
    STOPPED,
    /** The run is about to use up its share of some node. Only a run's signal has this cause. */
    SHARE
  }

  /** A run's signal, given that this is the cluster's. The cluster's cause comes first. */
  public BusySignal with(ShareSignal share) {
    return new BusySignal(
        share.busy() && !busy() ? Cause.SHARE : cause,
        Math.max(fillPermille, share.fillPermille()));
  }

  public boolean busy() {
    return cause != Cause.NONE;
  }
}
