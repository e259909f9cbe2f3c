package org.evbuf.simulator.load;

import java.nio.ByteBuffer;

/** Values whose second word XXH3 is blind to, as it multiplies it by the first less its secret. */
public final class ForgedValues {
  private static final long XXH3_SECRET = 0xb8fe6c3923a44bbeL;

  private ForgedValues() {}

  /** All versions have one XXH3. */
  static byte[] of(long seed, int version) {
    return ByteBuffer.allocate(32).putLong(XXH3_SECRET).putLong(version).putLong(seed).array();
  }

  /** Where damage is hardest to see, in any value of a word or more. */
  public static int weakestByteOf(byte[] value) {
    return ByteBuffer.wrap(value).getLong() == XXH3_SECRET ? Long.BYTES : 0;
  }
}
