package org.evbuf.server.node;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's data file, which another process keeps open. So if it is deleted, it outlasts a crash of
 * the node's own. No process that runs or inspects the node may use this, as it would lose its
 * lock.
 */
public final class HeldDataFile implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(HeldDataFile.class);

  private record Open(Object key, FileChannel channel) {}

  private final Path file;
  private @Nullable Open open;

  public HeldDataFile(Path folder) {
    file = DataFolder.fileIn(folder);
  }

  /** Opens the file, unless that is done or the node has yet to make it. */
  public void hold() {
    try {
      if (open == null && Files.isRegularFile(file)) {
        open = new Open(Files.getAttribute(file, "fileKey"), FileChannel.open(file));
      }
    } catch (IOException e) {
      LOG.debug("Can't open {}", file, e);
    }
  }

  /** The only path left to it, if it has been deleted. */
  public Optional<Path> lastPath() {
    return Optional.ofNullable(open).map(Open::key).flatMap(Descriptors::ofDeleted);
  }

  /** What an operator must do, once a process has the deleted file as its standard input. */
  public String rescueFrom(ProcessHandle keeper) {
    return DeletedDataException.advice(file, keeper, Path.of("/proc/" + keeper.pid(), "fd/0"));
  }

  /** Likewise, for each deleted data file that some process has open in any way. */
  public static List<String> rescuesFrom(ProcessHandle process) {
    return Descriptors.ofDeleted(process, DataFolder.FILE_NAME).entrySet().stream()
        .map(deleted -> DeletedDataException.advice(deleted.getKey(), process, deleted.getValue()))
        .toList();
  }

  @Override
  public void close() {
    try {
      if (open != null) {
        open.channel.close();
      }
    } catch (IOException e) {
      LOG.debug("Can't close {}", file, e);
    }
  }
}
