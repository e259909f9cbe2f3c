package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.LevelException;
import org.evbuf.protocol.wire.Splicer;
import org.jspecify.annotations.Nullable;

/**
 * A link's frames from their encoding until the operating system has them. Large parts stay apart
 * from the fields around them, so that a read-only one needs no copy at all.
 */
final class Outbox {
  /** A smaller part costs less to copy than to track. */
  private static final int LARGE_PART_BYTES = 8 << 10;

  private static final int FIRST_FIELDS_BYTES = 512;

  /** Small enough to stay in the processor's cache, and a whole number of TLS records. */
  private static final int GATHER_BYTES = 240 << 10;

  /** Bytes that go out once the fields up to {@code offset} have. */
  private record Part(int offset, ByteBuf bytes) {}

  private final ByteBufAllocator allocator;
  private IntConsumer onHeld;
  private final Consumer<String> onFailure;
  private final Splicer splicer = this::splice;
  private final Deque<Part> parts = new ArrayDeque<>(0);
  private @Nullable ByteBuf fields;
  private int partBytes;
  private long flushedBytes;

  /** That of the unflushed frames, and the highest of their levels. */
  private @Nullable Codec<?> codec;

  private int level;

  /** Tells {@code onHeld} of each change in the memory that it holds. */
  Outbox(ByteBufAllocator allocator, IntConsumer onHeld, Consumer<String> onFailure) {
    this.allocator = allocator;
    this.onHeld = onHeld;
    this.onFailure = onFailure;
  }

  /** From now on tells this too, beginning with what it holds. It must not have been flushed. */
  void alsoTell(IntConsumer other) {
    onHeld = onHeld.andThen(other);
    other.accept(unflushedHeldBytes());
  }

  private int unflushedHeldBytes() {
    return partBytes + (fields == null ? 0 : fields.capacity());
  }

  /** Throws {@link LevelException} or {@link OversizeFrameException}, and then adds nothing. */
  <T> void add(Codec<T> codec, int level, T message) {
    this.codec = codec;
    this.level = fields == null ? level : Math.max(this.level, level);
    int heldBefore = unflushedHeldBytes();
    ByteBuf out = fields == null ? allocator.directBuffer(FIRST_FIELDS_BYTES) : fields;
    fields = out;
    int start = out.writerIndex();
    int partBytesBefore = partBytes;
    try {
      codec.at(level).write(out.writeInt(0), message, splicer);
    } catch (LevelException e) {
      dropFrom(out, start);
      onHeld.accept(partBytes + out.capacity() - heldBefore);
      throw e;
    }
    int frameBytes = out.writerIndex() - start - Integer.BYTES + partBytes - partBytesBefore;
    out.setInt(start, frameBytes);
    if (frameBytes > Limits.MAX_FRAME_BYTES) {
      dropFrom(out, start);
    }
    onHeld.accept(partBytes + out.capacity() - heldBefore);
    if (frameBytes > Limits.MAX_FRAME_BYTES) {
      throw new OversizeFrameException(frameBytes);
    }
    SentMeter.onFrame(message, Integer.BYTES + frameBytes, start == 0);
  }

  /**
   * Encodes anew what was queued before the link's level was known, if that has turned out lower.
   * Throws {@link LevelException}.
   */
  void lowerTo(int linkLevel) {
    if (fields == null || level <= linkLevel) {
      return;
    }
    ByteBuf frames = Unpooled.buffer(fields.readableBytes() + partBytes);
    for (Part part : parts) {
      frames.writeBytes(fields, part.offset - fields.readerIndex());
      frames.writeBytes(part.bytes, part.bytes.readerIndex(), part.bytes.readableBytes());
    }
    frames.writeBytes(fields);
    fields.readerIndex(0);
    discard();
    while (frames.isReadable()) {
      addAgain(Objects.requireNonNull(codec), linkLevel, frames.readSlice(frames.readInt()));
    }
  }

  private <T> void addAgain(Codec<T> codec, int level, ByteBuf frame) {
    add(codec, level, codec.decode(frame));
  }

  private void splice(ByteBuf out, ByteBuf part) {
    int bytes = part.readableBytes();
    if (bytes < LARGE_PART_BYTES) {
      Splicer.COPYING.splice(out, part);
      return;
    } else if (!part.isReadOnly()
        && bytes <= GATHER_BYTES
        && out.writerIndex() < LARGE_PART_BYTES) {
      // It must be copied anyway. Among its fields it takes one buffer, and no further TLS records.
      out.capacity(Math.max(out.capacity(), bytes + 2 * LARGE_PART_BYTES));
      Splicer.COPYING.splice(out, part);
      return;
    }
    ByteBuf own =
        part.isReadOnly()
            ? part.slice().retain()
            : PayloadBuffers.take(bytes).writeBytes(part, part.readerIndex(), bytes);
    parts.add(new Part(out.writerIndex(), own));
    partBytes += bytes;
  }

  private void dropFrom(ByteBuf out, int offset) {
    out.writerIndex(offset);
    while (!parts.isEmpty() && parts.getLast().offset > offset) {
      ByteBuf dropped = parts.removeLast().bytes;
      partBytes -= dropped.readableBytes();
      dropped.release();
    }
  }

  void flushTo(Channel channel) {
    ByteBuf rest = fields;
    if (rest == null) {
      return;
    }
    flushedBytes += rest.readableBytes() + partBytes;
    fields = null;
    partBytes = 0;
    try {
      while (!parts.isEmpty()) {
        int between = parts.element().offset - rest.readerIndex();
        write(channel, rest.readRetainedSlice(between), between, 0);
        writePart(channel, parts.remove().bytes);
      }
      write(channel, rest.retain(), rest.readableBytes(), rest.capacity());
      channel.flush();
    } finally {
      parts.forEach(unsent -> unsent.bytes.release());
      parts.clear();
      rest.release();
    }
  }

  /**
   * A scattered part is gathered a piece at a time. While the socket takes each at once, the next
   * gets the same memory. All of it is gathered now, so that a slow reader pins none of its source.
   */
  private void writePart(Channel channel, ByteBuf part) {
    if (part.nioBufferCount() == 1) {
      write(channel, part, part.readableBytes(), part.readableBytes());
      return;
    }
    try {
      while (part.isReadable()) {
        int bytes = Math.min(part.readableBytes(), GATHER_BYTES);
        write(channel, allocator.directBuffer(bytes, bytes).writeBytes(part, bytes), bytes, bytes);
        if (part.isReadable()) {
          channel.flush();
        }
      }
    } finally {
      part.release();
    }
  }

  private void write(Channel channel, ByteBuf buffer, int queuedBytes, int heldBytes) {
    channel
        .write(buffer)
        .addListener(
            written -> {
              if (!written.isSuccess()) {
                onFailure.accept(written.cause().toString());
              }
              flushedBytes -= queuedBytes;
              onHeld.accept(-heldBytes);
            });
  }

  long queuedBytes() {
    return flushedBytes + partBytes + (fields == null ? 0 : fields.readableBytes());
  }

  void discard() {
    ByteBuf rest = fields;
    if (rest != null) {
      int heldBytes = partBytes + rest.capacity();
      fields = null;
      dropFrom(rest, 0);
      rest.release();
      onHeld.accept(-heldBytes);
    }
  }
}
