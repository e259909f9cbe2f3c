package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.evbuf.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a stream into frames: a 4-byte big-endian length, then that many bytes.
 *
 * <p>A frame that lies within one read is handed on in place. Any other gets a buffer of its own
 * size, which later reads can fill directly, so no byte is copied twice and an idle link holds
 * nothing. Netty's own decoder would copy each large frame several times as it grew.
 */
final class Inbox {
  /** The link that an inbox serves. */
  interface Reader {
    int maxFrameBytes();

    /** Takes a frame, valid during the call, and says whether to go on. */
    boolean onFrame(ByteBuf frame, boolean moreFollows);

    /** Asks for room for a whole frame. Until {@link #grow}, only what has arrived is held. */
    void onUnfinished(int frameBytes);

    void onFinished();

    /** A change in the memory that the inbox holds. */
    void onHeld(int bytes);
  }

  private final ByteBufAllocator allocator;
  private final Reader reader;
  private int lengthBytesSeen;
  private int frameBytes;
  private @Nullable ByteBuf unfinished;
  private @Nullable ByteBuf lent;

  Inbox(ByteBufAllocator allocator, Reader reader) {
    this.allocator = allocator;
    this.reader = reader;
  }

  /** Offers the rest of the unfinished frame for the next read to fill, if it is that large. */
  @Nullable ByteBuf lend(int minBytes, int maxBytes) {
    lent = null;
    if (unfinished != null && unfinished.writableBytes() >= minBytes) {
      int bytes = Math.min(unfinished.writableBytes(), maxBytes);
      lent = unfinished.retainedSlice(unfinished.writerIndex(), bytes).clear();
    }
    return lent;
  }

  /** Takes the next bytes of the stream. Throws {@link MalformedException}. */
  @SuppressWarnings("ReferenceEquality") // ByteBuf.equals would compare contents.
  void accept(ByteBuf bytes) {
    if (unfinished != null && bytes == lent) {
      lent = null;
      unfinished.writerIndex(unfinished.writerIndex() + bytes.readableBytes());
      deliverIfWhole(unfinished, false);
      return;
    }
    boolean goOn = true;
    while (goOn && bytes.isReadable()) {
      goOn = unfinished != null ? append(unfinished, bytes) : begin(bytes);
    }
  }

  private boolean begin(ByteBuf bytes) {
    for (; lengthBytesSeen < Integer.BYTES; lengthBytesSeen++) {
      if (!bytes.isReadable()) {
        return false;
      }
      frameBytes = frameBytes << 8 | bytes.readUnsignedByte();
    }
    lengthBytesSeen = 0;
    if (frameBytes < 0 || frameBytes > reader.maxFrameBytes()) {
      throw new MalformedException(
          "a frame of %s bytes exceeds %d"
              .formatted(Integer.toUnsignedString(frameBytes), reader.maxFrameBytes()));
    }
    if (bytes.readableBytes() >= frameBytes) {
      ByteBuf frame = bytes.readSlice(frameBytes);
      return reader.onFrame(frame, bytes.isReadable());
    }
    unfinished = allocator.directBuffer(0, frameBytes);
    reader.onUnfinished(frameBytes);
    return unfinished != null;
  }

  private boolean append(ByteBuf frame, ByteBuf bytes) {
    int capacity = frame.capacity();
    frame.writeBytes(bytes, Math.min(bytes.readableBytes(), frameBytes - frame.writerIndex()));
    reader.onHeld(frame.capacity() - capacity);
    return unfinished != null && deliverIfWhole(unfinished, bytes.isReadable());
  }

  private boolean deliverIfWhole(ByteBuf frame, boolean moreFollows) {
    if (frame.writerIndex() < frameBytes) {
      return true;
    }
    frame.retain();
    try {
      discard();
      return reader.onFrame(frame, moreFollows);
    } finally {
      frame.release();
    }
  }

  boolean hasUnfinished() {
    return unfinished != null;
  }

  /** Gives the unfinished frame its whole room. */
  void grow() {
    if (unfinished != null) {
      int addedBytes = frameBytes - unfinished.capacity();
      ByteBuf whole = PayloadBuffers.take(frameBytes).writeBytes(unfinished);
      unfinished.release();
      unfinished = whole;
      reader.onHeld(addedBytes);
    }
  }

  /** Lets go of the unfinished frame. */
  void discard() {
    ByteBuf frame = unfinished;
    if (frame != null) {
      unfinished = null;
      int capacity = frame.capacity();
      frame.release();
      reader.onHeld(-capacity);
      reader.onFinished();
    }
  }
}
