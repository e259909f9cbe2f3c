package org.evbuf.bench.record;

/**
 * What a read returned for consecutive events. Every range read is recorded, and a claim's read if
 * anything was wrong with it.
 *
 * @param underClaim it came with a claim or a token, so nothing that it asked for may be absent
 * @param seen a {@link Seen} ordinal for each subdetector of each event from {@code first} on
 */
public record Reading(int first, boolean underClaim, long beganUs, long endedUs, byte[] seen) {
  public enum Seen {
    NOT_ASKED,
    ABSENT,
    INTACT,
    /** The bytes of the conflicting put. */
    RIVAL,
    /** Bytes that nobody put. */
    CHANGED;

    private static final Seen[] ALL = values();

    public byte code() {
      return (byte) ordinal();
    }

    public static Seen of(byte code) {
      return ALL[code];
    }
  }
}
