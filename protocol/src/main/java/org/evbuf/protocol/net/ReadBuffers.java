package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.List;

/**
 * The memory that all links of a loop read into. Each read goes to the same place, which so stays
 * in the processor's cache, unless a frame there has been kept. It then goes after that.
 */
final class ReadBuffers {
  static final int SLAB_BYTES = 1 << 20;
  static final int MAX_SLABS = 12;

  /** Each loop's own. */
  static final class OfLoop extends FastThreadLocal<ReadBuffers> {
    @Override
    protected ReadBuffers initialValue() {
      return new ReadBuffers();
    }

    @Override
    protected void onRemoval(ReadBuffers buffers) {
      buffers.slabs.forEach(ByteBuf::release);
    }
  }

  private final List<ByteBuf> slabs = new ArrayList<>();
  private int slab;
  private int offset;
  private ByteBuf lent = Unpooled.EMPTY_BUFFER;

  /** Where the last read ends of which a frame was kept. */
  private int keptEnd;

  /** An empty buffer, which the caller releases before it asks for the next. */
  ByteBuf lend(int bytes) {
    if (slabs.isEmpty() || isFree(slab) || keptEnd + bytes > SLAB_BYTES) {
      slab = firstFree();
      keptEnd = 0;
    }
    offset = keptEnd;
    lent = slabs.get(slab).slice(offset, bytes).retain().clear();
    return lent;
  }

  private boolean isFree(int index) {
    return slabs.get(index).refCnt() == 1;
  }

  private int firstFree() {
    int index = 0;
    while (index < slabs.size() && !isFree(index)) {
      index++;
    }
    if (index == slabs.size()) {
      slabs.add(Transport.ALLOCATOR.directBuffer(SLAB_BYTES, SLAB_BYTES));
    }
    return index;
  }

  /**
   * Makes a frame of the last read last until it is released, on any thread. A tiny one can hold a
   * whole slab, so those in the last slab are copied.
   */
  ByteBuf keep(ByteBuf frame) {
    if (slab == MAX_SLABS - 1) {
      return frame.copy();
    }
    keptEnd = offset + lent.writerIndex();
    return frame.retain();
  }
}
