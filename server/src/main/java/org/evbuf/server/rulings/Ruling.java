package org.evbuf.server.rulings;

/**
 * A judge's word on a range. One {@link #HOME} gives the range to its home. {@link #AWAY} from both
 * judges gives it to the stand-in.
 */
public enum Ruling {
  HOME,
  AWAY,
  /**
   * No ruling yet, and never told: the stand-in's promise of an {@link #AWAY}, which keeps every
   * later owner from ruling {@link #HOME}.
   */
  PLEDGE
}
