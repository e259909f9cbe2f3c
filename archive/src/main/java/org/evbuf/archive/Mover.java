package org.evbuf.archive;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves an archive's files to another folder, or to a {@link Shipper}, while archivers add to it.
 * It removes a file only once its copy is durable and has been compared with it, and it never
 * removes a folder.
 */
public final class Mover {
  private static final Logger LOG = LoggerFactory.getLogger(Mover.class);
  private static final long PAUSE_MS = 1_000;
  private static final long PAUSE_AFTER_FAILURE_MS = 10_000;

  /** A file's name just before it is removed. */
  private static final Pattern LEAVING =
      Pattern.compile("(.*\\.(?:h5|json))\\.[-0-9a-f]+\\.leaving");

  /**
   * What a mover has done.
   *
   * @param failures how many files or folders its last pass left behind
   */
  public record Totals(long files, long bytes, long failures) {}

  /** Removes a file once it is safe elsewhere, and says whether no other mover was first. */
  private interface Destination {
    boolean take(Path file) throws IOException;
  }

  private final Path from;
  private final Destination destination;
  private final CompletableFuture<Boolean> stopping = new CompletableFuture<>();
  private final Thread thread = new Thread(this::run, "evbuf-archive-mover");
  private Totals totals = new Totals(0, 0, 0);

  Mover(Path from, ArchiveFolder to) {
    this(from, (Destination) file -> remove(file, copy(file, from.relativize(file), to)));
  }

  private Mover(Path from, Destination destination) {
    this.from = from;
    this.destination = destination;
  }

  /** Removes each file once the shipper has succeeded with it. */
  public static Mover shipping(Path from, Shipper shipper) throws IOException {
    requireFolder(from);
    return new Mover(
        from,
        file -> {
          shipper.ship(file, from.relativize(file));
          return Files.deleteIfExists(file);
        });
  }

  private static void requireFolder(Path from) throws IOException {
    ArchiveFolder.checkName(from);
    Volumes.local().require(from);
    if (!Files.isDirectory(from.toRealPath())) {
      throw new IOException(from + " is not a folder");
    }
  }

  /** Makes the second folder if need be. Neither may lie inside the other. */
  public static Mover between(Path from, Path to) throws IOException {
    requireFolder(from);
    Path source = from.toRealPath();
    Path target = Volumes.realPath(to);
    if (source.startsWith(target) || target.startsWith(source)) {
      throw new IllegalArgumentException(
          "can't move files from %s to %s, as one folder holds the other".formatted(from, to));
    }
    return new Mover(from, new ArchiveFolder(to));
  }

  /** Moves files as they come, on a thread of its own. Call it once. */
  public void start() {
    thread.setDaemon(true);
    thread.start();
  }

  /** Waits for one more pass, and ends the thread. */
  public Totals finish() throws InterruptedException {
    stopping.complete(true);
    thread.join();
    return totals();
  }

  private void run() {
    long pauseMs = 0;
    while (!stopping.copy().completeOnTimeout(false, pauseMs, TimeUnit.MILLISECONDS).join()) {
      pauseMs = moveAll().failures() == 0 ? PAUSE_MS : PAUSE_AFTER_FAILURE_MS;
    }
    moveAll();
  }

  /** Any thread may call it. */
  public synchronized Totals totals() {
    return totals;
  }

  /** Makes one pass. A file that can't be moved stays, and holds up no other. */
  public Totals moveAll() {
    Pass pass = new Pass();
    try {
      Files.walkFileTree(from, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, pass);
      pass.moveManifests();
    } catch (IOException failure) {
      pass.visitFileFailed(from, failure);
    }
    synchronized (this) {
      totals = new Totals(totals.files, totals.bytes, pass.failures);
      return totals;
    }
  }

  private final class Pass extends SimpleFileVisitor<Path> {
    long failures;

    /** They go last, so that one that has arrived vouches for its files. */
    final List<Path> manifests = new ArrayList<>();

    void moveManifests() {
      for (Path manifest : manifests) {
        try {
          move(manifest);
        } catch (IOException failure) {
          visitFileFailed(manifest, failure);
        }
      }
    }

    @Override
    public FileVisitResult visitFile(Path found, BasicFileAttributes attributes) {
      String name = found.toString();
      Matcher leaving = LEAVING.matcher(name);
      try {
        if (name.endsWith(".h5")) {
          move(found);
        } else if (Manifest.isAt(found)) {
          manifests.add(found);
        } else if (leaving.matches()) {
          move(Files.move(found, Path.of(leaving.group(1)), ATOMIC_MOVE));
        }
      } catch (IOException failure) {
        return visitFileFailed(found, failure);
      }
      return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFileFailed(Path file, IOException failure) {
      boolean takenByAnother =
          failure instanceof NoSuchFileException gone && file.toString().equals(gone.getFile());
      if (!takenByAnother && failures++ == 0) {
        LOG.error("Can't move {}, which stays where it is: {}", file, failure.toString());
      }
      return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult postVisitDirectory(Path folder, IOException failure) {
      return failure == null ? FileVisitResult.CONTINUE : visitFileFailed(folder, failure);
    }
  }

  private void move(Path file) throws IOException {

    // Only an archiver's files appear whole. Whoever still writes to another would lose the rest.
    if (!Manifest.isAt(file)) {
      ArchiveFile.requireFullLength(file);
    } else if (Manifest.hasFilesBeside(file)) {
      return;
    }
    long bytes = Files.size(file);
    if (destination.take(file)) {
      LOG.info("Moved {}", file);
      synchronized (this) {
        totals = new Totals(totals.files + 1, totals.bytes + bytes, totals.failures);
      }
    }
  }

  /** An equal file that is already there is written again, since its sync may have failed. */
  private static Path copy(Path file, Path name, ArchiveFolder to) throws IOException {
    if (file.toRealPath().startsWith(Volumes.realPath(to.resolve(Path.of(""))))) {
      throw new IOException("a link leads to it, and it is in the other folder already");
    }
    Path copy = to.resolve(name);
    if (Files.exists(copy) && Files.mismatch(file, copy) >= 0) {
      throw new IOException(copy + " is there already, with other bytes");
    }
    to.add(
        copy,
        (channel, draft) -> {
          Files.copy(file, Channels.newOutputStream(channel));
          channel.force(true);
          if (Files.mismatch(file, draft) >= 0) {
            throw new IOException("its copy reads back wrong");
          }
        });
    return copy;
  }

  /**
   * The copy may be the file itself, through a link or a second mount, or another mover may be
   * taking it back. So the file first gives up its name, and the copy must outlast that.
   */
  private static boolean remove(Path file, Path copy) throws IOException {
    String suffix = "." + UUID.randomUUID() + ".leaving";
    Path leaving = Files.move(file, Path.of(file + suffix), ATOMIC_MOVE);
    if (!Files.exists(copy) || Files.exists(Path.of(copy + suffix))) {
      Files.move(leaving, file, ATOMIC_MOVE);
      throw new IOException(copy + " is the same file, or has been taken away");
    }
    return Files.deleteIfExists(leaving);
  }
}
