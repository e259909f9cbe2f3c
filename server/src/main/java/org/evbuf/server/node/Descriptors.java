package org.evbuf.server.node;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** The open files of the processes that this one may see, as {@code /proc} lists them. */
final class Descriptors {
  private Descriptors() {}

  static boolean anyWrites(Path file) throws IOException {
    if (!Files.exists(file)) {
      return false;
    }
    Path real = file.toRealPath();
    // By name, as following another process's link could hang on a dead file system.
    DirectoryStream.Filter<Path> writes =
        link ->
            Files.readSymbolicLink(link).equals(real)
                && Files.getPosixFilePermissions(link, NOFOLLOW_LINKS).contains(OWNER_WRITE);
    return ProcessHandle.allProcesses().anyMatch(process -> !find(process, writes).isEmpty());
  }

  /** The only path left to a file of this process, if it has been deleted. */
  static Optional<Path> ofDeleted(Object fileKey) {
    return find(
            ProcessHandle.current(),
            link -> isDeleted(link, "") && fileKey.equals(Files.getAttribute(link, "fileKey")))
        .stream()
        .findFirst();
  }

  /** By their last paths, a process's deleted files that had this name. */
  static Map<Path, Path> ofDeleted(ProcessHandle process, String name) {
    Map<Path, Path> found = new TreeMap<>();
    for (Path link : find(process, each -> isDeleted(each, "/" + name))) {
      try {
        found.putIfAbsent(Files.readSymbolicLink(link).resolveSibling(name), link);
      } catch (IOException ignored) {
        // It has been closed since it was found.
      }
    }
    return found;
  }

  /** By name first, as a look at another drive's file could hang. */
  private static boolean isDeleted(Path link, String endOfPath) throws IOException {
    return Files.readSymbolicLink(link).toString().endsWith(endOfPath + " (deleted)")
        && Files.getAttribute(link, "unix:nlink").equals(0);
  }

  private static List<Path> find(ProcessHandle process, DirectoryStream.Filter<Path> wanted) {
    List<Path> found = new ArrayList<>();
    File[] links = new File("/proc/" + process.pid() + "/fd").listFiles();
    for (File link : Objects.requireNonNullElse(links, new File[0])) {
      try {
        if (wanted.accept(link.toPath())) {
          found.add(link.toPath());
        }
      } catch (IOException ignored) {
        // It has been closed since it was listed.
      }
    }
    return found;
  }
}
