package org.evbuf.archive;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * A file that tells an archive's folder from whatever shows at its path while its volume is away.
 * Only an operator {@linkplain Marking makes} one. It counts only where it was made, since a copy
 * may have landed beneath a mount point.
 *
 * @param path the folder's real one, as whoever marked it saw it
 * @param place the folder's path in its file system, or empty if that isn't a local one
 * @param inode that of the marker's own folder, which {@code chown} keeps
 * @param changed the change time of that, for file systems that number their files at each mount
 */
record VolumeMarker(String id, long madeMs, String path, String place, long inode, String changed) {
  static final String FOLDER = ".evbuf-archive";

  /** Without an extension, since programs find manifests by theirs. */
  static final Path FILE = Path.of(FOLDER, "marker");

  static boolean isIn(Path folder) {
    return Files.exists(folder.resolve(FILE), NOFOLLOW_LINKS);
  }

  /** Nothing if there is none, or only a damaged one. */
  static Optional<VolumeMarker> in(Path folder) throws IOException {
    try {
      return parse(Files.readAllBytes(folder.resolve(FILE)));
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
  }

  private static Optional<VolumeMarker> parse(byte[] json) throws IOException {
    try {
      return Optional.ofNullable(
          Manifest.JSON
              .readerFor(VolumeMarker.class)
              .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
              .readValue(json));
    } catch (JacksonException damaged) {
      return Optional.empty();
    }
  }

  /** Replaces any other. All may read it, as root often marks a folder for another user. */
  static VolumeMarker makeIn(Path real, MountInfo mounted) throws IOException {
    removeFrom(real);
    Path own = Files.createDirectories(real.resolve(FOLDER));
    Path file = Files.createFile(real.resolve(FILE));
    try {
      Files.setAttribute(own, "unix:mode", 0755);
      Files.setAttribute(file, "unix:mode", 0644);
    } catch (IOException noModes) {
      // A file system without modes has the same for all files.
    }
    Map<String, Object> stamp = stampOf(real);
    VolumeMarker marker =
        new VolumeMarker(
            UUID.randomUUID().toString(),
            System.currentTimeMillis(),
            real.toString(),
            mounted.placeOf(real),
            (long) stamp.getOrDefault("ino", 0L),
            String.valueOf(stamp.get("ctime")));
    Files.write(file, Manifest.JSON.writeValueAsBytes(marker), WRITE, SYNC);
    OpenFolder.force(own);
    OpenFolder.force(real);
    return marker;
  }

  static void removeFrom(Path folder) throws IOException {
    if (Files.deleteIfExists(folder.resolve(FILE))) {
      OpenFolder.force(folder.resolve(FOLDER));
    }
  }

  private static Map<String, Object> stampOf(Path folder) throws IOException {
    return Files.readAttributes(folder.resolve(FOLDER), "unix:ino,ctime");
  }

  /** Whether it was made in this folder, and was neither copied nor moved there. */
  boolean belongsIn(Path real, MountInfo mounted) throws IOException {
    Map<String, Object> stamp = stampOf(real);
    String now = mounted.placeOf(real);
    return (stamp.containsValue(inode) || changed.equals(String.valueOf(stamp.get("ctime"))))
        && (place.isEmpty() || now.isEmpty() || place.equals(now));
  }

  boolean liesIn(OpenFolder folder) throws IOException {
    return parse(folder.read(FILE).orElse(new byte[0])).equals(Optional.of(this));
  }
}
