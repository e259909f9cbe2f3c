package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.List;

/**
 * The memory that all links of a loop read into. Each read goes to the same place, which so stays
 * in the processor's cache, unless a frame there is still retained. It then goes after that.
 */
final class ReadBuffers {
  private static final int SLAB_BYTES = 1 << 20;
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

  /** An empty buffer, which the caller releases before it asks for the next. */
  ByteBuf lend(int bytes) {
    offset += lent.writerIndex();
    if (slabs.isEmpty() || isFree(slab) || offset + bytes > SLAB_BYTES) {
      slab = firstFree();
      offset = 0;
    }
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
    return slab >= MAX_SLABS - 1 ? frame.copy() : frame.retain();
  }
}
