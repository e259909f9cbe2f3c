package org.evbuf.server.events;

import org.evbuf.protocol.wire.Codec;

/**
 * An entry of a group's log: a command, and the {@link LogClock log time} at which its owner
 * proposed it.
 *
 * <pre>
 * 0 u8 | time in ms i64 | command
 * </pre>
 *
 * Formats 1 and 2 stored a bare command, whose first byte is its tag and never 0.
 */
public record Stamped(Marker marker, long timeMs, Command command) {
  public static final Codec<Stamped> CODEC = Codec.of(Stamped.class);

  /** The leading zero. */
  public enum Marker {
    STAMPED
  }

  static Stamped of(long timeMs, Command command) {
    return new Stamped(Marker.STAMPED, timeMs, command);
  }

  public static boolean isStamped(byte[] entry) {
    return entry[0] == 0;
  }

  /** The command of an entry of any format. */
  public static Command commandOf(byte[] encoded) {
    return isStamped(encoded) ? CODEC.decode(encoded).command() : Command.CODEC.decode(encoded);
  }
}
