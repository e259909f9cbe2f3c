package org.evbuf.testkit;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.server.node.DataFolder;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.evbuf.server.node.Wiring;
import org.evbuf.server.store.StoreSizes;

/**
 * A cluster in this JVM, on real loopback sockets and real files, for the tests of evbuf and of
 * programs that use it.
 *
 * <pre>{@code
 * try (LocalCluster cluster = LocalCluster.start(emptyFolder, 3)) {
 *   ... connect to cluster.addresses() ...
 * }
 * }</pre>
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int POLL_MS = 20;

  private final Path folder;
  private final long capacityBytes;
  private final List<String> addresses = new ArrayList<>();
  private final Map<Integer, Node> running = new ConcurrentHashMap<>();
  private final Map<Role, Credentials> secured = new ConcurrentHashMap<>();

  private LocalCluster(Path folder, long capacityBytes) {
    this.folder = folder;
    this.capacityBytes = capacityBytes;
  }

  /** The smallest nodes, with three replicas, or one if there are fewer than three nodes. */
  public static LocalCluster start(Path folder, int nodes) throws IOException {
    return start(folder, shapeOf(nodes), StoreSizes.MIN_CAPACITY_BYTES, false);
  }

  /** As {@link #start(Path, int)}, with new credentials and TLS. */
  public static LocalCluster startSecured(Path folder, int nodes) throws IOException {
    return start(folder, shapeOf(nodes), StoreSizes.MIN_CAPACITY_BYTES, true);
  }

  /** Forms a cluster in a folder that holds none, and returns when every group has an owner. */
  public static LocalCluster start(
      Path folder, ClusterMap.Shape shape, long capacityBytes, boolean secured) throws IOException {
    LocalCluster cluster = new LocalCluster(folder, capacityBytes);
    try {
      if (secured) {
        cluster.secure();
      }
      cluster.form(shape);
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.running.values().forEach(Node::close);
      throw e;
    }
  }

  public static ClusterMap.Shape shapeOf(int nodes) {
    return new ClusterMap.Shape(nodes, nodes < 3 ? 1 : 3, 2);
  }

  private void secure() throws IOException {
    Credentials.generate(credentialsFolder(), true, List.of());
    for (Role role : Role.values()) {
      secured.put(role, Credentials.load(Credentials.fileOf(credentialsFolder(), role)));
    }
  }

  private void form(ClusterMap.Shape shape) throws IOException {
    for (int i = 0; i < shape.nodes(); i++) {
      addresses.add("127.0.0.1:" + PortPool.reserve(1));
    }
    startAndForm(shape);
  }

  /** Empties every node, and forms another cluster at the same addresses. */
  public void formAnew() throws IOException {
    for (int i = 0; i < addresses.size(); i++) {
      wipe(i);
    }
    startAndForm(shapeOf(addresses.size()));
  }

  private void startAndForm(ClusterMap.Shape shape) throws IOException {
    for (int i = 0; i < shape.nodes(); i++) {
      restart(i);
    }
    try (Caller operator = new Caller(credentials(Role.OPERATOR))) {
      await(
          "forming the cluster",
          () -> isFormed(operator.call(address(0), new Request.Form(shape))));
    }
    awaitOwners();
  }

  private static boolean isFormed(Reply reply) throws IOException {
    if (reply instanceof Reply.Refused refused) {
      throw new IOException("forming the cluster was refused: " + refused.message());
    }
    return reply instanceof Reply.Done;
  }

  /** Every node's address, running or not, by index. */
  public List<String> addresses() {
    return List.copyOf(addresses);
  }

  public String address(int index) {
    return addresses.get(index);
  }

  public Path dataFolder(int index) {
    return folder.resolve("node" + index);
  }

  /** What a client of this role needs to connect, whether the cluster is secured or not. */
  public Credentials credentials(Role role) {
    return secured.getOrDefault(role, Credentials.none(role));
  }

  /** Where a secured cluster's credentials are, for {@link Credentials#fileOf}. */
  public Path credentialsFolder() {
    return folder.resolve("credentials");
  }

  /** Throws {@link IllegalStateException} if the node has been stopped. */
  public Node node(int index) {
    Node node = running.get(index);
    if (node == null) {
      throw new IllegalStateException("node " + index + " isn't running");
    }
    return node;
  }

  /**
   * Stops a node as a crash would, if it is running.
   *
   * @throws IllegalStateException if it had already stopped by itself
   */
  public void stop(int index) {
    Node node = running.remove(index);
    if (node != null) {
      node.close();
      if (node.failure().isPresent()) {
        throw new IllegalStateException("node " + index + " had failed", node.failure().get());
      }
    }
  }

  /** Starts a node on its folder and address, after stopping it if it is running. */
  public void restart(int index) throws IOException {
    restart(index, Wiring.DIRECT);
  }

  /** As {@link #restart(int)}, with a means of injecting faults. */
  public void restart(int index, Wiring wiring) throws IOException {
    stop(index);
    NodeOptions options =
        NodeOptions.of(dataFolder(index), capacityBytes, address(index))
            .withSeeds(addresses)
            .withCredentials(credentials(Role.NODE));
    running.put(index, Node.start(options, wiring));
  }

  /** Stops a node and empties its disk, so that it restarts as a new one. */
  public void wipe(int index) throws IOException {
    stop(index);
    Files.deleteIfExists(DataFolder.fileIn(dataFolder(index)));
  }

  /** Waits until the running nodes all know the groups, and each group has one of them as owner. */
  public void awaitOwners() throws IOException {
    await("finding every group an owner", this::everyGroupHasAnOwner);
  }

  private interface Condition {
    boolean holds() throws IOException;
  }

  private static void await(String what, Condition condition) throws IOException {
    long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.holds()) {
      if (System.nanoTime() - deadlineNs > 0) {
        throw new IOException(what + " took over " + PATIENCE.toSeconds() + " s");
      }
      try {
        Thread.sleep(POLL_MS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException(what + " was interrupted");
      }
    }
  }

  private boolean everyGroupHasAnOwner() {
    Set<Integer> owned =
        running.values().stream()
            .flatMap(node -> node.report().replicas().stream())
            .filter(NodeReport.Replica::owner)
            .map(NodeReport.Replica::group)
            .collect(Collectors.toSet());
    return running.values().stream()
        .map(node -> node.map().groups())
        .allMatch(groups -> groups.size() > 1 && groups.size() == owned.size());
  }

  /**
   * Stops every node, and leaves the folders.
   *
   * @throws IllegalStateException if one had stopped by itself, so that no test overlooks that
   */
  @Override
  public void close() {
    running.values().forEach(Node::close);
    List.copyOf(running.keySet()).forEach(this::stop);
  }
}
