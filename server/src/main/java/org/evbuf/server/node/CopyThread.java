package org.evbuf.server.node;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Copies payloads into the log's memory while the deciding loop goes on with its turn. The loop
 * does whatever is left when it needs the bytes, so it waits for one copy at most. Only the loop
 * may call it.
 */
final class CopyThread {
  /** Copying this much takes ten times as long as waking the thread. */
  private static final int BATCH_BYTES = 256 << 10;

  /** A smaller copy costs less than to hand it over. */
  private static final int MIN_COPY_BYTES = 4 << 10;

  /** Whichever thread comes to it first makes it. */
  private static final class Copy {
    private final ByteBuf source;
    private final ByteBuffer from;
    private final ByteBuffer into;
    private boolean made;

    Copy(ByteBuf source, ByteBuffer from, ByteBuffer into) {
      this.source = source.retain();
      this.from = from;
      this.into = into;
    }

    synchronized void make() {
      if (!made) {
        into.put(from);
        made = true;
        source.release();
      }
    }
  }

  private final Executor thread;
  private final List<Copy> unfinished = new ArrayList<>();
  private int batchStart;
  private int batchBytes;

  CopyThread(Executor thread) {
    this.thread = thread;
  }

  /** See {@link org.evbuf.server.store.Disk#copySoon}. */
  void copySoon(ByteBuf from, int fromIndex, ByteBuf into, int intoIndex, int length) {
    if (length < MIN_COPY_BYTES) {
      into.setBytes(intoIndex, from, fromIndex, length);
      return;
    }
    unfinished.add(
        new Copy(from, from.nioBuffer(fromIndex, length), into.nioBuffer(intoIndex, length)));
    batchBytes += length;
    if (batchBytes >= BATCH_BYTES) {
      List<Copy> batch = List.copyOf(unfinished.subList(batchStart, unfinished.size()));
      thread.execute(() -> batch.forEach(Copy::make));
      batchStart = unfinished.size();
      batchBytes = 0;
    }
  }

  /** Works back from the newest, to meet the thread. */
  void finishCopies() {
    while (!unfinished.isEmpty()) {
      unfinished.remove(unfinished.size() - 1).make();
    }
    batchStart = 0;
    batchBytes = 0;
  }
}
