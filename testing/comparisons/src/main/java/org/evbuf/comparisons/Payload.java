package org.evbuf.comparisons;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * A fragment is a slice of a random pool chosen by (event, readout), so every byte can be checked.
 */
final class Payload {
  static final int READOUTS = 40;
  static final int BYTES = 2048;
  static final int EVENT_BYTES = READOUTS * BYTES;

  private static final int SPAN = 1 << 24;
  private static final byte[] POOL = new byte[SPAN + BYTES];

  static {
    new SplittableRandom(1).nextBytes(POOL);
  }

  private Payload() {}

  static void fill(int event, int readout, byte[] fragment) {
    System.arraycopy(POOL, offset(event, readout), fragment, 0, BYTES);
  }

  static void check(int event, int readout, ByteBuffer fragment) {
    if (!ByteBuffer.wrap(POOL, offset(event, readout), BYTES).equals(fragment)) {
      throw new IllegalStateException("wrong bytes in event " + event + " readout " + readout);
    }
  }

  private static int offset(int event, int readout) {
    return (int) ((((long) event * READOUTS + readout) * 0x9E3779B97F4A7C15L) >>> 40);
  }
}
