package org.evbuf.archive;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Finds the blocks whose files a folder takes in, and whose manifests nobody is there to write. */
final class OwedManifests {
  private OwedManifests() {}

  /**
   * It goes by where the folders lead, and not by their names.
   *
   * @param volumes those of a folder that holds archives, is one, or lies in one
   */
  static List<String> of(Volumes volumes) throws IOException, InterruptedException {
    Set<Path> covered = new HashSet<>();
    Set<Path> archives = new TreeSet<>();
    for (Path each : ArchiveListing.of(volumes).folders()) {
      covered.add(each.toRealPath());
      for (Path path : List.of(each.toAbsolutePath(), each.toRealPath())) {
        for (Path above = path; above != null; above = above.getParent()) {
          if (Files.exists(above.resolve(BlockNotes.FOLDER), NOFOLLOW_LINKS)) {
            archives.add(above.toRealPath());
          }
        }
      }
    }
    List<String> blocks = new ArrayList<>();
    for (Path archive : archives) {
      blocks.addAll(
          BlockNotes.unattended(
              archive.resolve(BlockNotes.FOLDER),
              run ->
                  covered.contains(archive) || coversAny(covered, archive.resolve("run-" + run))));
    }
    return blocks;
  }

  /** Whether the run's folder is among them, or that of one of its streams. */
  private static boolean coversAny(Set<Path> covered, Path run) {
    try (Stream<Path> streams = Files.isDirectory(run) ? Files.list(run) : Stream.empty()) {
      for (Path each : Stream.concat(Stream.of(run), streams).toList()) {
        if (Files.isDirectory(each) && covered.contains(each.toRealPath())) {
          return true;
        }
      }
      return false;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
