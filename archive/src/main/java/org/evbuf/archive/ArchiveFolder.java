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
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;

/** The folder of files, which archivers may share. A file appears in it whole or not at all. */
final class ArchiveFolder {
  private static final Duration ABANDONED_AFTER = Duration.ofMinutes(10);
  private static final String PARTIAL = ".partial";

  /** Makes a folder's entries durable. */
  interface Sync {
    void force(Path folder) throws IOException;
  }

  /** Writes a file, which is at {@code draft} meanwhile. */
  interface Content {
    void write(FileChannel channel, Path draft) throws IOException;
  }

  interface Step {
    void run() throws IOException;
  }

  /** Sees a file before any mover can take it, and returns what to do once it is safe. */
  interface Bookkeeper {
    Step prepare(Path name, Path draft) throws IOException;
  }

  private final Sync sync;
  private final Volumes volumes;
  private final Path root;
  private Optional<Shipper> shipper = Optional.empty();

  /** Creates the folder if need be, so that a wrong path shows before any event is claimed. */
  ArchiveFolder(Path out) throws IOException {
    this(out, ArchiveFolder::force);
  }

  ArchiveFolder(Path out, Sync sync) throws IOException {
    this(out, sync, Volumes.local());
  }

  ArchiveFolder(Path out, Sync sync, Volumes volumes) throws IOException {
    checkName(out);
    this.sync = sync;
    this.volumes = volumes;
    root = out.toAbsolutePath();
    try {
      createFolders();
    } catch (IOException failure) {
      throw new IOException("can't archive to " + out + ": " + failure, failure);
    }
  }

  static void checkName(Path folder) {
    if (folder.toString().isEmpty()) {
      throw new IllegalArgumentException("the folder's name is empty: write . for the current one");
    }
    LocalPath.check(folder.toString());
  }

  Path resolve(Path relative) {
    return root.resolve(relative);
  }

  /** Returns once the file would survive a power cut. After a failure, assume that it would not. */
  Path store(Batch batch) throws IOException {
    return store(batch.key(), batch.events(), Map.of());
  }

  /** Likewise, for what {@link Hdf5Layout#write} takes. */
  Path store(Batch.Key key, List<? extends Row> rows, Map<String, byte[]> flags)
      throws IOException {
    return store(key, rows, flags, (name, draft) -> () -> {});
  }

  /** Likewise, and the file stays only if the bookkeeper's entry is made. */
  Path store(Batch.Key key, List<? extends Row> rows, Map<String, byte[]> flags, Bookkeeper books)
      throws IOException {
    String first = Long.toUnsignedString(rows.get(0).grant().event());
    Path name =
        Path.of(
            "run-" + key.run(),
            key.stream(),
            "0".repeat(20 - first.length()) + first + "-" + UUID.randomUUID() + ".h5");
    List<Step> entries = new ArrayList<>();
    try {
      deliver(
          name,
          (channel, draft) -> {
            Hdf5Layout.write(key, rows, flags, channel);
            entries.add(books.prepare(name, draft));
          });
      entries.get(0).run();
    } catch (IOException failure) {
      // Its events stay in the buffer, and each further try would leave another copy.
      throw afterRemoving(List.of(resolve(name)), failure);
    }
    return shipper.isPresent() ? name : resolve(name);
  }

  /** From now on, files that are stored or delivered only pass through this folder. */
  void shipWith(Shipper command) {
    shipper = Optional.of(command);
  }

  /** Makes a file of the archive safe: at the shipper's end if there is one, and otherwise here. */
  void deliver(Path name, Content content) throws IOException {
    if (shipper.isEmpty()) {
      add(resolve(name), content);
      return;
    }
    Path partial = newPartial(root);
    try {
      writeAndSync(content, partial);
      shipper.get().ship(partial, name);
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private Path newPartial(Path folder) throws IOException {
    createFolders();
    Path partials = partialsFor(folder);
    removeAbandoned(partials);
    return partials.resolve(UUID.randomUUID() + PARTIAL);
  }

  /** Makes a file anywhere below the root durable. After a failure it may be there, whole. */
  void add(Path file, Content content) throws IOException {
    Path folder = Objects.requireNonNull(file.getParent());
    Path partial = newPartial(folder);
    try {
      writeAndSync(content, partial);
      publish(partial, folder, file);
    } finally {
      Files.deleteIfExists(partial);
    }
    // Every level, every time: another archiver may have made a folder and died before its sync.
    sync.force(root);
    syncBelowRoot(folder);
    // The volume may have gone just after the first look.
    volumes.require(folder);
  }

  /** The highest place from which a file can be renamed into the folder. */
  private Path partialsFor(Path folder) throws PartialFailure {
    try {
      Volumes.Volume volume = volumes.require(folder);
      Path level = root;
      for (Path name : root.relativize(folder)) {
        if (volumes.require(level).equals(volume)) {
          break;
        }
        level = level.resolve(name);
      }
      return Files.createDirectories(level.resolve(PARTIAL));
    } catch (IOException failure) {
      throw new PartialFailure("can't add to " + folder + ": " + failure, failure);
    }
  }

  private static void publish(Path partial, Path folder, Path file) throws PartialFailure {
    try {
      Files.createDirectories(Volumes.realPath(folder));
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
    volumes.require(root);
    Path partials = root.resolve(PARTIAL);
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
  private static void writeAndSync(Content content, Path file) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      content.write(channel, file);
      channel.force(true);
    }
  }

  /** Safe even if the file's archiver is only paused: its rename fails, and it deletes nothing. */
  private static void removeAbandoned(Path partials) throws IOException {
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
