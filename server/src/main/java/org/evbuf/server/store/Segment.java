package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One slot of the file, and what it holds at present. */
final class Segment {
  enum State {
    FREE,
    /** Being appended to, or set aside for that. */
    OPEN,
    CLOSED
  }

  /** A buffer, as the disk and as the core use it. */
  record Memory(ByteBuffer buffer, ByteBuf bytes) {
    static Memory of(Disk disk, int size) {
      ByteBuffer buffer = disk.allocate(size);
      return new Memory(buffer, Unpooled.wrappedBuffer(buffer));
    }

    /** Whether a link has retained a view of it, and has yet to send that. */
    boolean retainedByLink() {
      return bytes.refCnt() > 1;
    }
  }

  final int slot;
  State state = State.FREE;

  /** Changes each time the slot is reused. */
  long generation;

  int usedBytes;

  /** The disk has everything before this offset. Its writes end in the order of their offsets. */
  int writtenBytes;

  /** Bytes that the index, an unapplied entry or a checkpoint points to. */
  int liveBytes;

  /** Those of them that can't be read, and so can't be copied forward. */
  int pinnedBytes;

  /** What copying the live bytes may leave unused at the ends of other segments. */
  long wasteBytes;

  /** What it is likely to leave there. */
  long endBytes;

  /** Whether this node appended payloads as their owner, which workers will come to it for. */
  boolean hasOwnValues;

  /** Whether it holds nothing but checkpoints, so that one of everything would free it. */
  boolean holdsIndex;

  int readers;
  int pendingWrites;
  @Nullable Memory memory;

  /** The memory has nothing before this offset, where appending went on after a restart. */
  int memoryFrom;

  /** How many segments had been given memory when this one was. */
  long memorySerial;

  // Of the pieces that recovery has found in it: where the last ends, and the size of the largest.
  private int foundEnd;
  private int largestFoundBytes = 1;

  Segment(int slot) {
    this.slot = slot;
  }

  void onFound(int offset, int length) {
    foundEnd = Math.max(foundEnd, offset + length);
    largestFoundBytes = Math.max(largestFoundBytes, length);
  }

  /**
   * Nothing records where a segment's unused end begins. So the last piece that was found is taken
   * to be followed by as many deleted ones as fit, of the largest size.
   */
  void estimateUsedBytes(int segmentBytes) {
    usedBytes = segmentBytes - (segmentBytes - foundEnd) % largestFoundBytes;
  }

  /** Whether all of it is written and sent, so that its memory may go. */
  boolean canSpareMemory() {
    return state != State.OPEN && pendingWrites == 0 && memory != null && !memory.retainedByLink();
  }

  /** Whether the disk has everything before this offset, as it will stay. */
  boolean writtenThrough(int offset) {
    return pendingWrites == 0 && (state == State.CLOSED || offset <= usedBytes);
  }

  /** How many of the disk's blocks in this range have yet to be written in this generation. */
  int unwrittenBlocks(int from, int to) {
    return Math.max(0, to - Math.max(from, writtenBytes)) / Disk.BLOCK_BYTES;
  }

  /** The memory, if it has the bytes at this offset. */
  @Nullable Memory memoryAt(int offset) {
    return offset >= memoryFrom ? memory : null;
  }
}
