package org.evbuf.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JacksonException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap.Shape;

/**
 * The folder of a one-machine cluster, locked against other starts and stops while it is open.
 *
 * <pre>
 * cluster.json  cluster.lock  node0/  node0.log  node1/  node1.log ...
 * </pre>
 */
final class ClusterFolder implements AutoCloseable {
  private static final String LAYOUT_FILE = "cluster.json";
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

  static boolean holdsCluster(Path folder) {
    return Files.exists(folder.resolve(LAYOUT_FILE));
  }

  Optional<Layout> layout() throws IOException {
    Path file = path.resolve(LAYOUT_FILE);
    try {
      return Files.exists(file)
          ? Optional.of(Output.Json.MAPPER.readValue(file.toFile(), Layout.class))
          : Optional.empty();
    } catch (JacksonException e) {
      throw new Failure(file + " is damaged: " + e.getOriginalMessage(), e);
    }
  }

  void create(Layout layout) throws IOException {
    for (int node = 0; node < layout.nodes; node++) {
      for (Path taken : List.of(dataOf(node), logOf(node))) {
        if (Files.exists(taken)) {
          throw new Failure(taken + " exists without a " + LAYOUT_FILE + ". Use another --dir");
        }
      }
    }
    Path draft = path.resolve(LAYOUT_FILE + ".new");
    Files.writeString(draft, Output.Json.of(layout) + "\n", CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(draft, path.resolve(LAYOUT_FILE), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Undoes {@link #create} and what the nodes wrote. Only for a cluster that was never ready. */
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
    Files.deleteIfExists(path.resolve(LAYOUT_FILE));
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
