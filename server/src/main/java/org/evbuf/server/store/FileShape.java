package org.evbuf.server.store;

import java.util.Optional;

/**
 * What a data file's superblock says of its dimensions. Nothing outside the file is needed to read
 * it.
 *
 * @param leastBytes where its last segment ends
 */
public record FileShape(int segmentBytes, long leastBytes) {
  /** A file that is blank, or has no superblock left, has the shape of a new one of its size. */
  public static FileShape of(Disk disk) {
    return rootOf(disk)
        .map(
            root ->
                new FileShape(
                    root.segmentBytes(),
                    SuperblockCopies.LEADING_BYTES + (long) root.slots() * root.segmentBytes()))
        .orElseGet(() -> new FileShape(StoreSizes.forCapacity(disk.sizeBytes()).segmentBytes(), 0));
  }

  private static Optional<Superblock> rootOf(Disk disk) {
    // A file that ends within a block has lost its last copy.
    long segmentsEnd = disk.sizeBytes() % Disk.BLOCK_BYTES == 0 ? 0 : disk.sizeBytes();
    try {
      return Optional.ofNullable(new SuperblockCopies(disk, segmentsEnd).newest())
          .map(Superblock.Content::root);
    } catch (UnusableDiskException reportedByRecovery) {
      return Optional.empty();
    }
  }

  /** How much a file of this size must have lost at its end. */
  public long missingBytes(long fileBytes) {
    return Math.max(leastBytes - fileBytes, Math.floorMod(-fileBytes, Disk.BLOCK_BYTES));
  }
}
