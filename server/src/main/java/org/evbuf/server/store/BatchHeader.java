package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import org.evbuf.protocol.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * Starts each batch of records. A batch starts on a block and is padded to one.
 *
 * @param lsn the log's length before this batch
 * @param durableLsn how much of the log was synced when this batch was sealed
 * @param sequence the disk's sequence once this batch is durable
 * @param nextSlot where the log goes on after this segment
 * @param length of the header and records, without padding
 * @param chain a digest of the records' checksums, which ties them to this batch
 */
record BatchHeader(long lsn, long durableLsn, long sequence, int nextSlot, int length, long chain) {
  /** The fields, then their CRC plus the salt in 8 bytes. */
  static final int BYTES = 48;

  private static final int FIELD_BYTES = 40;
  private static final Codec<BatchHeader> CODEC = Codec.of(BatchHeader.class);

  static long chain(long chain, int recordCrc) {
    return (chain + recordCrc) * 0x9e3779b97f4a7c15L;
  }

  static int padded(int bytes) {
    return (bytes + Disk.BLOCK_BYTES - 1) & -Disk.BLOCK_BYTES;
  }

  void write(ByteBuf segment, int offset, long salt) {
    CODEC.write(segment.slice(offset, FIELD_BYTES).clear(), this);
    segment.setLong(offset + FIELD_BYTES, Checksums.of(segment, offset, FIELD_BYTES) + salt);
  }

  static @Nullable BatchHeader read(ByteBuf segment, int offset, long salt) {
    if (offset + BYTES > segment.capacity()
        || segment.getLong(offset + FIELD_BYTES)
            != Checksums.of(segment, offset, FIELD_BYTES) + salt) {
      return null;
    }
    return CODEC.decode(segment.slice(offset, FIELD_BYTES));
  }
}
