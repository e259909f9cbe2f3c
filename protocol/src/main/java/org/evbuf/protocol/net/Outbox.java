package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.wire.Codec;

/** A link's frames from their encoding until the operating system has them. */
final class Outbox {
  /** Most flushes carry one small frame. A second buffer shows a burst, and is made larger. */
  private static final int FIRST_BUFFER_BYTES = 512;

  private static final int LATER_BUFFER_BYTES = 32 << 10;

  private final ByteBufAllocator allocator;
  private final IntConsumer onHeld;
  private final Consumer<String> onFailure;
  private final ArrayDeque<ByteBuf> unflushed = new ArrayDeque<>(2);
  private long queuedBytes;

  /** Tells {@code onHeld} of each change in the memory that it holds. */
  Outbox(ByteBufAllocator allocator, IntConsumer onHeld, Consumer<String> onFailure) {
    this.allocator = allocator;
    this.onHeld = onHeld;
    this.onFailure = onFailure;
  }

  <T> void add(Codec<T> codec, T message) {
    int frameBytes = codec.size(message);
    if (frameBytes > Limits.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "a frame of " + frameBytes + " bytes exceeds " + Limits.MAX_FRAME_BYTES);
    }
    int bytes = Integer.BYTES + frameBytes;
    int addedBytes = 0;
    ByteBuf buffer = unflushed.peekLast();
    if (buffer == null || buffer.writableBytes() < bytes) {
      addedBytes = Math.max(bytes, buffer == null ? FIRST_BUFFER_BYTES : LATER_BUFFER_BYTES);
      buffer = allocator.directBuffer(addedBytes, addedBytes);
      unflushed.add(buffer);
    }
    codec.write(buffer.writeInt(frameBytes), message);
    queuedBytes += bytes;
    onHeld.accept(addedBytes);
  }

  void flushTo(Channel channel) {
    if (unflushed.isEmpty()) {
      return;
    }
    for (ByteBuf buffer = unflushed.poll(); buffer != null; buffer = unflushed.poll()) {
      int bytes = buffer.readableBytes();
      int capacity = buffer.capacity();
      channel
          .write(buffer)
          .addListener(
              written -> {
                if (!written.isSuccess()) {
                  onFailure.accept(written.cause().toString());
                }
                forget(bytes, capacity);
              });
    }
    channel.flush();
  }

  long queuedBytes() {
    return queuedBytes;
  }

  void discard() {
    for (ByteBuf buffer = unflushed.poll(); buffer != null; buffer = unflushed.poll()) {
      forget(buffer.readableBytes(), buffer.capacity());
      buffer.release();
    }
  }

  private void forget(int bytes, int capacity) {
    queuedBytes -= bytes;
    onHeld.accept(-capacity);
  }
}
