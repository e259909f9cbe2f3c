package org.evbuf.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A copy that is made once, by the first thread that needs its result. That thread then has the
 * bytes in its cache, and the one that ordered it never touches them (journal/deferred-copies.md).
 */
public final class DeferredCopy {
  private final Lock lock = new ReentrantLock();
  private final ByteBuf source;
  private final ByteBuffer from;
  private final ByteBuffer to;
  private boolean made;

  /** Will fill {@code to}. It retains the source until then, whose bytes must not change. */
  public DeferredCopy(ByteBuf source, int index, ByteBuffer to) {
    from = source.nioBuffer(index, to.remaining());
    this.source = source.retain();
    this.to = to;
  }

  /** Returns once all are made. Threads that want the same ones share the work. */
  public static void finish(List<DeferredCopy> copies) {
    for (DeferredCopy copy : copies) {
      if (copy.lock.tryLock()) {
        copy.makeAndUnlock();
      }
    }
    for (DeferredCopy copy : copies) {
      copy.lock.lock();
      copy.makeAndUnlock();
    }
  }

  private void makeAndUnlock() {
    try {
      if (!made) {
        to.put(from);
        made = true;
        source.release();
      }
    } finally {
      lock.unlock();
    }
  }
}
