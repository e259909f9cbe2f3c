package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;

/**
 * Appends what only checkpoints point to: their own chunks, survivors copied forward, and payloads
 * fetched from peers. These outlive the log around them, so they get segments of their own, which
 * are never replayed.
 */
final class SideWriter {
  private final Segments segments;
  private final WriteQueue queue;
  private final int segmentBytes;
  private Segment segment;
  private ByteBuf bytes;
  private int queued;
  private int offset;

  SideWriter(Segments segments, WriteQueue queue, int segmentBytes, Segment first) {
    this.segments = segments;
    this.queue = queue;
    this.segmentBytes = segmentBytes;
    segment = first;
    queued = first.usedBytes;
    offset = queued;
    bytes = segments.attachMemory(segment).bytes();
  }

  /** Returns the position of the bytes, retained. */
  long append(ByteBuf source, int index, int length) {
    if (offset + length > segmentBytes) {
      flush();
      segment.state = Segment.State.CLOSED;
      segment = segments.reserve();
      bytes = segments.attachMemory(segment).bytes();
      queued = 0;
      offset = 0;
    }
    long position = Segments.position(segment.slot, offset);
    bytes.setBytes(offset, source, index, length);
    offset += length;
    segments.retain(position, length);
    return position;
  }

  /** What is left of the open segment. */
  int roomBytes() {
    return segmentBytes - offset;
  }

  /** Pads to a block, since a synced block is never written again. */
  void flush() {
    offset = BatchHeader.padded(offset);
    flushWholeBlocks();
  }

  void flushWholeBlocks() {
    int end = offset - offset % Disk.BLOCK_BYTES;
    queue.writeInBackground(segment, queued, end);
    queued = end;
    segment.usedBytes = end;
  }
}
