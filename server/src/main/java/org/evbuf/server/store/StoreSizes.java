package org.evbuf.server.store;

import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Limits;

/**
 * The store's dimensions. Only {@code segmentBytes} is part of the format.
 *
 * @param segmentBytes the unit of reuse; a record never spans two
 * @param ringSegments how many of the newest segments stay in memory
 * @param readBlockBytes the unit in which older data is read and cached
 * @param checkpointBytes how much log a restart replays at most, roughly
 * @param chunkBytes the size of a checkpoint's pieces
 */
public record StoreSizes(
    int segmentBytes,
    int ringSegments,
    int readBlockBytes,
    int cacheBlocks,
    long checkpointBytes,
    int chunkBytes) {
  public static final long MIN_CAPACITY_BYTES = 128 << 20;
  private static final int READ_BLOCK_BYTES = 8 << 10;

  public static StoreSizes forCapacity(long capacityBytes) {
    // One or three of the largest records fit, with their tables.
    return withSegments(
        capacityBytes, (capacityBytes < 4L << 30 ? 1 : 3) * (Limits.MAX_BATCH_BYTES + (256 << 10)));
  }

  /** A file that has grown keeps the segments that it was made with. */
  public static StoreSizes of(Disk disk) {
    FileShape shape = FileShape.of(disk);
    if (shape.missingBytes(disk.sizeBytes()) > 0) {
      throw new UnusableDiskException(
          "the data file has lost its end. Copy it again, or save its events with `evbuf dump` and empty the folder");
    }
    return withSegments(disk.sizeBytes(), shape.segmentBytes());
  }

  private static StoreSizes withSegments(long capacityBytes, int segmentBytes) {
    long ringBytes = Math.min(capacityBytes / 4, 256 << 20);
    return new StoreSizes(
        segmentBytes,
        (int) (ringBytes / segmentBytes),
        READ_BLOCK_BYTES,
        (int) (ringBytes / 4 / READ_BLOCK_BYTES),
        Math.min(capacityBytes / 6, 256 << 20),
        256 << 10);
  }

  /** Of the ring and the cache. */
  public long memoryBytes() {
    return (long) ringSegments * segmentBytes + (long) cacheBlocks * readBlockBytes;
  }

  /** With a ring of at least so many bytes. */
  public StoreSizes withRing(long bytes) {
    int segments = (int) Math.max(ringSegments, bytes / segmentBytes);
    return new StoreSizes(
        segmentBytes, segments, readBlockBytes, cacheBlocks, checkpointBytes, chunkBytes);
  }

  /**
   * The size of the data file for a capacity. It is whole blocks, and one more in the rare case
   * that the segments would leave none for the last superblock.
   */
  public static long fileBytes(long capacityBytes) {
    return fileBytes(capacityBytes, forCapacity(capacityBytes).segmentBytes);
  }

  /** Likewise, for a file that has such segments already. */
  public static long fileBytes(long capacityBytes, int segmentBytes) {
    long bytes = capacityBytes - capacityBytes % Disk.BLOCK_BYTES;
    long leftBytes = (bytes - SuperblockCopies.LEADING_BYTES) % segmentBytes;
    return leftBytes == 0 ? bytes + Disk.BLOCK_BYTES : bytes;
  }

  /**
   * The room for results that every replica sets aside for each stage. It holds two of the largest,
   * and is the same for every capacity, so an owner needn't ask.
   */
  public int resultReserveBytes() {
    return Math.min(2 * Decision.MAX_EXTRA_BYTES, segmentBytes / 32);
  }

  /** What a fetch, or a second try at damaged copies, reads at once. */
  public int batchBytes() {
    return 4 * chunkBytes;
  }

  /** How many events the loop changes in one step: about as much work as writing a few chunks. */
  public int stepEvents() {
    return Math.max(2, chunkBytes / 128);
  }
}
