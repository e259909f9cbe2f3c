package org.evbuf.archive;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a folder is an archive's, or only what shows while its volume is away: files
 * there would be hidden by the next mount, and the volume would pass for empty. The archive's top
 * needs a {@link VolumeMarker}, and so does each volume below it, which the {@link FolderRegister}
 * above then names. Any thread may call it.
 */
public final class Volumes {
  private static final Logger LOG = LoggerFactory.getLogger(Volumes.class);

  /** The path in an archive of a run's or stream's folder, or of a dump's for dropped puts. */
  private static final Pattern PART = Pattern.compile("dropped|(dropped/)?run-\\d+(/[^/]+)?");

  /**
   * A folder that has passed, and needn't exist. Both paths are real ones.
   *
   * @param top the nearest marked folder at or above it
   */
  record Place(Path folder, Path top, VolumeMarker marker) {
    FolderRegister register() {
      return new FolderRegister(top);
    }

    /** Repeats through a descriptor what was read by paths, while a volume may have been away. */
    void requireIn(OpenFolder openTop) throws IOException {
      boolean holds = marker.liesIn(openTop);
      for (Path at = folder; holds && !at.equals(top); at = at.resolveSibling("")) {
        holds = openTop.read(top.relativize(register().volumeEntry(at))).isEmpty();
      }
      if (!holds) {
        throw new IOException("the volume of %s was not mounted all the while".formatted(top));
      }
    }
  }

  private interface Note {
    void write() throws IOException;
  }

  private final Path given;
  private final Path mountTable;

  /** When the newest marker that this process has met in each folder was made. */
  private final Map<Path, Long> newestMs = new ConcurrentHashMap<>();

  /** For what lies in a folder that a user has named: an archive's, or a part of one. */
  Volumes(Path given) {
    this(given, MountInfo.OWN);
  }

  Volumes(Path given, Path mountTable) {
    this.given = given.toAbsolutePath();
    this.mountTable = mountTable;
  }

  /** The folder that was named. */
  Path given() {
    return given;
  }

  /**
   * Finds a folder that is to be read.
   *
   * @throws IOException if it may be what lies beneath a volume
   */
  Place require(Path folder) throws IOException {
    return new Check(false).of(folder);
  }

  /** Likewise for one that is to be made, if need be, and written to. */
  Place requireToWrite(Path folder) throws IOException {
    return new Check(true).of(folder);
  }

  /** The volumes below a folder that no walk meets, as their mount points went with them. */
  static List<Path> vanishedBelow(Place place) throws IOException {
    return place.register().volumes().stream()
        .filter(volume -> volume.startsWith(place.folder) && Files.notExists(volume))
        .map(place.folder::relativize)
        .toList();
  }

  MountInfo mounts() throws IOException {
    return MountInfo.read(mountTable);
  }

  /** The marked archive of which a path names a part, if any. */
  static Optional<Path> archiveAbove(Path folder) {
    Optional<Path> highest = Optional.empty();
    for (Path above = folder.getParent(); above != null; above = above.getParent()) {
      if (isPart(above.relativize(folder)) && VolumeMarker.isIn(above)) {
        highest = Optional.of(above);
      }
    }
    return highest;
  }

  static boolean isPart(Path inArchive) {
    return PART.matcher(inArchive.toString()).matches();
  }

  /** One way from an archive's top down to a folder. */
  private final class Check {
    private final boolean writes;

    Check(boolean writes) {
      this.writes = writes;
    }

    Place of(Path folder) throws IOException {
      boolean asGiven = given.equals(given.normalize()) && archiveAbove(given).isPresent();
      Path start = asGiven ? given : realPath(given);
      Path path = start.resolve(given.relativize(folder.toAbsolutePath())).normalize();
      Path top = archiveAbove(start).orElse(start);
      return path.startsWith(top) ? descend(top, path) : outside(realPath(path));
    }

    private Place outside(Path real) throws IOException {
      return descend(archiveAbove(real).orElse(real), real);
    }

    private Place descend(Path top, Path path) throws IOException {
      Path realTop = realPath(top);
      Place place = marked(realTop);
      for (int depth = top.getNameCount(); depth < path.getNameCount(); depth++) {
        Path next = place.folder.resolve(path.getName(depth));
        if (Files.isSymbolicLink(next)) {
          Path real = realPath(next);
          place = real.startsWith(realTop) ? descend(realTop, real) : outside(real);
        } else {
          // By its name, or by its place in an archive further down.
          boolean isPart =
              isPart(path.subpath(top.getNameCount(), depth + 1))
                  || isPart(place.top.relativize(next));
          place = step(place, next, isPart);
        }
      }
      return place;
    }

    private Place marked(Path real) throws IOException {
      VolumeMarker marker = VolumeMarker.in(real).orElseThrow(() -> unmarked(real));
      if (!marker.belongsIn(real, mounts())) {
        throw new IOException(
            "the marker in %s was copied or moved there from %s. %s"
                .formatted(real, marker.path(), advice(real)));
      } else if (newestMs.merge(real, marker.madeMs(), Math::max) != marker.madeMs()) {
        throw new IOException(
            "the volume of %s is not mounted: a folder that was marked earlier shows there. If that is meant, start again"
                .formatted(real));
      }
      return new Place(real, real, marker);
    }

    private Place step(Place above, Path folder, boolean isPart) throws IOException {
      FolderRegister register = above.register();
      Optional<String> named = register.volumeAt(folder);
      if (named.isPresent()) {
        if (!VolumeMarker.in(folder).map(VolumeMarker::id).equals(named)) {
          throw new IOException(
              "the volume at %s is not mounted, or is a new one. %s. If it is gone for good, remove %s"
                  .formatted(folder, advice(folder), register.volumeEntry(folder)));
        }
        return marked(folder);
      } else if (VolumeMarker.isIn(folder)) {
        Place own = marked(folder);
        note(() -> register.addVolume(folder, own.marker.id()));
        return own;
      } else if (mounts().hasVolumeAt(folder)) {
        // Or the folder beneath would pass once this has gone.
        note(() -> register.addVolume(folder, ""));
        throw unmarked(folder);
      } else if ((isPart || writes) && !register.isPlain(folder)) {
        admit(register, folder);
      }
      return new Place(folder, above.top, above.marker);
    }

    /** A folder is noted before it is made, so a bare one without a note is someone else's. */
    private void admit(FolderRegister register, Path folder) throws IOException {
      if (Files.isDirectory(folder) && isBare(folder)) {
        if (!register.isPlain(folder)) {
          throw new IOException(
              "%s has no archive's files and evbuf didn't make it, so its volume may not be mounted. If it is a plain folder, remove it or mark it. %s"
                  .formatted(folder, advice(folder)));
        }
      } else if (writes || Files.exists(folder)) {
        note(() -> register.addPlain(folder));
      }
    }

    /** A reader may have no right to write. */
    private void note(Note note) throws IOException {
      try {
        note.write();
      } catch (IOException failure) {
        if (writes) {
          throw failure;
        }
        LOG.debug("Can't note a folder of {}", given, failure);
      }
    }
  }

  /** As a mount point is, which may have other mount points, or a note that says what it is. */
  private static boolean isBare(Path folder) throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
      for (Path entry : entries) {
        if (Files.isSymbolicLink(entry)
            || entry.endsWith(VolumeMarker.FOLDER)
            || Leaving.nameOf(entry).endsWith(".h5")
            || Manifest.isAt(entry)
            || (Files.isDirectory(entry) && Files.isReadable(entry) && !isBare(entry))) {
          return false;
        }
      }
      return true;
    } catch (DirectoryIteratorException failure) {
      throw failure.getCause();
    }
  }

  private static IOException unmarked(Path folder) {
    return new IOException(
        "%s has no marker: its volume is not mounted, or it is new to evbuf. %s"
            .formatted(folder, advice(folder)));
  }

  /** It names no mount point: the one in sight may be that of the disk beneath. */
  private static String advice(Path folder) {
    return "Mount its volume, and if that doesn't help, run once: evbuf mark-volume '%s' --on MOUNT_POINT"
        .formatted(folder);
  }

  /**
   * Where a folder is, or would be made, once links are followed.
   *
   * @throws IOException if a link or a {@code ..} on the way leads nowhere
   */
  public static Path realPath(Path folder) throws IOException {
    Path whole = folder.toAbsolutePath();
    Path existing = existingPart(whole);
    if (Files.isSymbolicLink(existing) && !Files.exists(existing)) {
      throw new IOException(
          "the link %s leads to %s, which is not there"
              .formatted(existing, Files.readSymbolicLink(existing)));
    }
    for (int name = existing.getNameCount(); name < whole.getNameCount(); name++) {
      if (whole.getName(name).toString().equals("..")) {
        throw new IOException(
            "%s leads nowhere, as the folder before its .. is not there".formatted(folder));
      }
    }
    return existing.toRealPath().resolve(existing.relativize(whole)).normalize();
  }

  static Path existingPart(Path path) {
    Path parent = path.getParent();
    return Files.exists(path, NOFOLLOW_LINKS) || parent == null ? path : existingPart(parent);
  }
}
