package org.evbuf.server.support;

/**
 * The unit in which a node counts its timeouts.
 *
 * <p>Ticks fall on multiples of the time of day, and are numbered by it. So nodes whose clocks
 * agree send their routine messages together, and each wakes once for all its neighbours'. A
 * wake-up costs several times the message (journal/decisions/cost-of-an-event.md). Clocks that
 * disagree cost only that.
 */
public final class Ticks {
  public static final int TICK_MS = 25;
  public static final int PER_SECOND = 1000 / TICK_MS;

  /** Heartbeats go on every third tick, and other routine messages in the same packets. */
  public static final int PER_HEARTBEAT = 3;

  private Ticks() {}
}
