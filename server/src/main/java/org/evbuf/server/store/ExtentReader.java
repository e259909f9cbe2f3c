package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Reads a disk at start-up, for one thread. What it returns is valid until its next read. */
final class ExtentReader implements AutoCloseable {
  private final Disk disk;
  private final Segments segments;
  private final Deque<Segment.Memory> borrowed = new ArrayDeque<>();
  private final Map<Extent, ByteBuf> kept = new HashMap<>();
  private int borrowedEnd;
  private Segment.Memory scratch;

  ExtentReader(Disk disk, Segments segments) {
    this.disk = disk;
    this.segments = segments;
    scratch = Segment.Memory.of(disk, Disk.BLOCK_BYTES);
  }

  /** Throws {@link DamagedDiskException}. */
  ByteBuf readChecked(Extent extent) {
    return checked(read(extent.position(), extent.length()), extent);
  }

  /**
   * Likewise, for what will be asked for again. It stays in the log's ring, which a start has yet
   * to use, as long as that has room.
   */
  ByteBuf readAndKeep(Extent extent) {
    ByteBuf bytes = kept.get(extent);
    if (bytes == null) {
      int spanBytes = spanOf(extent.position(), extent.length());
      if (!borrowRoom(spanBytes)) {
        return readChecked(extent);
      }
      bytes =
          checked(
              read(extent.position(), extent.length(), borrowed.getLast(), borrowedEnd), extent);
      borrowedEnd += spanBytes;
      kept.put(extent, bytes);
    }
    return bytes.slice();
  }

  private boolean borrowRoom(int bytes) {
    if (borrowed.isEmpty() || borrowedEnd + bytes > borrowed.getLast().buffer().capacity()) {
      Segment.Memory more = segments.borrowMemory();
      if (more == null) {
        return false;
      }
      borrowed.add(more);
      borrowedEnd = 0;
    }
    return true;
  }

  @Override
  public void close() {
    borrowed.forEach(segments::returnMemory);
  }

  private static ByteBuf checked(ByteBuf bytes, Extent extent) {
    if (Checksums.of(bytes, 0, extent.length()) != extent.crc()) {
      throw new DamagedDiskException(
          "the checkpoint is damaged in slot " + Segments.slotOf(extent.position()));
    }
    return bytes;
  }

  ByteBuf read(long position, int length) {
    int spanBytes = spanOf(position, length);
    if (scratch.buffer().capacity() < spanBytes) {
      scratch = Segment.Memory.of(disk, 2 * Integer.highestOneBit(spanBytes));
    }
    return read(position, length, scratch, 0);
  }

  private ByteBuf read(long position, int length, Segment.Memory into, int at) {
    int skip = Segments.offsetOf(position) % Disk.BLOCK_BYTES;
    disk.readNow(
        segments.fileOffset(position) - skip, into.buffer().slice(at, spanOf(position, length)));
    return into.bytes().slice(at + skip, length);
  }

  /** Of the whole blocks that these bytes lie in. */
  private static int spanOf(long position, int length) {
    return BatchHeader.padded(Segments.offsetOf(position) % Disk.BLOCK_BYTES + length);
  }
}
