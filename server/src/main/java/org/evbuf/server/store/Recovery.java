package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a disk at start-up, writing nothing. The caller loads the {@link #manifest} and what it
 * names, retaining whatever it points to, then calls {@link #replay} and {@link #open}.
 */
public final class Recovery {
  /** A checkpoint is thousands of small chunks, and a disk reads many in the time of one. */
  private static final int READS_AT_ONCE = 16;

  private final Disk disk;
  private final StoreSizes sizes;
  private final Segments segments;
  private final Superblock.Found found;
  private Superblock.@Nullable Tail end;
  private Segment.Memory scratch;

  public Recovery(Disk disk, StoreSizes sizes) {
    this.disk = disk;
    this.sizes = sizes;
    segments = new Segments(disk, sizes);
    found = Superblock.find(disk);
    scratch = Segment.Memory.of(disk, Disk.BLOCK_BYTES);
    Superblock root = found.newest();
    if (root != null
        && (root.slots() != segments.count() || root.segmentBytes() != sizes.segmentBytes())) {
      throw new UnusableDiskException("the data file no longer has the size that it was made with");
    }
  }

  /** The newest superblock, or null if the disk is blank. */
  public @Nullable Superblock root() {
    return found.newest();
  }

  public Segments segments() {
    return segments;
  }

  public ByteBuf manifest() {
    ByteBuf manifest = Unpooled.buffer();
    read(
        Objects.requireNonNull(root()).manifest(),
        (extent, bytes) -> {
          manifest.writeBytes(bytes);
          segments.recovered(segments.get(Segments.slotOf(extent.position())));
        });
    return manifest;
  }

  /** Passes on each extent in turn with its checked bytes, which last only for the call. */
  public void read(List<Extent> extents, BiConsumer<Extent, ByteBuf> each) {
    for (int first = 0; first < extents.size(); first += READS_AT_ONCE) {
      List<Extent> batch = extents.subList(first, Math.min(first + READS_AT_ONCE, extents.size()));
      List<ByteBuf> contents = readAll(batch);
      for (int i = 0; i < batch.size(); i++) {
        Extent extent = batch.get(i);
        if (Checksums.of(contents.get(i), 0, extent.length()) != extent.crc()) {
          throw new DamagedDiskException(
              "the checkpoint is damaged in slot " + Segments.slotOf(extent.position()));
        }
        each.accept(extent, contents.get(i));
      }
    }
  }

  /** The bytes as they are, valid until the next read. */
  public ByteBuf read(long position, int length) {
    return readAll(List.of(new Extent(position, length, 0))).get(0);
  }

  private List<ByteBuf> readAll(List<Extent> extents) {
    int totalBytes = extents.stream().mapToInt(Recovery::spanOf).sum();
    if (scratch.buffer().capacity() < totalBytes) {
      scratch = Segment.Memory.of(disk, 2 * Integer.highestOneBit(totalBytes));
    }
    List<Disk.Read> reads = new ArrayList<>();
    List<ByteBuf> contents = new ArrayList<>();
    int at = 0;
    for (Extent extent : extents) {
      int offset = Segments.offsetOf(extent.position());
      int skip = offset % Disk.BLOCK_BYTES;
      long fileOffset = segments.fileOffset(Segments.slotOf(extent.position()), offset - skip);
      reads.add(new Disk.Read(fileOffset, scratch.buffer().slice(at, spanOf(extent))));
      contents.add(scratch.bytes().slice(at + skip, extent.length()));
      at += spanOf(extent);
    }
    disk.readAllNow(reads);
    return contents;
  }

  /** The size of the whole blocks that hold it. */
  private static int spanOf(Extent extent) {
    return BatchHeader.padded(
        Segments.offsetOf(extent.position()) % Disk.BLOCK_BYTES + extent.length());
  }

  /** Passes on each record written since the checkpoint, with its position. */
  public void replay(ObjLongConsumer<Frame> each) {
    segments.closeLive();
    end = new LogReader(disk, segments, Objects.requireNonNull(root())).replay(each);
  }

  /**
   * Opens the store for writing. Without a {@link #replay} it starts empty. Nothing may be appended
   * to its log before its first checkpoint is durable, since only that says where the new log
   * starts.
   */
  public Store open(long salt, LongSupplier clockMs) {
    segments.start(sizes.ringSegments());
    return new Store(disk, sizes, segments, found, start(), salt, clockMs);
  }

  private Store.Start start() {
    if (end == null) {
      return new Store.Start(
          new Superblock.Tail(0, 0, 0, 0, 0), segments.reserve(), segments.reserve());
    }
    // A checkpoint writes its manifest last, so it points to nothing after that.
    List<Extent> manifest = Objects.requireNonNull(root()).manifest();
    Extent last = manifest.get(manifest.size() - 1);
    return new Store.Start(
        end,
        segments.resume(end.slot(), end.offset()),
        segments.resume(
            Segments.slotOf(last.position()), Segments.offsetOf(last.position()) + last.length()));
  }
}
