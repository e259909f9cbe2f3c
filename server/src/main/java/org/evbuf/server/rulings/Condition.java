package org.evbuf.server.rulings;

/** How well a group can take new events, the best first. No safety rests on it. */
public enum Condition {
  /** It may have a slow follower, which gets no payloads and so holds nothing up. */
  FIT,
  /** A member is down, or the group has lately been worse than fit. */
  DEGRADED,
  NEARLY_FULL,
  /** Every commit waits for a slow member. */
  SLOW,
  /** It refuses new events, has no majority, or doesn't answer. */
  STOPPED;

  boolean betterThan(Condition other) {
    return compareTo(other) < 0;
  }
}
