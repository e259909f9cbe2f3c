package org.evbuf.server.events;

/** What a group's log says of a lacking payload. It is kept in the complement of its position. */
public enum LossMark {
  NONE(0),
  /** See {@link Command.MarkUnheard}. */
  UNHEARD(1L << 62),
  /** See {@link Command.MarkOutOfReach}. */
  OUT_OF_REACH(1L << 62 | 1),
  /** See {@link Command.MarkLost}. */
  LOST(1);

  private final long bits;

  LossMark(long bits) {
    this.bits = bits;
  }

  /** The command that gives these payloads this mark. */
  public Command commandFor(Payloads.Wanted payloads) {
    return switch (this) {
      case UNHEARD -> new Command.MarkUnheard(payloads);
      case OUT_OF_REACH -> new Command.MarkOutOfReach(payloads);
      case LOST -> new Command.MarkLost(payloads);
      case NONE -> throw new IllegalArgumentException("no command takes a mark away");
    };
  }

  static LossMark of(long position) {
    long found = position < 0 ? ~position & OUT_OF_REACH.bits : 0;
    if (found == 0) {
      return NONE;
    } else if (found == UNHEARD.bits) {
      return UNHEARD;
    }
    return found == LOST.bits ? LOST : OUT_OF_REACH;
  }

  /** The position of a lacking payload, with this mark in place of any other. */
  long on(long position) {
    return (position | OUT_OF_REACH.bits) & ~bits;
  }
}
