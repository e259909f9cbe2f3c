package org.evbuf.protocol;

/**
 * Whether the trigger should pause. It holds for the whole cluster.
 *
 * @param fillPermille the fill level of the fullest live node; new events are refused at 1,000
 */
public record BusySignal(Cause cause, int fillPermille) {
  /** Why the cluster is busy. If both causes hold, it is {@code FULL}. */
  public enum Cause {
    NONE,
    /** Some node is about to run out of space. */
    FULL,
    /** Some node saves puts more slowly than they come. */
    OVERLOADED
  }

  public boolean busy() {
    return cause != Cause.NONE;
  }
}
