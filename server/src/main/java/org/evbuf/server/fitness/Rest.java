package org.evbuf.server.fitness;

/**
 * The time in which a node takes no group back. What has slowed a machine tends to return, and each
 * onset holds puts up. But others bear its groups meanwhile, so it rests only in proportion to its
 * trouble. See journal/full-size.md.
 */
public final class Rest {
  private static final int MAX_MS = 75_000;

  private long untilMs = Long.MIN_VALUE;

  public void extend(long nowMs, int troubleMs) {
    untilMs = nowMs + MAX_MS;
  }

  public boolean lasts(long nowMs) {
    return nowMs < untilMs;
  }
}
