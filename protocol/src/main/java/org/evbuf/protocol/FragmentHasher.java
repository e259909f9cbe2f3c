package org.evbuf.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.netty.buffer.ByteBuf;

/**
 * The hash that guards a value from readout to worker, and tells a retry from a conflict. It is no
 * CRC, because fragments that end in their own CRC all share one. An instance serves one thread.
 */
public final class FragmentHasher {
  private static final Hasher64 XXH3 = Hashing.xxh3_64();

  private byte[] scratch = new byte[0];

  public static long hash(byte[] value, int offset, int length) {
    return XXH3.hashBytesToLong(value, offset, length);
  }

  public long hash(ByteBuf values, int index, int length) {
    if (scratch.length < length) {
      scratch = new byte[Math.max(length, 2 * scratch.length)];
    }
    values.getBytes(index, scratch, 0, length);
    return hash(scratch, 0, length);
  }
}
