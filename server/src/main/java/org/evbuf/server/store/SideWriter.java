package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/**
 * Appends what only checkpoints point to. That outlives the log around it, so it gets segments of
 * its own, which are never replayed. One writer takes the checkpoints themselves. Another takes
 * copies: survivors that are copied forward, and payloads fetched from peers.
 */
final class SideWriter {
  private final Segments segments;
  private final WriteQueue queue;
  private final int segmentBytes;
  private final boolean writesIndex;

  /** Null until there is something to write. */
  private @Nullable Segment segment;

  private ByteBuf bytes = Unpooled.EMPTY_BUFFER;
  private int queued;
  private int offset;
  private long writtenBytes;

  SideWriter(Segments segments, WriteQueue queue, int segmentBytes, boolean writesIndex) {
    this.segments = segments;
    this.queue = queue;
    this.segmentBytes = segmentBytes;
    this.writesIndex = writesIndex;
  }

  /** Goes on in an open segment, after the bytes that it has. */
  void use(Segment open) {
    segment = open;
    queued = open.usedBytes;
    offset = queued;
    bytes = segments.attachMemory(open).bytes();
  }

  /** Returns the position of the bytes, retained. */
  long append(ByteBuf source, int index, int length) {
    Segment open = segment == null || length > roomBytes() ? openNext() : segment;
    long position = Segments.position(open.slot, offset);
    bytes.setBytes(offset, source, index, length);
    offset += length;
    writtenBytes += length;
    segments.retain(position, length);
    return position;
  }

  private Segment openNext() {
    close();
    Segment next = segments.reserve();
    next.holdsIndex = writesIndex;
    use(next);
    return next;
  }

  /** Lets the next checkpoint free the open segment, if nothing in it is live. */
  void closeIfDead() {
    if (segment != null && segment.liveBytes == 0) {
      close();
    }
  }

  private void close() {
    if (segment != null) {
      flush();
      segments.close(segment);
      segment = null;
      offset = 0;
    }
  }

  /** What is left of the open segment. */
  int roomBytes() {
    return segment == null ? 0 : segmentBytes - offset;
  }

  /** What is no longer needed in the open segment. */
  int garbageBytes() {
    return segment == null ? 0 : Math.max(0, offset - segment.liveBytes);
  }

  long writtenBytes() {
    return writtenBytes;
  }

  /** Pads to a block, since a synced block is never written again. */
  void flush() {
    int end = BatchHeader.padded(offset);
    bytes.setZero(offset, end - offset);
    offset = end;
    flushWholeBlocks();
  }

  void flushWholeBlocks() {
    if (segment != null) {
      int end = offset - offset % Disk.BLOCK_BYTES;
      queue.writeInBackground(segment, queued, end);
      queued = end;
      segment.usedBytes = end;
    }
  }
}
