package org.evbuf.protocol;

import java.util.Arrays;
import org.evbuf.protocol.wire.MalformedException;

/** Reads what a {@link BitWriter} wrote. Throws {@link MalformedException} at anything else. */
final class BitReader {
  private final byte[] bytes;
  private final int start;
  private int next;

  /** The low bits of the byte before {@link #next} that are still unread. */
  private int unreadBits;

  BitReader(byte[] bytes, int start) {
    this.bytes = bytes;
    this.start = start;
    next = start;
  }

  boolean readFlag() {
    return readBits(1) == 1;
  }

  int readSmall() {
    int zeros = 0;
    while (!readFlag()) {
      check(++zeros <= Integer.SIZE, "a number is too long");
    }
    return (int) (((1L << zeros) | readBits(zeros)) - 1);
  }

  /** Reads a small that is at most this. */
  int readUpTo(int most) {
    int number = readSmall();
    check(number >= 0 && number <= most, "a number is out of range");
    return number;
  }

  /** Reads a count of bytes that follow, so that a false one allocates nothing. */
  int readLength() {
    return readUpTo(bytes.length - next);
  }

  long readLong() {
    int width = readUpTo(Long.SIZE);
    return width == 0 ? 0 : (1L << (width - 1)) | readBits(width - 1);
  }

  long readChange(long from) {
    long code = readLong();
    return from + ((code >>> 1) ^ -(code & 1));
  }

  long readBits(int count) {
    long bits = 0;
    for (int left = count; left > 0; ) {
      if (unreadBits == 0) {
        check(next++ < bytes.length, "it ends too soon");
        unreadBits = Byte.SIZE;
      }
      int taken = Math.min(left, unreadBits);
      left -= taken;
      unreadBits -= taken;
      bits = (bits << taken) | ((bytes[next - 1] >> unreadBits) & ((1 << taken) - 1));
    }
    return bits;
  }

  /** A copy of the bytes that it has read, in whole or in part. */
  byte[] readSoFar() {
    return Arrays.copyOfRange(bytes, start, next);
  }

  static void check(boolean holds, String otherwise) {
    if (!holds) {
      throw new MalformedException("malformed packed list: " + otherwise);
    }
  }
}
