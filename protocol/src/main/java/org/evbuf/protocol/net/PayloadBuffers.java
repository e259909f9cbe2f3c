package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Direct buffers for payloads in passing, for any thread. Netty's pool frees a chunk as soon as it
 * is empty, so a buffer near a chunk's size would be zeroed and faulted in each time. Some of those
 * are kept here.
 */
public final class PayloadBuffers {
  private static final int MIN_KEPT_BYTES = 256 << 10;

  /** By default, a JVM has only as much direct memory as heap. */
  private static final long MAX_TOTAL_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** The one that was lent last is last, and the likeliest to be in the processor's cache. */
  private static final List<ByteBuf> kept = new ArrayList<>();

  private static long keptBytes;

  private PayloadBuffers() {}

  /** An empty buffer of just that capacity, which the caller releases. */
  public static ByteBuf take(int bytes) {
    ByteBuf large =
        bytes <= MIN_KEPT_BYTES ? null : retainKept(Integer.highestOneBit(bytes - 1) << 1);
    return large != null
        ? large.slice(0, bytes).clear()
        : Transport.ALLOCATOR.directBuffer(bytes, bytes);
  }

  private static synchronized @Nullable ByteBuf retainKept(int capacity) {
    int oldestFree = -1;
    for (int i = kept.size() - 1; i >= 0; i--) {
      if (kept.get(i).refCnt() == 1) {
        if (kept.get(i).capacity() == capacity) {
          return lend(kept.remove(i));
        }
        oldestFree = i;
      }
    }
    if (keptBytes + capacity > MAX_TOTAL_BYTES && oldestFree >= 0) {
      keptBytes -= kept.get(oldestFree).capacity();
      kept.remove(oldestFree).release();
    }
    if (keptBytes + capacity > MAX_TOTAL_BYTES) {
      return null;
    }
    ByteBuf fresh = Transport.ALLOCATOR.directBuffer(capacity, capacity);
    keptBytes += capacity;
    return lend(fresh);
  }

  private static ByteBuf lend(ByteBuf buffer) {
    kept.add(buffer);
    return buffer.retain();
  }
}
