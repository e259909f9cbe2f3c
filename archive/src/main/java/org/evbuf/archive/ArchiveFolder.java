package org.evbuf.archive;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** The folder of files, which archivers may share. A file appears in it whole or not at all. */
final class ArchiveFolder {
  private static final Duration ABANDONED_AFTER = Duration.ofMinutes(10);

  /** Makes a folder's entries durable. */
  interface Sync {
    void force(Path folder) throws IOException;
  }

  private final Sync sync;
  private final Path root;
  private final Path partials;

  /** Creates the folder if need be, so that a wrong path shows before any event is claimed. */
  ArchiveFolder(Path out) throws IOException {
    this(out, ArchiveFolder::force);
  }

  ArchiveFolder(Path out, Sync sync) throws IOException {
    this.sync = sync;
    root = out.toAbsolutePath();
    partials = root.resolve(".partial");
    try {
      createFolders();
    } catch (IOException failure) {
      throw new IOException("can't archive to " + out + ": " + failure, failure);
    }
  }

  /** Returns once the file would survive a power cut. After a failure, assume that it would not. */
  Path store(Batch batch) throws IOException {
    createFolders();
    removeAbandoned();
    String first = Long.toUnsignedString(batch.events().get(0).grant().event());
    String name = "0".repeat(20 - first.length()) + first + "-" + UUID.randomUUID();
    Path partial = partials.resolve(name + ".partial");
    Path folder = root.resolve("run-" + batch.key().run()).resolve(batch.key().stream());
    Path file = folder.resolve(name + ".h5");
    try {
      writeAndSync(batch, partial);
      publish(partial, folder, file);
    } finally {
      Files.deleteIfExists(partial);
    }
    try {
      // Every level, every time: another archiver may have made a folder and died before its sync.
      sync.force(root);
      syncBelowRoot(folder);
    } catch (IOException failure) {
      // Its events stay in the buffer, and each further try would leave another copy.
      throw afterRemoving(List.of(file), failure);
    }
    return file;
  }

  private static void publish(Path partial, Path folder, Path file) throws PartialFailure {
    try {
      Files.createDirectories(folder);
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException failure) {
      throw new PartialFailure("can't add to " + folder + ": " + failure, failure);
    }
  }

  private void syncBelowRoot(Path folder) throws PartialFailure {
    try {
      syncUpTo(folder, root.resolve(root.relativize(folder).getName(0)));
    } catch (IOException failure) {
      throw new PartialFailure("can't sync " + folder + ": " + failure, failure);
    }
  }

  private static IOException afterRemoving(List<Path> paths, IOException failure) {
    try {
      for (Path path : paths) {
        Files.deleteIfExists(path);
      }
    } catch (IOException another) {
      failure.addSuppressed(another);
    }
    return failure;
  }

  /** Before every file too, as whoever moves the files away may take the folders along. */
  private synchronized void createFolders() throws IOException {
    List<Path> made = new ArrayList<>(List.of(partials));
    Path existing = root;
    while (!Files.exists(existing) && existing.getParent() != null) {
      made.add(existing);
      existing = existing.getParent();
    }
    Files.createDirectories(partials);
    if (!existing.equals(root)) {
      try {
        syncUpTo(root, existing);
      } catch (IOException failure) {
        // Or the next try would find them, and take them for durable.
        throw afterRemoving(made, failure);
      }
    }
  }

  /**
   * Linux promises to report a failed write-back only to descriptors that were open at the time.
   */
  private static void writeAndSync(Batch batch, Path file) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      Hdf5Layout.write(batch, channel);
      channel.force(true);
    }
  }

  /** Safe even if the file's archiver is only paused: its rename fails, and it deletes nothing. */
  private void removeAbandoned() throws IOException {
    Instant cutoff = Instant.now().minus(ABANDONED_AFTER);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(partials, "*.partial")) {
      for (Path file : files) {
        try {
          if (Files.getLastModifiedTime(file).toInstant().isBefore(cutoff)) {
            Files.delete(file);
          }
        } catch (NoSuchFileException justRenamed) {
          // Another archiver has finished with it.
        }
      }
    }
  }

  private void syncUpTo(Path folder, Path top) throws IOException {
    for (Path at = folder; at != null && at.startsWith(top); at = at.getParent()) {
      sync.force(at);
    }
  }

  private static void force(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
    }
  }
}
