package org.evbuf.archive;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.evbuf.protocol.Runs;

/**
 * An archiver's settings.
 *
 * @param fileBytes once it holds this much, it writes its largest file; less if its heap is too
 *     small for that
 * @param fileMs the longest that an event waits for its file to fill
 * @param leaseMs how long the events of an archiver that was killed stay out of reach
 * @param runs the events that it takes
 * @param shipper if there is one, files go to it and don't stay in the folder
 * @param givesUpDamaged whether it deletes an event with unreadable fragments, once the others are
 *     in a file
 */
public record ArchiveOptions(
    Path out,
    long fileBytes,
    long fileMs,
    int leaseMs,
    Runs runs,
    Optional<Shipper> shipper,
    boolean givesUpDamaged) {
  static final long MAX_FILE_BYTES = 512L << 20;

  /** Well inside the ten minutes for which the client renews a claim. */
  static final long MAX_FILE_MS = 300_000;

  /** For claims and reads that are under way. */
  private static final long BASE_HEAP_BYTES = 256L << 20;

  /** One file fills while another is written, and the collector needs as much again. */
  private static final int HEAP_PER_FILE_BYTE = 4;

  private static final long LEAST_FITTED_BYTES = 16L << 20;

  public ArchiveOptions {
    if (fileBytes < 1 || fileBytes > MAX_FILE_BYTES) {
      throw new IllegalArgumentException(
          "the file size must be 1 byte to 512 MiB, not " + fileBytes + " bytes");
    }
    if (fileMs < 1 || fileMs > MAX_FILE_MS) {
      throw new IllegalArgumentException(
          "the wait for a file to fill must be 1 ms to 300 s, not " + fileMs + " ms");
    }
  }

  public ArchiveOptions(Path out, long fileBytes, long fileMs, int leaseMs, Runs runs) {
    this(out, fileBytes, fileMs, leaseMs, runs, Optional.empty(), false);
  }

  /** Files of up to 128 MiB or 5 s, and leases of 15 s. */
  public static ArchiveOptions of(Path out) {
    return new ArchiveOptions(out, 128L << 20, 5_000, 15_000, Runs.ALL);
  }

  /** The same, with files no larger than an archiver with this heap can hold. */
  ArchiveOptions within(long heapBytes) {
    long fitting = Math.max(LEAST_FITTED_BYTES, (heapBytes - BASE_HEAP_BYTES) / HEAP_PER_FILE_BYTE);
    return withFileBytes(Math.min(fileBytes, fitting));
  }

  /**
   * What an archiver may hold for files of this size: two of them, and for slow streams a quarter
   * of the heap that those don't need. The collector may take twice a large fragment's size.
   */
  static long mostHeldBytes(long fileBytes, long heapBytes) {
    return 2 * fileBytes + Math.max(0, heapBytes - HEAP_PER_FILE_BYTE * fileBytes) / 4;
  }

  public ArchiveOptions withFileBytes(long bytes) {
    return new ArchiveOptions(out, bytes, fileMs, leaseMs, runs, shipper, givesUpDamaged);
  }

  public ArchiveOptions withFileMs(long ms) {
    return new ArchiveOptions(out, fileBytes, ms, leaseMs, runs, shipper, givesUpDamaged);
  }

  public ArchiveOptions withLeaseMs(int ms) {
    return new ArchiveOptions(out, fileBytes, fileMs, ms, runs, shipper, givesUpDamaged);
  }

  public ArchiveOptions withRuns(Runs only) {
    return new ArchiveOptions(out, fileBytes, fileMs, leaseMs, only, shipper, givesUpDamaged);
  }

  public ArchiveOptions withShipper(Shipper command) {
    return new ArchiveOptions(
        out, fileBytes, fileMs, leaseMs, runs, Optional.of(command), givesUpDamaged);
  }

  public ArchiveOptions givingUpDamaged() {
    return new ArchiveOptions(out, fileBytes, fileMs, leaseMs, runs, shipper, true);
  }

  /** The longest that shipping adds to a file. */
  Duration shipTime() {
    return shipper.map(Shipper::longestWait).orElse(Duration.ZERO);
  }
}
