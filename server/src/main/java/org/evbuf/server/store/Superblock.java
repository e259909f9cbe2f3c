package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.stream.Stream;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.FormerComponents;
import org.evbuf.protocol.wire.Release;
import org.jspecify.annotations.Nullable;

/**
 * The root of the file, which is kept in several {@link SuperblockCopies}. Each also says how far
 * the log had been synced when it was written, which is what tells damage at the log's end from a
 * torn write.
 *
 * <pre>
 * "evbuflog" | format version u32 | length u32 | this record | synced position
 *     | flags u8 | erased identities | CRC of all before
 * </pre>
 *
 * @param revision the greater is the newer
 * @param salt chosen at each start and mixed into each batch's checksum, so that neither old
 *     contents nor a payload can pass for a batch
 * @param tail where replay starts
 * @param manifest the checkpoint
 * @param spare a second copy of each piece of the manifest, or none before format 12
 */
public record Superblock(
    long revision,
    long nodeId,
    long clusterId,
    int segmentBytes,
    int slots,
    long salt,
    Tail tail,
    List<Extent> manifest,
    List<Extent> spare) {
  /**
   * What is written, until the file is {@linkplain Store#markForLevel marked} for a higher level.
   * From 14 on, a format is the highest level that the file may hold. All earlier ones are read.
   */
  public static final int FORMAT_VERSION = Release.OWN.lowestLevel();

  private static final long MAGIC = 0x6576_6275_666c_6f67L;
  private static final int HEADER_BYTES = 16;
  private static final int DIVERGED = 1;
  private static final int SHUT_OUT = 2;
  private static final int FIRST_FORMAT_WITH_POSITION = 3;
  private static final int FIRST_FORMAT_WITH_THIRD_COPY = 4;
  private static final Codec<Superblock> CODEC = Codec.of(Superblock.class);
  private static final Codec<LogPosition> POSITION = Codec.of(LogPosition.class);

  @FormerComponents(before = 12)
  public Superblock(
      long revision,
      long nodeId,
      long clusterId,
      int segmentBytes,
      int slots,
      long salt,
      Tail tail,
      List<Extent> manifest) {
    this(revision, nodeId, clusterId, segmentBytes, slots, salt, tail, manifest, List.of());
  }

  /**
   * The end of the log.
   *
   * @param lsn how many bytes the log has ever taken
   * @param sequence how many promises (entries and votes) it has ever taken
   */
  public record Tail(int slot, int offset, int nextSlot, long lsn, long sequence) {}

  /**
   * What one copy holds.
   *
   * @param synced how far the log was synced
   * @param diverged see {@link Store#setDiverged}
   * @param shutOut see {@link Store#recordShutOut}
   * @param erased the identities that this file had before, the latest first
   */
  record Content(
      Superblock root,
      int format,
      LogPosition synced,
      boolean diverged,
      boolean shutOut,
      List<Long> erased) {
    boolean hasPosition() {
      return format >= FIRST_FORMAT_WITH_POSITION;
    }

    boolean hasThirdCopy() {
      return format >= FIRST_FORMAT_WITH_THIRD_COPY;
    }

    Content withRevision(long revision) {
      return new Content(root.withRevision(revision), format, synced, diverged, shutOut, erased);
    }

    Content withSynced(LogPosition position) {
      return new Content(root, format, position, diverged, shutOut, erased);
    }

    void write(ByteBuf block) {
      block.setZero(0, Disk.BLOCK_BYTES).clear();
      CODEC.write(block.writeLong(MAGIC).writeInt(format).writeInt(0), root);
      if (hasPosition()) {
        POSITION.write(block, synced);
      }
      if (diverged || shutOut || !erased.isEmpty()) {
        block.writeByte((diverged ? DIVERGED : 0) | (shutOut ? SHUT_OUT : 0));
        erased.forEach(block::writeLong);
      }
      block.setInt(12, block.writerIndex() - HEADER_BYTES);
      block.writeInt(Checksums.of(block, 0, block.writerIndex()));
    }

    /** Null unless the block is intact. */
    static @Nullable Content read(ByteBuf block) {
      int length = block.getInt(12);
      if (block.getLong(0) != MAGIC
          || length < 0
          || length > Disk.BLOCK_BYTES - HEADER_BYTES - 4
          || block.getInt(HEADER_BYTES + length) != Checksums.of(block, 0, HEADER_BYTES + length)) {
        return null;
      }
      int format = block.getInt(8);
      if (format < 1 || format > Release.OWN.highestLevel()) {
        throw new UnusableDiskException(
            "the data has format %d, and release %s reads 1 to %d"
                .formatted(format, Release.OWN.name(), Release.OWN.highestLevel()));
      }
      ByteBuf fields = block.slice(HEADER_BYTES, length);
      Superblock root = CODEC.read(fields);
      LogPosition synced =
          format < FIRST_FORMAT_WITH_POSITION
              ? new LogPosition(root.tail.lsn, root.tail.sequence)
              : POSITION.read(fields);
      int flags = fields.isReadable() ? fields.readByte() : 0;
      List<Long> erased =
          Stream.generate(fields::readLong).limit(fields.readableBytes() / Long.BYTES).toList();
      return new Content(
          root, format, synced, (flags & DIVERGED) != 0, (flags & SHUT_OUT) != 0, erased);
    }
  }

  Superblock withRevision(long next) {
    return new Superblock(
        next, nodeId, clusterId, segmentBytes, slots, salt, tail, manifest, spare);
  }
}
