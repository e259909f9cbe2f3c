package org.evbuf.warmup;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.evbuf.client.Admin;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings.StandIns;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.evbuf.server.store.StoreSizes;

/**
 * The smallest nodes, in this process and on loopback. They are secured as the real process is, but
 * with keys of their own, so neither side can take the other for its cluster. Neither keys nor data
 * are in any named file, so nothing is left behind however the process ends.
 */
final class TemporaryCluster implements AutoCloseable {
  private static final int GROUPS_PER_NODE = 4;
  private static final int POLL_MS = 50;

  private final Map<Role, Credentials> credentials = new EnumMap<>(Role.class);
  private final List<ScratchFile> files = new ArrayList<>();
  private final List<String> addresses = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();

  /**
   * Starts so many nodes, each with a copy of everything. Returns true once the run is open, or
   * false as soon as it is {@code unwanted}.
   */
  boolean form(int size, Credentials like, BooleanSupplier unwanted)
      throws IOException, InterruptedException {
    if (like.secured()) {
      credentials.putAll(Credentials.inMemory(like.tls()));
    }
    for (int i = 0; i < size; i++) {
      if (unwanted.getAsBoolean()) {
        return false;
      }
      files.add(new ScratchFile());
      addresses.add(freeAddress());
      nodes.add(start(i));
    }
    try (EvbufClient operator = EvbufClient.connect(clientOptions(Role.OPERATOR))) {
      Admin admin = operator.admin();
      admin.form(addresses.get(0), new ClusterMap.Shape(size, size, GROUPS_PER_NODE)).join();
      while (nodes.stream().anyMatch(node -> node.map().groups().size() <= 1)) {
        if (unwanted.getAsBoolean()) {
          return false;
        }
        Thread.sleep(POLL_MS);
      }
      admin.openRun(Load.RUN, Load.SETTINGS).join();
      admin.openRun(Load.JUDGED_RUN, Load.SETTINGS.withStandIns(StandIns.ALWAYS)).join();
      return true;
    } catch (CompletionException e) {
      throw new IOException("its temporary cluster didn't form", e);
    }
  }

  /** One that the kernel picks, since a port of our choice could be a real node's. */
  private static String freeAddress() throws IOException {
    try (ServerSocket probe =
        new ServerSocket(0, 1, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}))) {
      return "127.0.0.1:" + probe.getLocalPort();
    }
  }

  private Node start(int index) throws IOException {
    return Node.start(
        NodeOptions.of(Path.of("warm-up"), StoreSizes.MIN_CAPACITY_BYTES, addresses.get(index))
            .withSeeds(addresses.subList(0, 1))
            .withCredentials(credentials(Role.NODE)),
        files.get(index));
  }

  List<Node> nodes() {
    return List.copyOf(nodes);
  }

  ClientOptions clientOptions(Role role) {
    return ClientOptions.of(addresses).withCredentials(credentials(role));
  }

  private Credentials credentials(Role role) {
    return credentials.getOrDefault(role, Credentials.none(role));
  }

  /** Crashes the last node and starts it again: its groups fail over, and it catches up. */
  void restartOne() throws IOException {
    int last = nodes.size() - 1;
    nodes.get(last).close();
    nodes.set(last, start(last));
  }

  /** Throws if a node has stopped by itself. */
  void checkRunning() throws IOException {
    for (Node node : nodes) {
      if (node.failure().isPresent()) {
        throw new IOException("a temporary node stopped", node.failure().get());
      }
    }
  }

  @Override
  public void close() throws IOException {
    nodes.forEach(Node::close);
    for (ScratchFile file : files) {
      file.close();
    }
  }
}
