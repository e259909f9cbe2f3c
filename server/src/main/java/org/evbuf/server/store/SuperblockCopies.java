package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The superblock's three copies, in the file's first two blocks and its last, as a start finds
 * them. One rule protects them: <b>never overwrite the only record of anything.</b>
 *
 * <p>A running node follows it by sparing the one that it synced last. A start can't tell whether
 * the newest copy is durable. If it is, it may be the only record of an acknowledged round. If a
 * failed sync has left it in the page cache alone, the copy before it is that record. So a start
 * touches neither until it has synced the newest into the third.
 */
final class SuperblockCopies {
  static final int COUNT = 3;

  /** Where the segments begin. */
  static final long LEADING_BYTES = 2L * Disk.BLOCK_BYTES;

  /**
   * One block of the file.
   *
   * @param content null unless it is intact
   */
  private record Copy(long fileOffset, Superblock.@Nullable Content content, boolean zeros) {
    long revision() {
      return content == null ? Long.MIN_VALUE : content.root().revision();
    }

    /**
     * It was meant for another node's file, or else it is the first of a new identity, which
     * promises nothing before it has written all three.
     */
    boolean isForeignBeside(Copy one, Copy other) {
      return content != null && one.isOfSameNodeAs(other) && !isOfSameNodeAs(one);
    }

    private boolean isOfSameNodeAs(Copy other) {
      return content != null
          && other.content != null
          && content.root().nodeId() == other.content.root().nodeId();
    }

    boolean repeats(Copy other) {
      return content != null
          && other.content != null
          && content.withRevision(0).equals(other.content.withRevision(0));
    }
  }

  private final Copy oldest;
  private final Copy previous;
  private final Copy newest;

  /** No write has got past the first block, so nothing was ever acknowledged. */
  private final boolean unused;

  /** The segments end at {@code segmentsEnd}. Throws {@link UnusableDiskException}. */
  SuperblockCopies(Disk disk, long segmentsEnd) {
    long last = Math.max(segmentsEnd, disk.sizeBytes() - Disk.BLOCK_BYTES);
    Copy[] copies = {read(disk, 0), read(disk, Disk.BLOCK_BYTES), read(disk, last)};
    for (int i = 0; i < COUNT; i++) {
      if (copies[i].isForeignBeside(copies[(i + 1) % COUNT], copies[(i + 2) % COUNT])) {
        copies[i] = new Copy(copies[i].fileOffset, null, false);
      }
    }
    Superblock.Content first = copies[0].content;
    unused = copies[1].zeros && copies[2].zeros && (first == null || first.hasThirdCopy());
    Arrays.sort(copies, Comparator.comparingLong(Copy::revision));
    oldest = copies[0];
    previous = copies[1];
    newest = copies[2];
    if (newest.content == null && !unused) {
      throw new UnusableDiskException(
          "all superblocks are damaged, or this is no evbuf data file;"
              + " empty the data folder to rejoin as a new node");
    }
  }

  private static Copy read(Disk disk, long fileOffset) {
    // A file from before format 4 may end with its last segment, until a node has opened it.
    if (fileOffset >= disk.sizeBytes()) {
      return new Copy(fileOffset, null, true);
    }
    ByteBuffer buffer = disk.allocate(Disk.BLOCK_BYTES);
    disk.readNow(fileOffset, buffer);
    ByteBuf block = Unpooled.wrappedBuffer(buffer.clear());
    return new Copy(
        fileOffset, Superblock.Content.read(block), block.forEachByte(value -> value == 0) < 0);
  }

  /** What the newest intact copy says, or null if the disk is blank. */
  Superblock.@Nullable Content newest() {
    return newest.content;
  }

  /**
   * Whether nothing beyond the newest copy's position can have been acknowledged. Otherwise a copy
   * that recorded more may have been lost. Format 3 has only two, and a node that upgrades it
   * acknowledges nothing while either is left.
   */
  boolean recordAllPromises() {
    return newest.content != null
        && newest.content.hasPosition()
        && (newest.content.hasThirdCopy() ? oldest : previous).content != null;
  }

  /**
   * Where to write, in turn. The first is a copy that records nothing of its own: a damaged one,
   * else the newest if it only repeats the one before, else the oldest. Without the second case, a
   * row of starts whose syncs all fail would wear through all three.
   */
  long[] rotation() {
    if (unused) {
      return fileOffsets(oldest, previous, newest).sorted().toArray();
    }
    boolean newestIsSpare = oldest.content != null && newest.repeats(previous);
    return (newestIsSpare
            ? fileOffsets(newest, oldest, previous)
            : fileOffsets(oldest, previous, newest))
        .toArray();
  }

  private static LongStream fileOffsets(Copy... copies) {
    return Arrays.stream(copies).mapToLong(Copy::fileOffset);
  }
}
