package org.evbuf.server.support;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/**
 * Shrinks a value to a 128th with NH, the first stage of UMAC and VMAC: it adds a key to the words
 * of each block, and sums the products of their pairs. If the key is secret and uniform, two values
 * of one length have the same result with a chance of 2^-62 at most. Any thread may use it.
 */
final class NhCompressor {
  static final int BLOCK_WORDS = 256;
  private static final int PAIR_BYTES = 2 * Long.BYTES;
  private static final int BLOCK_BYTES = BLOCK_WORDS * Long.BYTES;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final long[] key = new long[BLOCK_WORDS];

  /** Takes {@link #BLOCK_WORDS} words of the secret. */
  NhCompressor(LongBuffer secret) {
    secret.get(key);
  }

  /**
   * The last bytes, which fill no pair, stay as they are. Each block is copied to {@code scratch}
   * first, as a loop over an array is quicker than one over a buffer.
   */
  byte[] compress(ByteBuf values, int index, int length, byte[] scratch) {
    int restBytes = length % PAIR_BYTES;
    int pairedBytes = length - restBytes;
    int blocks = (pairedBytes + BLOCK_BYTES - 1) / BLOCK_BYTES;
    byte[] result = new byte[PAIR_BYTES * blocks + restBytes];
    for (int block = 0; block < blocks; block++) {
      int bytes = Math.min(pairedBytes - block * BLOCK_BYTES, BLOCK_BYTES);
      values.getBytes(index + block * BLOCK_BYTES, scratch, 0, bytes);
      setSums(scratch, key, bytes / PAIR_BYTES, result, PAIR_BYTES * block);
    }
    values.getBytes(index + pairedBytes, result, PAIR_BYTES * blocks, restBytes);
    return result;
  }

  /** The block's first half is paired with its second. */
  private static void setSums(byte[] block, long[] key, int pairs, byte[] result, int at) {
    long low = 0;
    long high = 0;
    for (int i = 0; i < pairs; i++) {
      long left = (long) WORD.get(block, Long.BYTES * i) + key[i];
      long right = (long) WORD.get(block, Long.BYTES * (pairs + i)) + key[pairs + i];
      low += left * right;
      high += Math.multiplyHigh(left, right);
    }
    WORD.set(result, at, Long.reverseBytes(low));
    WORD.set(result, at + Long.BYTES, Long.reverseBytes(high));
  }
}
