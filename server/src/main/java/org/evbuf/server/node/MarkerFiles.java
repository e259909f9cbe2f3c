package org.evbuf.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.evbuf.server.peer.Marker;
import org.evbuf.server.peer.Markers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each identity's {@link Marker} in a mapped file on tmpfs, so that a store to it takes no
 * system call. The path of the node's data folder follows the marker.
 *
 * <p>A path means something else in each container, so it can only show that a marker is needed.
 * Otherwise use decides: a node holds a shared lock on its marker, each start touches those that
 * are locked, and of the rest it deletes the least recently used.
 */
public final class MarkerFiles implements Markers {
  private static final Logger LOG = LoggerFactory.getLogger(MarkerFiles.class);

  /** So many markers of stopped nodes are kept even if their folders seem to be gone. */
  static final int KEPT = 256;

  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final Set<PosixFilePermission> PRIVATE =
      PosixFilePermissions.fromString("rwx------");

  /**
   * This process's own, and the monitor for every step here. Closing any descriptor of a file drops
   * the process's lock, so a sweep opens none of these.
   */
  private static final Map<Path, FileChannel> HELD = new HashMap<>();

  private final Path parent;
  private final Path dataFolder;
  private @Nullable Path held;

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
      synchronized (HELD) {
        release();
        ByteBuffer marker = map(hold(file));
        sweep(folder);
        return marker;
      }
    } catch (IOException e) {
      LOG.warn(
          "This node can keep no marker in {}, so each restart will wait as one after a reboot"
              + " does. See \"Restart a node\" in docs/operations.md: {}",
          parent,
          e.toString());
      return NONE.of(node);
    }
  }

  /**
   * A logout deletes an ordinary user's files there. The copy appears whole, and never over a
   * marker that another start of this identity has made meanwhile.
   */
  @Override
  public ByteBuffer renewed(ByteBuffer marker) {
    synchronized (HELD) {
      Path file = held;
      if (file == null || !Files.notExists(file)) {
        return marker;
      }
      Path draft = Path.of(file + ".new");
      try {
        prepare(file.resolveSibling(""));
        Files.deleteIfExists(draft);
        FileChannel channel =
            FileChannel.open(draft, Set.of(CREATE_NEW, READ, WRITE), OwnerOnly.FILE);
        try {
          channel.lock(0, Long.MAX_VALUE, true);
          ByteBuffer copy = map(channel).put(0, marker, 0, Marker.BYTES);
          Files.createLink(file, draft);
          // From here on the file must get every store.
          marker = copy;
          channel = Objects.requireNonNull(HELD.put(file, channel));
        } finally {
          channel.close();
          Files.deleteIfExists(draft);
        }
      } catch (IOException e) {
        LOG.debug("The deleted marker {} can't be made again", file, e);
      }
      return marker;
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

  private FileChannel hold(Path file) throws IOException {
    while (!HELD.containsKey(file)) {
      FileChannel channel = FileChannel.open(file, Set.of(CREATE, READ, WRITE), OwnerOnly.FILE);
      HELD.put(file, channel);
      held = file;
      channel.lock(0, Long.MAX_VALUE, true);
      if (Files.notExists(file)) {
        // Another node's sweep came between the opening and the lock.
        release();
      }
    }
    return Objects.requireNonNull(HELD.get(file));
  }

  @Override
  public void release() {
    synchronized (HELD) {
      try (FileChannel unused = HELD.remove(held)) {
        held = null;
      } catch (IOException e) {
        LOG.warn("A marker in {} can't be closed: {}", parent, e.toString());
      }
    }
  }

  private ByteBuffer map(FileChannel channel) throws IOException {
    // The marker ends in the page where the path begins. So a full tmpfs fails this write, and no
    // later store.
    ByteBuffer path = UTF_8.encode(dataFolder.toString());
    long size = (long) Marker.BYTES + path.remaining();
    while (path.hasRemaining()) {
      channel.write(path, size - path.remaining());
    }
    return channel.truncate(size).map(FileChannel.MapMode.READ_WRITE, 0, Marker.BYTES);
  }

  private void sweep(Path folder) {
    try (Stream<Path> listed = Files.list(folder)) {
      Map<Path, Long> usedMs = new HashMap<>();
      listed.forEach(file -> usedMs.put(file, file.toFile().lastModified()));
      List<Path> newestFirst =
          usedMs.keySet().stream().sorted(Comparator.comparing(usedMs::get).reversed()).toList();
      int spare = 0;
      for (Path file : newestFirst) {
        if (!HELD.containsKey(file) && sweep(file, spare >= KEPT)) {
          spare++;
        }
      }
    } catch (IOException | InvalidPathException e) {
      LOG.warn("Old markers in {} can't be deleted: {}", folder, e.toString());
    }
  }

  /** Returns whether nothing shows that the marker is needed, and if so may delete it. */
  private boolean sweep(Path file, boolean delete) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      if (channel.tryLock() == null) {
        Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
        return false;
      }
      boolean spare = !hasData(Channels.newInputStream(channel).readAllBytes());
      if (spare && delete) {
        Files.delete(file);
      }
      return spare;
    } catch (NoSuchFileException deletedByAnother) {
      return false;
    }
  }

  /** Whether a marker's folder, as seen from here, holds data other than this node's. */
  private boolean hasData(byte[] bytes) {
    if (bytes.length <= Marker.BYTES) {
      return false;
    }
    Path folder = Path.of(new String(bytes, Marker.BYTES, bytes.length - Marker.BYTES, UTF_8));
    return !folder.equals(dataFolder) && !Files.notExists(DataFolder.fileIn(folder));
  }
}
