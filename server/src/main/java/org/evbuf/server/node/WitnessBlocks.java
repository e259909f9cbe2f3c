package org.evbuf.server.node;

import static org.evbuf.server.store.Disk.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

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
  private final Map<Long, ByteBuffer> superblocks = new HashMap<>();
  private final Map<Long, ByteBuffer> sample = new LinkedHashMap<>();

  WitnessBlocks(DataFile file) {
    this.file = file;
  }

  void onWrite(long position, ByteBuffer bytes) {
    ByteBuffer first = bytes.slice(bytes.position(), BLOCK_BYTES);
    if (position <= BLOCK_BYTES || position == file.sizeBytes() - BLOCK_BYTES) {
      remember(superblocks, position, first);
      return;
    }
    sample.keySet().removeIf(each -> each >= position && each < position + bytes.remaining());
    if (sample.size() < SAMPLE_BLOCKS && isFarFromSample(position) && !first.equals(ZEROS)) {
      remember(sample, position, first);
    }
  }

  /** It reads two blocks of an intact file. */
  boolean showOverwrite() {
    return haveChanged(superblocks) || haveChanged(sample);
  }

  /** Beyond a quorum they spread over the file, so that no segment's reuse takes them all. */
  private boolean isFarFromSample(long position) {
    long spreadBytes = sample.size() < QUORUM ? 0 : file.sizeBytes() / SAMPLE_BLOCKS;
    long leastBytes = Math.max(SPACING_BYTES, spreadBytes);
    return sample.keySet().stream().allMatch(each -> Math.abs(each - position) >= leastBytes);
  }

  private static void remember(Map<Long, ByteBuffer> blocks, long position, ByteBuffer block) {
    blocks
        .computeIfAbsent(position, absent -> ByteBuffer.allocate(BLOCK_BYTES))
        .put(0, block, 0, BLOCK_BYTES);
  }

  private boolean haveChanged(Map<Long, ByteBuffer> blocks) {
    return blocks.size() >= QUORUM
        && blocks.entrySet().stream()
            .limit(QUORUM)
            .allMatch(each -> hasChanged(each.getKey(), each.getValue()));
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
