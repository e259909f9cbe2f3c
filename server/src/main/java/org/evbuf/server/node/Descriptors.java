package org.evbuf.server.node;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import java.io.File;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;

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
    return ProcessHandle.allProcesses().anyMatch(process -> find(process, writes).isPresent());
  }

  /** The only path left to a file of this process, if it has been deleted. */
  static Optional<Path> ofDeleted(Object fileKey) {
    return find(
        ProcessHandle.current(),
        link ->
            fileKey.equals(Files.getAttribute(link, "fileKey"))
                && Files.getAttribute(link, "unix:nlink").equals(0));
  }

  private static Optional<Path> find(ProcessHandle process, DirectoryStream.Filter<Path> wanted) {
    File[] links = new File("/proc/" + process.pid() + "/fd").listFiles();
    for (File link : Objects.requireNonNullElse(links, new File[0])) {
      try {
        if (wanted.accept(link.toPath())) {
          return Optional.of(link.toPath());
        }
      } catch (IOException ignored) {
        // It has been closed since it was listed.
      }
    }
    return Optional.empty();
  }
}
