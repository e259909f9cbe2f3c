package org.evbuf.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.evbuf.archive.MountInfo.Mount;

/**
 * A file that tells a volume from the folder beneath it, where a bind mount or a file server could
 * bring either. Only an operator makes one, since no program can tell which of the two it sees.
 */
final class VolumeMarker {
  static final String NAME = ".evbuf-volume";

  private VolumeMarker() {}

  static Path makeIn(Path folder) throws IOException {
    Path marker = folder.resolve(NAME);
    if (!Files.exists(marker)) {
      Files.createFile(marker, Access.within(folder).ofFile());
      ArchiveFolder.force(folder);
    }
    return marker;
  }

  /** Fails if the mount that holds a real path needs a marker, and has none on the way there. */
  static void require(Mount holder, Path real) throws IOException {
    if (holder.point().isEmpty() || holder.showsAWholeLocalFileSystem()) {
      return;
    }
    Path point = Path.of(holder.point());
    List<Path> upwards =
        Stream.iterate(real, at -> at != null && at.startsWith(point), Path::getParent).toList();
    if (upwards.stream().noneMatch(folder -> Files.exists(folder.resolve(NAME)))) {
      Path highest =
          upwards.stream().filter(Files::isWritable).reduce((low, high) -> high).orElse(point);
      throw new IOException(
          "the volume at %s is not mounted, or has no marker yet: %s is there, and may be what lies beneath it. Only if that is the right place, run once: evbuf mark-volume '%s'"
              .formatted(point, holder.shown(), highest));
    }
  }
}
