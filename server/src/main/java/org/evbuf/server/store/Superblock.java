package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import org.evbuf.protocol.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * The root of the file, in each of its first two blocks. A checkpoint writes one, syncs, then
 * writes the other, so either may be torn or rot.
 *
 * <pre>
 * "evbuflog" | format version u32 | length u32 | this record | CRC of all before
 * </pre>
 *
 * @param sequence the greater is the newer
 * @param salt chosen at each start and mixed into each batch's checksum, so that neither old
 *     contents nor a payload can pass for a batch
 * @param tail where replay starts
 * @param manifest the checkpoint
 */
public record Superblock(
    long sequence,
    long nodeId,
    long clusterId,
    int segmentBytes,
    int slots,
    long salt,
    Tail tail,
    List<Extent> manifest) {
  /** What is written. Formats 1 and 2 are still read. */
  public static final int FORMAT_VERSION = 3;

  static final int COPIES = 2;
  private static final long MAGIC = 0x6576_6275_666c_6f67L;
  private static final int HEADER_BYTES = 16;
  private static final Codec<Superblock> CODEC = Codec.of(Superblock.class);

  /**
   * The end of the log.
   *
   * @param lsn how many bytes the log has ever taken
   * @param mark how many promises (entries and votes) it has ever taken
   */
  public record Tail(int slot, int offset, int nextSlot, long lsn, long mark) {}

  /**
   * The newest intact copy, if the disk isn't blank, its format, and the copy to overwrite first.
   */
  record Found(@Nullable Superblock newest, int format, int staleCopy) {}

  void write(ByteBuf block) {
    block.setZero(0, Disk.BLOCK_BYTES).clear();
    CODEC.write(block.writeLong(MAGIC).writeInt(FORMAT_VERSION).writeInt(CODEC.size(this)), this);
    block.writeInt(Checksums.of(block, 0, block.writerIndex()));
  }

  static Found find(Disk disk) {
    ByteBuffer buffer = disk.allocate(COPIES * Disk.BLOCK_BYTES);
    disk.readNow(0, buffer);
    ByteBuf blocks = Unpooled.wrappedBuffer(buffer.clear());
    ByteBuf firstBlock = blocks.slice(0, Disk.BLOCK_BYTES);
    ByteBuf secondBlock = blocks.slice(Disk.BLOCK_BYTES, Disk.BLOCK_BYTES);
    Superblock first = read(firstBlock);
    Superblock second = read(secondBlock);
    if (first != null && (second == null || first.sequence > second.sequence)) {
      return new Found(first, formatOf(firstBlock), 1);
    }
    // A new disk's first copy may be torn, but then its second was never written.
    if (second == null && secondBlock.forEachByte(value -> value == 0) >= 0) {
      throw new UnusableDiskException(
          "both superblocks are damaged, or this is no evbuf data file;"
              + " empty the data folder to rejoin as a new node");
    }
    return new Found(second, second == null ? FORMAT_VERSION : formatOf(secondBlock), 0);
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
    return CODEC.decode(block.slice(HEADER_BYTES, length));
  }
}
