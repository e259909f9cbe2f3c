package org.evbuf.warmup;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.evbuf.client.Admin;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.server.node.DataFolder;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.evbuf.server.store.StoreSizes;

/**
 * The smallest nodes, in this process and on loopback. They are secured as the real process is, but
 * with keys of their own, so neither side can take the other for its cluster.
 */
final class TemporaryCluster implements AutoCloseable {
  private static final int GROUPS_PER_NODE = 4;
  private static final int POLL_MS = 50;

  private final Map<Role, Credentials> credentials = new EnumMap<>(Role.class);
  private final List<ScratchFile> files = new ArrayList<>();
  private final List<String> addresses = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();

  /** A gateway reads its host's key from here when it starts. */
  private final TemporaryFolder keys = TemporaryFolder.create();

  /** A cluster of no nodes, until {@link #form}. */
  TemporaryCluster() throws IOException {}

  /** Starts so many nodes, each with a copy of everything, and returns once the run is open. */
  void form(int size, Credentials like, Deadline deadline)
      throws IOException, InterruptedException {
    if (like.secured()) {
      Credentials.generate(keys.path(), like.tls(), List.of());
      for (Role role : Role.values()) {
        credentials.put(role, Credentials.load(Credentials.fileOf(keys.path(), role)));
      }
    }
    for (int i = 0; i < size; i++) {
      files.add(new ScratchFile());
      addresses.add(freeAddress());
      nodes.add(start(i));
    }
    try (EvbufClient operator = EvbufClient.connect(clientOptions(Role.OPERATOR))) {
      Admin admin = operator.admin();
      admin.form(addresses.get(0), new ClusterMap.Shape(size, size, GROUPS_PER_NODE)).join();
      while (nodes.stream().anyMatch(node -> node.map().groups().size() <= 1)) {
        if (deadline.passed()) {
          throw new IOException("its temporary cluster didn't form in time");
        }
        Thread.sleep(POLL_MS);
      }
      admin.openRun(Load.RUN, Load.SETTINGS).join();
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
    try (TemporaryFolder folder = TemporaryFolder.create();
        RandomAccessFile sparse =
            new RandomAccessFile(DataFolder.fileIn(folder.path()).toFile(), "rw")) {
      sparse.setLength(StoreSizes.MIN_CAPACITY_BYTES);
      return Node.start(
          NodeOptions.of(folder.path(), NodeOptions.AS_ON_DISK, addresses.get(index))
              .withSeeds(addresses.subList(0, 1))
              .withCredentials(credentials(Role.NODE)),
          files.get(index));
    }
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
    keys.close();
  }
}
