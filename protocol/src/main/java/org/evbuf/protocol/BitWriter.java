package org.evbuf.protocol;

import java.util.Arrays;

/**
 * Writes numbers in so many bits as their sizes need, the highest bit first. All are unsigned.
 *
 * <pre>
 * small    n zeros, then the number plus 1 in n + 1 bits (Elias gamma)
 * long     its count of bits as a small, then those after the first
 * change   twice the difference as a long, less 1 if it is negative (zigzag)
 * </pre>
 */
final class BitWriter {
  private byte[] bytes = new byte[16];
  private int length;

  /** The low bits of the last byte that are still free. */
  private int freeBits;

  BitWriter writeFlag(boolean flag) {
    return writeBits(flag ? 1 : 0, 1);
  }

  BitWriter writeSmall(int number) {
    long code = Integer.toUnsignedLong(number) + 1;
    return writeBits(0, widthOf(code) - 1).writeBits(code, widthOf(code));
  }

  BitWriter writeLong(long number) {
    return writeSmall(widthOf(number)).writeBits(number, widthOf(number) - 1);
  }

  BitWriter writeChange(long from, long to) {
    long difference = to - from;
    return writeLong((difference << 1) ^ (difference >> 63));
  }

  /** Writes the lowest bits. */
  BitWriter writeBits(long bits, int count) {
    for (int left = count; left > 0; ) {
      if (freeBits == 0) {
        bytes = length < bytes.length ? bytes : Arrays.copyOf(bytes, 2 * length);
        length++;
        freeBits = Byte.SIZE;
      }
      int taken = Math.min(left, freeBits);
      left -= taken;
      freeBits -= taken;
      bytes[length - 1] |= (byte) (((bits >>> left) & ((1 << taken) - 1)) << freeBits);
    }
    return this;
  }

  /** With zeros to the end of the last byte. */
  byte[] toBytes() {
    return Arrays.copyOf(bytes, length);
  }

  private static int widthOf(long number) {
    return Long.SIZE - Long.numberOfLeadingZeros(number);
  }
}
