package org.evbuf.audit.clients;

import java.util.SplittableRandom;
import org.evbuf.audit.history.Key;

/** A fragment to put. Its bytes follow from the seed, so it can be sent again much later. */
public record PlannedFragment(Key key, int length, long seed) {
  public byte[] bytes() {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  /** Other bytes for the same key, and as many, so that the length doesn't give them away. */
  PlannedFragment rival() {
    return new PlannedFragment(key, Math.max(8, length), seed + 1);
  }
}
