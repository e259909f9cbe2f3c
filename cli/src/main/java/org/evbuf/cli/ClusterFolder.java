package org.evbuf.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap.Shape;
import org.evbuf.server.inspect.StoredGroups;
import org.evbuf.server.node.DataFolder;
import org.evbuf.server.node.FileDisk;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.server.store.UnusableDiskException;

/**
 * The folder of a one-machine cluster, locked against other starts and stops while it is open.
 *
 * <pre>
 * cluster.json  cluster.lock  node0/  node0.log  node1/  node1.log ...
 * </pre>
 */
final class ClusterFolder implements AutoCloseable {
  private static final String LOCK_FILE = "cluster.lock";

  /**
   * What the first start fixes.
   *
   * @param httpPort 0 for none
   * @param credentialsDir empty for none
   */
  record Layout(
      int nodes, int port, long capacityBytes, int replicas, int httpPort, String credentialsDir) {
    Shape shape() {
      return new Shape(nodes, replicas, Shape.DEFAULT_GROUPS_PER_NODE);
    }

    String address(int node) {
      return "127.0.0.1:" + (port + node);
    }

    List<String> addresses() {
      return IntStream.range(0, nodes).mapToObj(this::address).toList();
    }
  }

  private final Path path;
  private final FileChannel lock;

  ClusterFolder(Path folder) throws IOException {
    // Nodes are recognised by their folder's name, so it must have only one.
    path = Files.createDirectories(folder.toAbsolutePath()).toRealPath();
    lock = FileChannel.open(path.resolve(LOCK_FILE), CREATE, WRITE);
    lock.lock();
  }

  static SetupFile setupIn(Path folder) {
    return new SetupFile(folder, "cluster");
  }

  static boolean holdsCluster(Path folder) {
    return Files.exists(setupIn(folder).path());
  }

  Optional<Layout> layout() throws IOException {
    return setupIn(path).read(Layout.class);
  }

  /** By node number. */
  Map<Integer, ProcessHandle> running(int nodes) {
    return NodeProcesses.running(IntStream.range(0, nodes).mapToObj(this::dataOf).toList());
  }

  void create(Layout layout) throws IOException {
    for (int node = 0; node < layout.nodes; node++) {
      for (Path taken : List.of(dataOf(node), logOf(node))) {
        if (Files.exists(taken)) {
          throw new Failure(taken + " exists without a cluster.json. Use another --dir");
        }
      }
    }
    NodeCapacities.forget(path);
    setupIn(path).write(layout);
  }

  NodeCapacities capacities(Layout layout) {
    return new NodeCapacities(path, layout.capacityBytes);
  }

  /** Whether the stopped nodes' disks show that nothing can have been saved on them. */
  boolean holdsNoGroup(Layout layout) {
    return IntStream.range(0, layout.nodes).allMatch(this::isBlank);
  }

  /** Whether a stopped node's disk shows that it holds no group. */
  boolean isBlank(int node) {
    if (!Files.exists(DataFolder.fileIn(dataOf(node)))) {
      return true;
    }
    try (FileDisk disk = DataFolder.openReadOnly(dataOf(node))) {
      StoredGroups stored = new StoredGroups(disk, StoreSizes.of(disk));
      return stored.groups().isEmpty() && stored.damage().isEmpty();
    } catch (IOException | UncheckedIOException | UnusableDiskException unreadable) {
      return false;
    }
  }

  /** Undoes {@link #create} and what the nodes wrote. Only if it {@link #holdsNoGroup}. */
  void erase(Layout layout) throws IOException {
    for (int node = 0; node < layout.nodes; node++) {
      if (Files.exists(dataOf(node))) {
        try (Stream<Path> files = Files.walk(dataOf(node))) {
          for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
            Files.delete(file);
          }
        }
      }
      Files.deleteIfExists(logOf(node));
    }
    Files.deleteIfExists(setupIn(path).path());
  }

  Path dataOf(int node) {
    return path.resolve("node" + node);
  }

  Path logOf(int node) {
    return path.resolve("node" + node + ".log");
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
