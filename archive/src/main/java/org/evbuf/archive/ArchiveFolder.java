package org.evbuf.archive;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The folder of files, which archivers may share. A file appears in it whole or not at all. */
final class ArchiveFolder {
  private static final Duration ABANDONED_AFTER = Duration.ofMinutes(10);
  static final String PARTIAL = ".partial";

  /** A draft's name has the seconds that its shipping may take. */
  private static final Pattern SHIP_TIME = Pattern.compile("\\.(\\d{1,15})s\\.partial$");

  /** Makes a folder's entries durable. */
  interface Sync {
    void force(OpenFolder folder) throws IOException;
  }

  interface Content {
    void writeTo(Draft draft) throws IOException;
  }

  /** A small file that tells of a file of events, and is added once that is safe. */
  record Note(Path file, Content content) {}

  /** Sees a file before any mover can take it. */
  interface Bookkeeper {
    List<Note> notesOf(Path name, Path draft) throws IOException;
  }

  private final Sync sync;
  private final Volumes volumes;
  private final Path root;
  private final Refusals refusals = new Refusals();

  /** A command may use one temporary name for all files, so only one runs at a time. */
  private final Lock shipping = new ReentrantLock(true);

  private Optional<Shipper> shipper = Optional.empty();
  private boolean ownerOnly;

  /** Fails unless the folder is marked, so that a wrong path shows before any event is claimed. */
  ArchiveFolder(Path out) throws IOException {
    this(out, OpenFolder::force);
  }

  ArchiveFolder(Path out, Sync sync) throws IOException {
    this(new Volumes(checkName(out)), sync);
  }

  ArchiveFolder(Volumes volumes, Sync sync) throws IOException {
    this.sync = sync;
    this.volumes = volumes;
    root = volumes.given();
    try {
      rootsPartials();
    } catch (IOException failure) {
      throw new IOException("can't archive to " + root + ": " + failure, failure);
    }
  }

  static Path checkName(Path folder) {
    if (folder.toString().isEmpty()) {
      throw new IllegalArgumentException("the folder's name is empty: write . for the current one");
    }
    LocalPath.check(folder.toString());
    return folder;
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
    return store(key, rows, flags, (name, draft) -> List.of());
  }

  /** Likewise, and the file stays only if its note may have appeared. */
  Path store(Batch.Key key, List<? extends Row> rows, Map<String, byte[]> flags, Bookkeeper books)
      throws IOException {
    String first = Long.toUnsignedString(rows.get(0).grant().event());
    Path name =
        Path.of(
            "run-" + key.run(),
            key.stream(),
            "0".repeat(20 - first.length()) + first + "-" + UUID.randomUUID() + ".h5");
    List<Note> notes = new ArrayList<>();
    AtomicBoolean noted = new AtomicBoolean();
    try {
      deliver(
          name,
          draft -> {
            Hdf5Layout.write(key, rows, flags, draft);
            notes.addAll(books.notesOf(name, draft.path));
          });
      for (Note note : notes) {
        add(note.file, note.content, () -> noted.set(true));
      }
    } catch (IOException failure) {
      // Its events stay in the buffer, and each further try would leave another copy. But a
      // manifest may already list a file whose note has appeared.
      throw noted.get() ? failure : afterRemoving(resolve(name), failure);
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
    Path partial = newPartial(rootsPartials());
    try {
      write(content, partial, accessIn(root));
      ship(partial, name);
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private void ship(Path partial, Path name) throws IOException {
    Path folder = name.resolveSibling("");
    shipping.lock();
    try {
      shipper.orElseThrow().ship(partial, name);
      refusals.onShipped(folder);
    } catch (IOException failure) {
      throw refusals.onRefused(folder) ? failureOf(folder, failure) : failure;
    } finally {
      shipping.unlock();
    }
  }

  /** From now on, nobody else may read what is added, whoever may read the folder. */
  void keepPrivate() {
    ownerOnly = true;
  }

  private Access accessIn(Path folder) throws IOException {
    return ownerOnly || Access.within(root) == Access.OWNER ? Access.OWNER : Access.within(folder);
  }

  boolean ships() {
    return shipper.isPresent();
  }

  /** The longest that shipping adds to a file. */
  Duration shipTime() {
    return shipper.map(Shipper::longestWait).orElse(Duration.ZERO);
  }

  Volumes volumes() {
    return volumes;
  }

  /** Returns once the root's disk has taken a write. */
  void probe() throws IOException {
    Path partial = newPartial(rootsPartials());
    try (OpenFolder open = OpenFolder.at(partial.resolveSibling("").resolveSibling(""))) {
      write(draft -> draft.write(0), partial, Access.OWNER);
      sync.force(open);
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private Path newPartial(Path partials) {
    return partials.resolve(UUID.randomUUID() + "." + shipTime().toSeconds() + "s" + PARTIAL);
  }

  /** As {@link #add}, with the bytes of another file. */
  void addCopy(Path file, Path original) throws IOException {
    add(
        file,
        draft -> {
          Files.copy(original, draft);
          if (Files.mismatch(original, draft.path) >= 0) {
            throw new IOException(original + " has changed while it was copied");
          }
        });
  }

  /** Makes a file anywhere below the root durable. After a failure it may be there, whole. */
  void add(Path file, Content content) throws IOException {
    add(file, content, () -> {});
  }

  private void add(Path file, Content content, Runnable onAppeared) throws IOException {
    Path folder = Objects.requireNonNull(file.getParent());
    Path rootsPartials = rootsPartials();
    Volumes.Place place;
    Path partials;
    try {
      place = volumes.requireToWrite(folder);
      partials = partialsFor(place);
    } catch (IOException failure) {
      throw failureOf(folder, failure);
    }
    Path partial = newPartial(partials);
    try {
      write(content, partial, accessIn(folder));
    } catch (IOException failure) {
      throw afterRemoving(
          partial, partials.equals(rootsPartials) ? failure : failureOf(folder, failure));
    }
    try (OpenFolder top = OpenFolder.at(place.top())) {
      publish(partial, top, place, Objects.requireNonNull(file.getFileName()), onAppeared);
    } catch (IOException failure) {
      boolean ofRoot =
          !(failure instanceof PartialFailure) && rootsPartials.startsWith(place.top());
      throw afterRemoving(partial, ofRoot ? failure : failureOf(folder, failure));
    }
  }

  /**
   * Goes by descriptors from the marked folder down, so the file and its syncs are on that volume
   * whatever is mounted meanwhile. A draft that has landed elsewhere isn't found.
   *
   * @throws PartialFailure if the marked folder itself isn't at fault
   */
  private void publish(
      Path partial, OpenFolder top, Volumes.Place place, Path name, Runnable onAppeared)
      throws IOException {
    Path folder = place.folder();
    place.requireIn(top);
    try {
      Files.createDirectories(folder, accessIn(folder).ofFolder());
      OpenFolder own = top.open(folder);
      try {
        top.open(partial.resolveSibling("")).rename(partial.getFileName(), own, name);
      } finally {
        // Over a network, a rename may fail and yet have happened.
        if (!Files.exists(partial)) {
          onAppeared.run();
        }
      }
      // Every level, every time: another archiver may have made a folder and died before its sync.
      for (Path at = folder; !at.equals(top.path()); at = at.resolveSibling("")) {
        sync.force(at.equals(folder) ? own : top.open(at));
      }
    } catch (IOException failure) {
      throw failureOf(folder, failure);
    }
    sync.force(top);
    // A file server may find even open folders by their paths.
    place.requireIn(top);
  }

  private static PartialFailure failureOf(Path folder, IOException cause) {
    return cause instanceof PartialFailure named
        ? named
        : new PartialFailure("can't add to " + folder + ": " + cause, cause);
  }

  /** The highest place from which a file can be renamed into the folder. */
  private Path partialsFor(Volumes.Place place) throws IOException {
    MountInfo mounted = volumes.mounts();
    Path level = place.top();
    for (Path name : place.top().relativize(place.folder())) {
      Path partials = level.resolve(PARTIAL);
      if (!Files.isSymbolicLink(partials)
          && mounted.at(partials).equals(mounted.at(place.folder()))) {
        break;
      }
      level = level.resolve(name);
    }
    return Files.createDirectories(level.resolve(PARTIAL), accessIn(level).ofFolder());
  }

  private Path rootsPartials() throws IOException {
    Path top = volumes.requireToWrite(root).top();
    return Files.createDirectories(top.resolve(PARTIAL), accessIn(top).ofFolder());
  }

  private static IOException afterRemoving(Path file, IOException failure) {
    try {
      Files.deleteIfExists(file);
    } catch (IOException another) {
      failure.addSuppressed(another);
    }
    return failure;
  }

  private static void write(Content content, Path partial, Access access) throws IOException {
    try (Draft draft = new Draft(partial, access)) {
      // The clock that stamps the files may be another machine's.
      removeAbandoned(partial.resolveSibling(""), Files.getLastModifiedTime(partial).toInstant());
      content.writeTo(draft);
      draft.makeDurable();
    }
  }

  /** Safe even if the file's archiver is only paused: its rename fails, and it deletes nothing. */
  private static void removeAbandoned(Path partials, Instant now) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(partials, "*" + PARTIAL)) {
      for (Path file : files) {
        Matcher shipTime = SHIP_TIME.matcher(file.toString());
        Duration patience =
            ABANDONED_AFTER.plusSeconds(shipTime.find() ? Long.parseLong(shipTime.group(1)) : 0);
        try {
          if (Files.getLastModifiedTime(file).toInstant().plus(patience).isBefore(now)) {
            Files.delete(file);
          }
        } catch (NoSuchFileException justRenamed) {
          // Another archiver has finished with it.
        }
      }
    } catch (DirectoryIteratorException failure) {
      throw failure.getCause();
    }
  }
}
