package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import org.evbuf.protocol.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The root of the file, in each of its first two blocks. They are written in turn, with a sync
 * between, so either may be torn or rot. Each also says how far the log had been synced when it was
 * written, which is what tells damage at the log's end from a torn write.
 *
 * <pre>
 * "evbuflog" | format version u32 | length u32 | this record | synced position | CRC of all before
 * </pre>
 *
 * @param revision the greater is the newer
 * @param salt chosen at each start and mixed into each batch's checksum, so that neither old
 *     contents nor a payload can pass for a batch
 * @param tail where replay starts
 * @param manifest the checkpoint
 */
public record Superblock(
    long revision,
    long nodeId,
    long clusterId,
    int segmentBytes,
    int slots,
    long salt,
    Tail tail,
    List<Extent> manifest) {
  /** What is written. Formats 1 to 3 are still read. */
  public static final int FORMAT_VERSION = 4;

  static final int COPIES = 2;
  private static final long MAGIC = 0x6576_6275_666c_6f67L;
  private static final int HEADER_BYTES = 16;
  private static final int FIRST_FORMAT_WITH_POSITION = 3;
  private static final Codec<Superblock> CODEC = Codec.of(Superblock.class);
  private static final Codec<LogPosition> POSITION = Codec.of(LogPosition.class);

  /**
   * The end of the log.
   *
   * @param lsn how many bytes the log has ever taken
   * @param sequence how many promises (entries and votes) it has ever taken
   */
  public record Tail(int slot, int offset, int nextSlot, long lsn, long sequence) {}

  /**
   * What a disk's two copies say.
   *
   * @param newest the newest intact copy, or null if the disk is blank
   * @param synced how far it says that the log was synced
   * @param staleCopy the copy to overwrite first
   * @param staleIntact whether a start could do with that copy alone
   */
  record Found(
      @Nullable Superblock newest,
      int format,
      LogPosition synced,
      int staleCopy,
      boolean staleIntact) {
    Found withSynced(LogPosition position) {
      return new Found(newest, format, position, staleCopy, staleIntact);
    }
  }

  Superblock withRevision(long next) {
    return new Superblock(next, nodeId, clusterId, segmentBytes, slots, salt, tail, manifest);
  }

  void write(ByteBuf block, int format, LogPosition synced) {
    block.setZero(0, Disk.BLOCK_BYTES).clear();
    CODEC.write(block.writeLong(MAGIC).writeInt(format).writeInt(0), this);
    if (format >= FIRST_FORMAT_WITH_POSITION) {
      POSITION.write(block, synced);
    }
    block.setInt(12, block.writerIndex() - HEADER_BYTES);
    block.writeInt(Checksums.of(block, 0, block.writerIndex()));
  }

  static Disk.Write writeOf(int copy, Segment.Memory block) {
    return new Disk.Write((long) copy * Disk.BLOCK_BYTES, block.buffer().duplicate());
  }

  static Found find(Disk disk) {
    ByteBuffer buffer = disk.allocate(COPIES * Disk.BLOCK_BYTES);
    disk.readNow(0, buffer);
    ByteBuf blocks = Unpooled.wrappedBuffer(buffer.clear());
    ByteBuf firstBlock = blocks.slice(0, Disk.BLOCK_BYTES);
    ByteBuf secondBlock = blocks.slice(Disk.BLOCK_BYTES, Disk.BLOCK_BYTES);
    Superblock first = read(firstBlock);
    Superblock second = read(secondBlock);
    // A new disk's first copy may be torn, but then its second was never written.
    boolean isNew = secondBlock.forEachByte(value -> value == 0) < 0;
    if (first != null && (second == null || first.revision > second.revision)) {
      return found(first, firstBlock, 1, second != null || isNew);
    } else if (second != null) {
      return found(second, secondBlock, 0, first != null);
    } else if (isNew) {
      return new Found(null, FORMAT_VERSION, LogPosition.START, 0, false);
    }
    throw new UnusableDiskException(
        "both superblocks are damaged, or this is no evbuf data file;"
            + " empty the data folder to rejoin as a new node");
  }

  private static Found found(Superblock root, ByteBuf block, int staleCopy, boolean staleIntact) {
    LogPosition synced =
        formatOf(block) < FIRST_FORMAT_WITH_POSITION
            ? new LogPosition(root.tail.lsn, root.tail.sequence)
            : POSITION.read(block.duplicate().readerIndex(HEADER_BYTES + CODEC.size(root)));
    return new Found(root, formatOf(block), synced, staleCopy, staleIntact);
  }

  private static int formatOf(ByteBuf block) {
    return block.getInt(8);
  }

  private static @Nullable Superblock read(ByteBuf block) {
    int length = block.getInt(12);
    if (block.getLong(0) != MAGIC
        || length < 0
        || length > Disk.BLOCK_BYTES - HEADER_BYTES - 4
        || block.getInt(HEADER_BYTES + length) != Checksums.of(block, 0, HEADER_BYTES + length)) {
      return null;
    }
    if (formatOf(block) < 1 || formatOf(block) > FORMAT_VERSION) {
      throw new UnusableDiskException(
          "the data has format "
              + formatOf(block)
              + ", and this version reads 1 to "
              + FORMAT_VERSION);
    }
    return CODEC.read(block.slice(HEADER_BYTES, length));
  }
}
