package org.evbuf.archive;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An empty file that is kept open, so that no later mount can get the id of the mount that holds
 * it. A mount keeps its id while it is moved or covered, so the draft must have that id too. No
 * rename leaves a mount, so the finished file is then on it.
 */
final class MountPin implements Closeable {
  private static final String ID_FIELD = "mnt_id:";

  /** Finds the mount of an open file that has a unique name, unless the kernel doesn't tell. */
  interface Kernel {
    Optional<String> mountOf(Path open) throws IOException;
  }

  private final Path file;
  private final Kernel kernel;
  private final FileChannel channel;
  private Optional<String> draftsMount = Optional.empty();

  MountPin(Path file, Kernel kernel) throws IOException {
    this.file = file;
    this.kernel = kernel;
    channel = FileChannel.open(file, Set.of(CREATE_NEW, WRITE), Access.OWNER.ofFile());
  }

  /** Call it while the draft is open. */
  void noteDraft(Path draft) throws IOException {
    draftsMount = kernel.mountOf(draft);
  }

  /** Fails unless this and the draft are on a volume that was found since they were made. */
  void requireOn(Volumes.Volume volume) throws IOException {
    // A chroot's own mount isn't listed.
    if (!volume.mountId().isEmpty()
        && !Stream.of(kernel.mountOf(file), draftsMount)
            .flatMap(Optional::stream)
            .allMatch(volume.mountId()::equals)) {
      throw new IOException(
          "the volume of %s was not mounted all the while".formatted(file.getParent()));
    }
  }

  /** As proc_pid_fdinfo(5) tells it. */
  static Optional<String> mountOf(Path open) throws IOException {
    File[] descriptors = new File("/proc/self/fd").listFiles();
    for (File descriptor : Objects.requireNonNullElse(descriptors, new File[0])) {
      if (targetOf(descriptor).contains("/" + open.getFileName())) {
        return Files.readAllLines(Path.of("/proc/self/fdinfo", descriptor.getName())).stream()
            .filter(line -> line.startsWith(ID_FIELD))
            .map(line -> line.substring(ID_FIELD.length()).strip())
            .findFirst();
      }
    }
    return Optional.empty();
  }

  private static String targetOf(File descriptor) {
    try {
      return Files.readSymbolicLink(descriptor.toPath()).toString();
    } catch (IOException closedSinceItWasListed) {
      return "";
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(file);
  }
}
