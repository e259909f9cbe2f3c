package org.evbuf.client;

/**
 * A group in which a client finds no owner that it can reach.
 *
 * @param ms how long the client has been looking for one
 */
public record Outage(int group, long ms) {
  public static final int STOPPED_AFTER_MS = 3_000;

  /** Whether it has lasted too long for a failover. */
  public boolean stopped() {
    return ms >= STOPPED_AFTER_MS;
  }
}
