package org.evbuf.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.evbuf.server.peer.Marker;
import org.evbuf.server.peer.Markers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each identity's {@link Marker} in a mapped file on tmpfs, so that a store to it takes no
 * system call. The path of the node's data folder follows the marker, to tell when it is litter.
 */
public final class MarkerFiles implements Markers {
  private static final Logger LOG = LoggerFactory.getLogger(MarkerFiles.class);

  /** Up to so many are kept even if their folders are gone, since a folder may have been moved. */
  static final int KEPT = 256;

  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");

  private final Path parent;
  private final Path dataFolder;

  public MarkerFiles(Path dataFolder) {
    this(SHARED_MEMORY, dataFolder);
  }

  MarkerFiles(Path parent, Path dataFolder) {
    this.parent = parent;
    this.dataFolder = dataFolder.toAbsolutePath().normalize();
  }

  /** Where the marker of a node that runs as this process's user is. */
  public static Path fileOf(long node) throws IOException {
    return fileIn(usersFolderIn(SHARED_MEMORY), node);
  }

  private static Path usersFolderIn(Path parent) throws IOException {
    return parent.resolve("evbuf-" + user());
  }

  private static Path fileIn(Path folder, long node) {
    return folder.resolve("%016x".formatted(node));
  }

  /** The number, since a user in a container may have no name. */
  private static Object user() throws IOException {
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
      return lines
          .filter(line -> line.startsWith("Uid:"))
          .map(line -> Integer.parseUnsignedInt(line.split("\\s+", -1)[2]))
          .findFirst()
          .orElseThrow(() -> new IOException("/proc/self/status names no user"));
    }
  }

  @Override
  public ByteBuffer of(long node) {
    try {
      Path folder = usersFolderIn(parent);
      prepare(folder);
      Path file = fileIn(folder, node);
      ByteBuffer marker = map(file);
      sweep(folder, file);
      return marker;
    } catch (IOException e) {
      LOG.warn(
          "This node can keep no marker in {}, so each restart will wait as one after a reboot"
              + " does. See \"Restart a node\" in docs/operations.md: {}",
          parent,
          e.toString());
      return NONE.of(node);
    }
  }

  private void prepare(Path folder) throws IOException {
    if (!Files.getFileStore(parent).type().equals("tmpfs")) {
      throw new IOException(parent + " is not a tmpfs, and so might outlast a reboot");
    }
    Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(PRIVATE));
    if (!Files.getAttribute(folder, "unix:uid", NOFOLLOW_LINKS).equals(user())
        || !Files.getPosixFilePermissions(folder, NOFOLLOW_LINKS).equals(PRIVATE)) {
      throw new IOException(folder + " is not a folder that only this user can open");
    }
  }

  private ByteBuffer map(Path file) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, Set.of(CREATE, READ, WRITE), OwnerOnly.FILE)) {
      // The marker ends in the page where the path begins. So a full tmpfs fails this write, and
      // no later store.
      ByteBuffer path = UTF_8.encode(dataFolder.toString());
      long size = (long) Marker.BYTES + path.remaining();
      while (path.hasRemaining()) {
        channel.write(path, size - path.remaining());
      }
      return channel.truncate(size).map(FileChannel.MapMode.READ_WRITE, 0, Marker.BYTES);
    }
  }

  private void sweep(Path folder, Path own) {
    try (Stream<Path> listed = Files.list(folder)) {
      List<Path> others = listed.filter(file -> !file.equals(own)).toList();
      if (others.size() >= KEPT) {
        for (Path file : others) {
          deleteIfLitter(file);
        }
      }
    } catch (IOException | InvalidPathException e) {
      LOG.warn("Old markers beside {} can't be deleted: {}", own, e.toString());
    }
  }

  /** It is if its folder holds no data now, or holds this identity's. */
  private void deleteIfLitter(Path file) throws IOException {
    try {
      byte[] bytes = Files.readAllBytes(file);
      if (bytes.length > Marker.BYTES) {
        Path folder = Path.of(new String(bytes, Marker.BYTES, bytes.length - Marker.BYTES, UTF_8));
        if (folder.equals(dataFolder) || Files.notExists(DataFolder.fileIn(folder))) {
          Files.delete(file);
        }
      }
    } catch (NoSuchFileException e) {
      LOG.debug("Another node has deleted {}", file, e);
    }
  }
}
