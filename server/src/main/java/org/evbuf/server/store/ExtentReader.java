package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;

/** Reads a disk at start-up, for one thread. What it returns is valid until its next read. */
final class ExtentReader {
  private final Disk disk;
  private final Segments segments;
  private Segment.Memory scratch;

  ExtentReader(Disk disk, Segments segments) {
    this.disk = disk;
    this.segments = segments;
    scratch = Segment.Memory.of(disk, Disk.BLOCK_BYTES);
  }

  /** Throws {@link DamagedDiskException}. */
  ByteBuf readChecked(Extent extent) {
    ByteBuf bytes = read(extent.position(), extent.length());
    if (Checksums.of(bytes, 0, extent.length()) != extent.crc()) {
      throw new DamagedDiskException(
          "the checkpoint is damaged in slot " + Segments.slotOf(extent.position()));
    }
    return bytes;
  }

  ByteBuf read(long position, int length) {
    int offset = Segments.offsetOf(position);
    int skip = offset % Disk.BLOCK_BYTES;
    int spanBytes = BatchHeader.padded(skip + length);
    if (scratch.buffer().capacity() < spanBytes) {
      scratch = Segment.Memory.of(disk, 2 * Integer.highestOneBit(spanBytes));
    }
    disk.readNow(
        segments.fileOffset(Segments.slotOf(position), offset - skip),
        scratch.buffer().slice(0, spanBytes));
    return scratch.bytes().slice(skip, length);
  }
}
