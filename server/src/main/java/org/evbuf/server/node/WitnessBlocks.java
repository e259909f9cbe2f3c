package org.evbuf.server.node;

import static org.evbuf.server.store.Disk.BLOCK_BYTES;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Remembers some blocks of a data file as they were written, to tell whether another program has
 * written over it. The superblocks differ from those of any backup, but a busy node soon writes
 * them anew. So there is also a sample of the segments' blocks, of which the oldest count.
 */
final class WitnessBlocks {
  /** Fewer changed blocks than this are damage, which the store mends. */
  private static final int QUORUM = 3;

  /** So that one damaged spot can't reach a quorum. */
  static final int SPACING_BYTES = 256 << 10;

  /** The younger ones stand in when the node reuses a segment. */
  private static final int SAMPLE_BLOCKS = 32;

  private static final ByteBuffer ZEROS = ByteBuffer.allocate(BLOCK_BYTES);

  private final DataFile file;
  private final ByteBuffer readBack = ChannelFile.allocate(BLOCK_BYTES);

  // By position.
  private final Long2ObjectMap<ByteBuffer> superblocks = new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<ByteBuffer> sample = new Long2ObjectLinkedOpenHashMap<>();

  WitnessBlocks(DataFile file) {
    this.file = file;
  }

  void onWrite(long position, ByteBuffer bytes) {
    ByteBuffer first = bytes.slice(bytes.position(), BLOCK_BYTES);
    if (position <= BLOCK_BYTES || position == file.sizeBytes() - BLOCK_BYTES) {
      remember(superblocks, position, first);
      return;
    }
    long nearestBytes = Long.MAX_VALUE;
    for (LongIterator positions = sample.keySet().iterator(); positions.hasNext(); ) {
      long aheadBytes = positions.nextLong() - position;
      if (aheadBytes >= 0 && aheadBytes < bytes.remaining()) {
        positions.remove();
      } else {
        nearestBytes = Math.min(nearestBytes, Math.abs(aheadBytes));
      }
    }
    if (sample.size() < SAMPLE_BLOCKS && nearestBytes >= spacingBytes() && !first.equals(ZEROS)) {
      remember(sample, position, first);
    }
  }

  /** It reads two blocks of an intact file. */
  boolean showOverwrite() {
    return haveChanged(superblocks) || haveChanged(sample);
  }

  /** Beyond a quorum they spread over the file, so that no segment's reuse takes them all. */
  private long spacingBytes() {
    long spreadBytes = sample.size() < QUORUM ? 0 : file.sizeBytes() / SAMPLE_BLOCKS;
    return Math.max(SPACING_BYTES, spreadBytes);
  }

  private static void remember(Long2ObjectMap<ByteBuffer> blocks, long position, ByteBuffer block) {
    blocks
        .computeIfAbsent(position, absent -> ByteBuffer.allocate(BLOCK_BYTES))
        .put(0, block, 0, BLOCK_BYTES);
  }

  private boolean haveChanged(Long2ObjectMap<ByteBuffer> blocks) {
    return blocks.size() >= QUORUM
        && blocks.long2ObjectEntrySet().stream()
            .limit(QUORUM)
            .allMatch(each -> hasChanged(each.getLongKey(), each.getValue()));
  }

  private boolean hasChanged(long position, ByteBuffer written) {
    try {
      file.read(position, readBack.clear());
      return !readBack.clear().equals(written);
    } catch (IOException unreadable) {
      return false;
    }
  }
}
