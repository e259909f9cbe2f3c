package org.evbuf.archive;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves an archive's files to another folder, or to a {@link Shipper}, while archivers add to it.
 * It removes a file only if it is intact and its {@link Destination} has it, and it never removes a
 * folder.
 */
public final class Mover {
  private static final Logger LOG = LoggerFactory.getLogger(Mover.class);
  private static final long PAUSE_MS = 1_000;
  private static final long PAUSE_AFTER_FAILURE_MS = 10_000;
  private static final long POLL_MS = 100;

  /**
   * What a mover has done.
   *
   * @param failures how many files or folders its last pass left behind
   */
  public record Totals(long files, long bytes, long failures) {}

  private final Path from;
  private final Destination destination;
  private final Volumes volumes;
  private final HangWatch watch;
  private final CompletableFuture<Boolean> stopping = new CompletableFuture<>();
  private final Thread thread = new Thread(this::run, "evbuf-archive-mover");
  private Totals totals = new Totals(0, 0, 0);

  Mover(Volumes volumes, Destination destination, Duration patience) {
    from = volumes.given();
    this.destination = destination;
    this.volumes = volumes;
    watch = new HangWatch(patience);
  }

  /** Removes each file once the shipper has succeeded with it. */
  public static Mover shipping(Path from, Shipper shipper) throws IOException {
    Duration patience = HangWatch.PATIENCE.plus(shipper.timeout());
    return new Mover(requireFolder(from), new Destination.Remote(shipper), patience);
  }

  private static Volumes requireFolder(Path from) throws IOException {
    Volumes volumes = new Volumes(ArchiveFolder.checkName(from));
    volumes.require(from);
    if (!Files.isDirectory(from.toRealPath())) {
      throw new IOException(from + " is not a folder");
    }
    return volumes;
  }

  /** Both folders must be {@linkplain Marking marked}, and neither may lie inside the other. */
  public static Mover between(Path from, Path to) throws IOException {
    Volumes volumes = requireFolder(from);
    Path source = from.toRealPath();
    Path target = Volumes.realPath(to);
    if (source.startsWith(target) || target.startsWith(source)) {
      throw new IllegalArgumentException(
          "can't move files from %s to %s, as one folder holds the other".formatted(from, to));
    }
    Destination folder = new Destination.Folder(new ArchiveFolder(to));
    return new Mover(volumes, folder, HangWatch.PATIENCE);
  }

  /** Moves files as they come, on a thread of its own. Call it once. */
  public void start() {
    thread.setDaemon(true);
    thread.start();
  }

  /** Waits for one more pass, unless that hangs, and ends the thread. */
  public Totals finish() throws InterruptedException {
    stopping.complete(true);
    while (thread.isAlive() && !watch.hangs()) {
      thread.join(POLL_MS);
    }
    return totals(thread.isAlive());
  }

  private void run() {
    long pauseMs = 0;
    while (!stopping.copy().completeOnTimeout(false, pauseMs, TimeUnit.MILLISECONDS).join()) {
      pauseMs = moveAll().failures() == 0 ? PAUSE_MS : PAUSE_AFTER_FAILURE_MS;
    }
    moveAll();
  }

  /** A move that hangs counts as a failure. Any thread may call it. */
  public Totals totals() {
    return totals(watch.hangs());
  }

  private synchronized Totals totals(boolean hung) {
    return new Totals(totals.files, totals.bytes, totals.failures + (hung ? 1 : 0));
  }

  /**
   * Fails if the folder owes manifests that no archiver is there to write. It may take some
   * seconds.
   */
  public void requireNoManifestsOwed() throws IOException, InterruptedException {
    List<String> blocks = OwedManifests.of(volumes);
    if (!blocks.isEmpty()) {
      throw new IOException(
          "%s has yet to get the manifest of %s%s. Keep the archive's folder, and run an archiver in it until that is final. If the run's cluster is gone, remove the block's folder in .blocks instead"
              .formatted(
                  from,
                  blocks.get(0),
                  blocks.size() > 1 ? ", and " + (blocks.size() - 1) + " more" : ""));
    }
  }

  /** Makes one pass. A file that can't be moved stays, and holds up no other. */
  public Totals moveAll() {
    Pass pass = new Pass();
    try {
      pass.run();
    } catch (IOException | RuntimeException | Error failure) {
      pass.leave(from, failure);
    }
    watch.end();
    synchronized (this) {
      totals = new Totals(totals.files, totals.bytes, pass.failures);
      return totals;
    }
  }

  private final class Pass {
    long failures;

    /** The files that were not where they had been listed, or that another mover had. */
    private final Set<Path> missed = new HashSet<>();

    void run() throws IOException {
      watch.begin("Listing " + from, 0);
      ArchiveListing listing = ArchiveListing.of(volumes);
      leaveUnread(listing);
      List<List<Path>> files = new ArrayList<>(listing.files());
      // Manifests go last, so that one that has arrived vouches for its files.
      files.sort(Comparator.comparing(paths -> Manifest.isAt(paths.get(0))));
      for (List<Path> paths : files) {
        try {
          if (!move(paths)) {
            miss(paths.get(0));
          }
        } catch (Destination.UploadFailure failure) {
          leave(paths.get(0), failure);
        } catch (IOException | RuntimeException failure) {
          if (Files.notExists(paths.get(0))) {
            miss(paths.get(0));
          } else {
            leave(paths.get(0), failure);
          }
        }
      }
      // A listing may miss a file that another mover renames meanwhile, so it takes two.
      for (int look = 0; look < 2 && failures == 0 && !missed.isEmpty(); look++) {
        lookAgain();
      }
    }

    private void miss(Path file) {
      missed.add(file);
    }

    /**
     * A missed file has been moved only if it is nowhere, and no place is out of sight. No mover
     * takes a folder along.
     */
    private void lookAgain() throws IOException {
      watch.begin("Listing " + from, 0);
      ArchiveListing listing = ArchiveListing.of(volumes);
      leaveUnread(listing);
      Set<String> names = new HashSet<>();
      for (Path file : missed) {
        names.add(Leaving.nameOf(file));
        if (failures == 0 && !listing.folders().contains(file.resolveSibling(""))) {
          leave(file, new IOException("it has gone together with its folder"));
        }
      }
      for (List<Path> paths : listing.files()) {
        if (names.contains(Leaving.nameOf(paths.get(0)))) {
          leave(paths.get(0), new IOException("another mover has begun on it, and not ended"));
        }
      }
    }

    /** A file may be renamed between its folder's listing and the look at it. */
    private void leaveUnread(ArchiveListing listing) {
      listing
          .unread()
          .forEach(
              (path, failure) -> {
                if (failure instanceof NoSuchFileException
                    && Files.notExists(path, NOFOLLOW_LINKS)) {
                  miss(path);
                } else {
                  leave(path, failure);
                }
              });
    }

    void leave(Path file, Throwable failure) {
      if (failures++ == 0) {
        LOG.error("Can't move {}, which stays where it is: {}", file, failure.toString());
      }
    }
  }

  /** Moves the file to which all these paths lead. Returns false if another mover was first. */
  boolean move(List<Path> paths) throws IOException {
    Path any = paths.get(0);
    long bytes = Files.size(any);
    watch.begin("Moving " + any, bytes);
    Path file;
    if (Manifest.isAt(any)) {
      Manifest manifest = Manifest.read(any);
      file = ownPath(paths, manifest.run(), Manifest.FOLDER);
      Path runFolder = file.toAbsolutePath().resolveSibling("..").normalize();
      if (manifest.hasFilesIn(runFolder, volumes)) {
        return true;
      }
    } else {
      // Only an archiver's files appear whole. Whoever still writes to another would lose the rest.
      Batch.Key stream = ArchiveFile.requireIntact(any);
      file = ownPath(paths, stream.run(), stream.stream());
    }
    if (Leaving.isBeingShipped(file)) {
      throw new IOException(
          "another mover, or a command that one has left running, is shipping it");
    }
    file = Leaving.undo(file);
    boolean taken = destination.take(volumes, from.relativize(file));
    if (taken) {
      LOG.info("Moved {}", file);
      synchronized (this) {
        totals = new Totals(totals.files + 1, totals.bytes + bytes, totals.failures);
      }
    }
    return taken;
  }

  /**
   * Of the paths that links give a file, the one that is most like its path in a manifest. A
   * listing may lack that, if the file came after the walk had passed there.
   */
  private Path ownPath(List<Path> listed, long run, String folder) throws IOException {
    List<Path> paths = new ArrayList<>(listed);
    Path any = listed.get(0);
    for (Path path : listed) {
      for (Path at = path.getParent(); at != null && at.startsWith(from); at = at.getParent()) {
        for (String below : List.of("run-" + run + "/" + folder, folder)) {
          Path own = at.resolve(below).resolve(path.getFileName());
          if (Files.exists(own) && own.toRealPath().equals(any.toRealPath())) {
            paths.add(own);
          }
        }
      }
    }
    Comparator<Path> order =
        Comparator.<Path, Boolean>comparing(Files::isSymbolicLink)
            .thenComparing(path -> !path.resolveSibling("").endsWith("run-" + run + "/" + folder))
            .thenComparing(path -> !path.resolveSibling("").endsWith(folder))
            .thenComparing(Path::getNameCount)
            .thenComparing(Comparator.naturalOrder());
    return Collections.min(paths, order);
  }
}
