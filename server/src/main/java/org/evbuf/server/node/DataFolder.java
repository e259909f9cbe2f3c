package org.evbuf.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.evbuf.protocol.net.DurableFiles;
import org.evbuf.server.store.Disk;
import org.evbuf.server.store.FileShape;
import org.evbuf.server.store.StoreSizes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's folder: a lock, and one file that is filled with zeros at the first start. From then on
 * the node needs no new block, so whatever else fills the disk can't hurt it, and a sync has no
 * metadata to write. Fragments are stored as they came, so only the owner may open the files.
 */
public final class DataFolder {
  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
  private static final int FILL_BYTES = 4 << 20;

  static final String FILE_NAME = "data";

  /** Only beside a file that has been enlarged, which can be read without it. */
  private static final String MADE_BYTES_NAME = "capacity";

  /** An empty file, once all that an enlarging has added has its blocks. */
  private static final String ALLOCATED_NAME = "allocated";

  private DataFolder() {}

  /** Where a folder's data file is. It exists only once it has its full size. */
  public static Path fileIn(Path folder) {
    return folder.resolve(FILE_NAME);
  }

  /**
   * Opens a stopped node's data. No node can start on it until the result is closed, or this
   * process closes the file after opening it in another way.
   */
  public static FileDisk openReadOnly(Path folder) throws IOException {
    return FileDisk.forReading(readOnlyFile(folder));
  }

  /** As {@link #openReadOnly}, but with zeros in the place of an end that the file has lost. */
  public static FileDisk openForRescue(Path folder) throws IOException {
    DataFile file = readOnlyFile(folder);
    try {
      long missingBytes = shapeOf(file).missingBytes(file.sizeBytes());
      return FileDisk.forReading(new PaddedFile(file, file.sizeBytes() + missingBytes));
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  private static FileShape shapeOf(DataFile file) throws IOException {
    try {
      return FileShape.of(FileDisk.forReading(file));
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static DataFile readOnlyFile(Path folder) throws IOException {
    if (!Files.isRegularFile(fileIn(folder))) {
      throw new IOException(folder + " holds no node's data");
    }
    Closeable lock = FolderLock.take(folder, true);
    try {
      return new ChannelFile(fileIn(folder), Set.of(READ), lock);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  /** Locks the folder, and makes its file if it has none. */
  public static DataFile open(Path folder, long capacityBytes) throws IOException {
    long sizeBytes = StoreSizes.fileBytes(capacityBytes);
    Path file = fileIn(folder);
    if (Files.exists(folder) && !Files.isDirectory(folder)) {
      throw new IOException("the data folder " + folder + " is not a folder");
    } else if (Files.isSymbolicLink(file) && !Files.exists(file)) {
      throw new IOException(
          "%s is a link to %s, which is absent or closed to this user. Bring that back, or remove the link to start empty"
              .formatted(file, Files.readSymbolicLink(file)));
    } else if (!Files.exists(file)) {
      checkRoom(folder, sizeBytes);
      Files.createDirectories(folder);
    }
    Closeable lock = FolderLock.take(folder, false);
    try {
      if (!Files.exists(file)) {
        create(folder, sizeBytes);
      } else if (capacityBytes != NodeOptions.AS_ON_DISK
          && sizeBytes > StoreSizes.fileBytes(Files.size(file))) {
        // A smaller one passes, so that a node's old settings still start it after a resize.
        throw new IOException(
            "%s has a capacity of %,d bytes, not %,d: leave the capacity out, or enlarge it with `evbuf node resize`"
                .formatted(folder, Files.size(file), sizeBytes));
      }
      OwnerOnly.restrict(file);
      addLastBlock(folder);
      allocateAddedPart(folder);
      // Every time, since an earlier start may have died between the rename and its sync.
      DurableFiles.syncNames(folder);
      return new AnchoredFile(
          new ChannelFile(file, Set.of(READ, WRITE), lock),
          file,
          System::nanoTime,
          LockSupport::parkNanos);
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** The capacity with which a node starts in this folder, if it is given this one. */
  public static long capacityBytes(Path folder, long givenBytes) {
    return Math.max(givenBytes, fileIn(folder).toFile().length());
  }

  /**
   * Gives a stopped node a larger capacity, and changes no byte that its file has. After a crash
   * the node starts with either capacity, and a repeat ends the job.
   */
  public static void resize(Path folder, long capacityBytes) throws IOException {
    openReadOnly(folder).close();
    long presentBytes;
    long sizeBytes;
    try (DataFile file = open(folder, NodeOptions.AS_ON_DISK)) {
      presentBytes = file.sizeBytes();
      sizeBytes = StoreSizes.fileBytes(capacityBytes, shapeOf(file).segmentBytes());
    }
    if (sizeBytes < presentBytes) {
      throw new IOException(
          "%s has %,d MiB, and can only grow. To shrink a node, drain it and start it on an empty folder. Under `evbuf server` or `cluster start`, also take it out of capacities.json in their --dir"
              .formatted(folder, presentBytes >> 20));
    } else if (sizeBytes > presentBytes) {
      enlarge(folder, sizeBytes - presentBytes);
      open(folder, NodeOptions.AS_ON_DISK).close();
    }
  }

  /** The size that a folder's file was made with. It has {@code fileBytes} now. */
  public static long madeBytes(Path folder, long fileBytes) throws IOException {
    Path note = folder.resolve(MADE_BYTES_NAME);
    if (!Files.exists(note)) {
      return fileBytes;
    }
    try {
      return Long.parseLong(Files.readString(note).strip());
    } catch (NumberFormatException e) {
      throw new IOException(note + " should hold the node's capacity, in bytes", e);
    }
  }

  /**
   * Adds segments to a stopped node's file. The last superblock goes to the new end first, so that
   * a crash leaves it at whichever end the file then has. The next {@link #open} fills the gap.
   */
  static void enlarge(Path folder, long moreBytes) throws IOException {
    Path file = fileIn(folder);
    try (DataFile out =
        new ChannelFile(file, Set.of(READ, WRITE), FolderLock.take(folder, false))) {
      long freeBytes = Files.getFileStore(file).getUsableSpace();
      if (freeBytes < moreBytes + FILL_BYTES) {
        throw new IOException(
            "the data in %s needs %,d MiB more, and %,d MiB are free there"
                .formatted(folder, (moreBytes + FILL_BYTES) >> 20, freeBytes >> 20));
      }
      Files.deleteIfExists(folder.resolve(ALLOCATED_NAME));
      DurableFiles.writeFor(
          file,
          folder.resolve(MADE_BYTES_NAME),
          (madeBytes(folder, out.sizeBytes()) + "\n").getBytes(UTF_8));
      long lastBlock = out.sizeBytes() - Disk.BLOCK_BYTES;
      ByteBuffer superblock = ChannelFile.allocate(Disk.BLOCK_BYTES);
      out.read(lastBlock, superblock);
      out.write(lastBlock + moreBytes, superblock.clear());
      out.force();
    }
  }

  /**
   * Version 0.7.0 used that part even if a crash had cut its filling short, so it may hold data.
   * Only blocks that read as zeros are written.
   */
  private static void allocateAddedPart(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(MADE_BYTES_NAME))
        || Files.exists(folder.resolve(ALLOCATED_NAME))) {
      return;
    }
    try (DataFile out = new ChannelFile(fileIn(folder), Set.of(READ, WRITE), () -> {})) {
      ByteBuffer piece = ChannelFile.allocate(FILL_BYTES);
      for (long at = madeBytes(folder, out.sizeBytes()); at < out.sizeBytes(); at += FILL_BYTES) {
        rewriteZeros(out, at, piece.slice(0, (int) Math.min(FILL_BYTES, out.sizeBytes() - at)));
      }
      out.force();
    } catch (IOException e) {
      throw new IOException("cannot fill what was added to " + fileIn(folder) + ": " + e, e);
    }
    Files.createFile(folder.resolve(ALLOCATED_NAME), OwnerOnly.FILE);
  }

  private static void rewriteZeros(DataFile out, long position, ByteBuffer piece)
      throws IOException {
    try {
      out.read(position, piece.duplicate());
    } catch (IOException e) {
      LOG.warn("The data file can't be read at byte {}, and may keep a hole there", position, e);
      return;
    }
    ByteBuffer zeros = ByteBuffer.allocate(Disk.BLOCK_BYTES);
    for (int from = 0, to = 0; to <= piece.limit(); to += Disk.BLOCK_BYTES) {
      if (to == piece.limit() || !piece.slice(to, Disk.BLOCK_BYTES).equals(zeros)) {
        out.write(position + from, piece.slice(from, to - from));
        from = to + Disk.BLOCK_BYTES;
      }
    }
  }

  /** A file from before format 4 may lack the block for the last superblock. */
  private static void addLastBlock(Path folder) throws IOException {
    try (DataFile out = new ChannelFile(fileIn(folder), Set.of(READ, WRITE), () -> {})) {
      long sizeBytes = StoreSizes.fileBytes(out.sizeBytes(), shapeOf(out).segmentBytes());
      if (out.sizeBytes() == sizeBytes - Disk.BLOCK_BYTES) {
        out.write(sizeBytes - Disk.BLOCK_BYTES, ChannelFile.allocate(Disk.BLOCK_BYTES));
        out.force();
      }
    }
  }

  private static void checkRoom(Path folder, long sizeBytes) throws IOException {
    if (sizeBytes == NodeOptions.AS_ON_DISK) {
      throw new IOException(folder + " holds no node's data, and a new node needs a capacity");
    }
    Path existing = folder.toAbsolutePath();
    while (!Files.exists(existing) && existing.getParent() != null) {
      existing = existing.getParent();
    }
    long leftoverBytes = Files.exists(draftIn(folder)) ? Files.size(draftIn(folder)) : 0;
    long freeBytes = Files.getFileStore(existing).getUsableSpace() + leftoverBytes;
    if (freeBytes < sizeBytes) {
      throw new IOException(
          "a capacity of %,d MiB doesn't fit in %s, which has %,d MiB free"
              .formatted(sizeBytes >> 20, folder, freeBytes >> 20));
    }
  }

  private static void create(Path folder, long sizeBytes) throws IOException {
    Path draft = draftIn(folder);
    OwnerOnly.createOrRestrict(draft);
    try (ChannelFile out = new ChannelFile(draft, Set.of(WRITE), () -> {})) {
      if (Files.exists(fileIn(folder))) {
        throw LockedChannel.inUse(draft); // Another first start has just finished.
      }
      LOG.info("Preparing {} MiB in {}", sizeBytes >> 20, folder);
      try {
        fillWithZeros(out, sizeBytes);
      } catch (IOException e) {
        Files.deleteIfExists(draft);
        throw new IOException(
            "cannot prepare %,d MiB in %s: %s".formatted(sizeBytes >> 20, folder, e), e);
      }
      Files.deleteIfExists(folder.resolve(MADE_BYTES_NAME));
      Files.move(draft, fileIn(folder), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private static void fillWithZeros(ChannelFile out, long sizeBytes) throws IOException {
    out.truncate(0);
    ByteBuffer zeros = ChannelFile.allocate(FILL_BYTES);
    for (long at = 0; at < sizeBytes; at += FILL_BYTES) {
      out.write(at, zeros.clear().limit((int) Math.min(FILL_BYTES, sizeBytes - at)));
    }
    out.force();
  }

  private static Path draftIn(Path folder) {
    return folder.resolve("data.new");
  }
}
