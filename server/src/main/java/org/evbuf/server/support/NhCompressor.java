package org.evbuf.server.support;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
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

  private final long[] key = new long[BLOCK_WORDS];

  /** Takes {@link #BLOCK_WORDS} words of the secret. */
  NhCompressor(LongBuffer secret) {
    secret.get(key);
  }

  /**
   * The last bytes, which fill no pair, stay as they are. Each block is copied to {@code block}
   * first, as a loop over an array is quicker than one over a buffer.
   */
  byte[] compress(ByteBuf values, int index, int length, long[] block) {
    int restBytes = length % PAIR_BYTES;
    LongBuffer words =
        values.nioBuffer(index, length - restBytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    int blocks = (words.remaining() + BLOCK_WORDS - 1) / BLOCK_WORDS;
    ByteBuffer result = ByteBuffer.allocate(PAIR_BYTES * blocks + restBytes);
    while (words.hasRemaining()) {
      int count = Math.min(words.remaining(), BLOCK_WORDS);
      words.get(block, 0, count);
      addSums(block, key, count / 2, result);
    }
    values.getBytes(index + length - restBytes, result.array(), result.position(), restBytes);
    return result.array();
  }

  /** The block's first half is paired with its second. */
  private static void addSums(long[] block, long[] key, int pairs, ByteBuffer result) {
    long low = 0;
    long high = 0;
    for (int i = 0; i < pairs; i++) {
      long left = block[i] + key[i];
      long right = block[pairs + i] + key[pairs + i];
      low += left * right;
      high += Math.multiplyHigh(left, right);
    }
    result.putLong(low).putLong(high);
  }
}
