package org.evbuf.server.events;

import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.Leveled;
import org.evbuf.protocol.wire.Release;

/**
 * An entry of a group's log: a command, the level whose rules apply it, and the {@link LogClock log
 * time} at which its owner proposed it.
 *
 * <pre>
 * level u8 | time in ms i64 | command
 * </pre>
 *
 * Formats 3 to 13 had 0 for the level. Formats 1 and 2 stored a bare command, whose first byte is
 * its tag and so positive.
 */
public record Stamped(int level, long timeMs, Command command) implements Leveled {
  public static final Codec<Stamped> CODEC = Codec.ofUnit(Stamped.class);

  /** An entry that leaves its group's level as it is. */
  static Stamped of(long timeMs, Command command) {
    return new Stamped(Release.FIRST_LEVEL, timeMs, command);
  }

  public static boolean isStamped(byte[] entry) {
    return entry[0] <= 0;
  }

  /** The command of an entry of any format. */
  public static Command commandOf(byte[] encoded) {
    return isStamped(encoded) ? CODEC.decode(encoded).command() : Command.CODEC.decode(encoded);
  }
}
