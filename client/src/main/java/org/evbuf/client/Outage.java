package org.evbuf.client;

/**
 * A group in which a client finds no owner that it can reach.
 *
 * @param ms how long the client has been looking for one
 * @param otherGroup if not 0, the put's range has yet to be given to the group or to this one, and
 *     {@code ms} is how long neither has taken one for lack of owners or judges
 */
public record Outage(int group, long ms, int otherGroup) {
  public static final int STOPPED_AFTER_MS = 3_000;

  public Outage(int group, long ms) {
    this(group, ms, 0);
  }

  /** Whether it has lasted too long for a failover. */
  public boolean stopped() {
    return ms >= STOPPED_AFTER_MS;
  }
}
