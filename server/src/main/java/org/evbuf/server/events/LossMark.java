package org.evbuf.server.events;

/** What a group's log says of a lacking payload. It is kept in the complement of its position. */
public enum LossMark {
  NONE(0),
  /** See {@link Command.MarkOutOfReach}. */
  OUT_OF_REACH(1L << 62 | 1),
  /** See {@link Command.MarkLost}. */
  LOST(1);

  private final long bits;

  LossMark(long bits) {
    this.bits = bits;
  }

  static LossMark of(long position) {
    long found = position < 0 ? ~position & OUT_OF_REACH.bits : 0;
    if (found == 0) {
      return NONE;
    }
    return found == LOST.bits ? LOST : OUT_OF_REACH;
  }

  /** The position of a lacking payload, with this mark in place of any other. */
  long on(long position) {
    return (position | OUT_OF_REACH.bits) & ~bits;
  }
}
