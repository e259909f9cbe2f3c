package org.evbuf.protocol;

/**
 * What guards a value from readout to worker against damage, though not against forgery: the high
 * half of its XXH3, and then its CRC32C. The CRC sees every flipped bit, which XXH3 doesn't in some
 * values. XXH3 tells apart the fragments that end in their own CRC, which all share one. See
 * journal/decisions/checksums.md.
 *
 * @param hasCrc if not, the bits are the whole XXH3, as they are for all values below {@link
 *     #CRC_LEVEL}
 */
public record Checksum(long bits, boolean hasCrc) {
  public static final int CRC_LEVEL = 15;

  private static final long HIGH_HALF = -1L << Integer.SIZE;

  public static Checksum of(long hash, int crc) {
    return new Checksum((hash & HIGH_HALF) | Integer.toUnsignedLong(crc), true);
  }

  public static Checksum ofHash(long hash) {
    return new Checksum(hash, false);
  }

  /** Whether the two can be of one value. */
  public boolean agreesWith(Checksum other) {
    return hasCrc == other.hasCrc ? bits == other.bits : commonBits() == other.commonBits();
  }

  /** The part that is the same in a value's two forms. */
  public long commonBits() {
    return bits & HIGH_HALF;
  }
}
