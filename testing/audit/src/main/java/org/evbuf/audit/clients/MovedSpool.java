package org.evbuf.audit.clients;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The folder of the archivers that move their files on. Each run's part of it is a link into a
 * volume. That is a link too, so that it can be unmounted without privileges.
 */
public record MovedSpool(Path folder, Path volume, Path disk, Consumer<Path> mark) {
  public static MovedSpool in(Path dir, Consumer<Path> mark) throws IOException {
    Path whole = dir.toAbsolutePath();
    MovedSpool spool =
        new MovedSpool(
            Files.createDirectories(whole.resolve("moved")),
            whole.resolve("volume"),
            Files.createDirectories(whole.resolve("disk")),
            mark);
    spool.mount();
    return spool;
  }

  public void mount() throws IOException {
    Files.createSymbolicLink(volume, disk);
  }

  public void unmount() throws IOException {
    Files.delete(volume);
  }

  void addRun(long run) {
    try {
      mark.accept(disk.resolve("run-" + run));
      Files.createSymbolicLink(folder.resolve("run-" + run), volume.resolve("run-" + run));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether a file or manifest of the run has yet to be moved. */
  boolean holds(long run) {
    try (Stream<Path> files = Files.walk(disk.resolve("run-" + run))) {
      return files.map(Path::toString).anyMatch(name -> name.matches(".*\\.(h5|json)"));
    } catch (IOException | UncheckedIOException movedMeanwhile) {
      return true;
    }
  }
}
