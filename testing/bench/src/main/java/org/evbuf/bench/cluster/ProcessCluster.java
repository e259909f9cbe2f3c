package org.evbuf.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.evbuf.bench.record.UsageLog;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Workload;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.jspecify.annotations.Nullable;

/**
 * A workload's nodes as processes on this machine. Closing it, or ending the JVM, leaves nothing.
 */
public final class ProcessCluster implements AutoCloseable {
  /** Below the ports of outgoing connections, one of which could take a killed node's. */
  private static final int FIRST_PORT = 29_000;

  private static final int PORTS = 3_700;
  private static final int SEEDS = 5;
  private static final Duration EXIT_WAIT = Duration.ofSeconds(5);

  private final Path folder;
  private final ReservedPorts ports;
  private final Workload workload;
  private final Cores cores = Cores.allowed();
  private final List<NodeProcess> nodes = new ArrayList<>();
  private final List<String> deaths = new CopyOnWriteArrayList<>();
  private final Thread onShutdown = new Thread(this::remove, "bench-cleanup");

  /**
   * Prepares the nodes in a new folder under {@code parent}.
   *
   * @param logFolder null to remove the nodes' logs with their data
   */
  public ProcessCluster(
      Workload workload, Path parent, @Nullable Path logFolder, Consumer<String> notes)
      throws IOException {
    long neededBytes = diskBytes(workload);
    long freeBytes = freeBytes(parent);
    if (neededBytes > freeBytes) {
      throw new BenchException(
          "the nodes need %,d MiB, but %s has %,d MiB free: lower --scale or choose another --data"
              .formatted(neededBytes >> 20, parent, freeBytes >> 20));
    }
    ports = new ReservedPorts(workload.cluster().nodes(), FIRST_PORT, PORTS);
    List<String> addresses = ports.addresses();

    folder = Files.createTempDirectory(parent.toAbsolutePath(), "evbuf-bench-");
    this.workload = workload;
    if (workload.cluster().tls()) {
      Credentials.generate(NodeSetup.credentialsIn(folder), true, List.of());
    }
    NodeSetup setup =
        new NodeSetup(
            workload,
            folder,
            Objects.requireNonNullElse(logFolder, folder),
            addresses.size(),
            addresses.subList(0, Math.min(SEEDS, addresses.size())),
            null);
    for (String address : addresses) {
      nodes.add(new NodeProcess(nodes.size(), address, setup, notes.andThen(deaths::add)));
    }
    Runtime.getRuntime().addShutdownHook(onShutdown);
  }

  /** The disk space that a workload's nodes take. */
  public static long diskBytes(Workload workload) {
    return workload.cluster().nodes() * NodeSetup.capacityBytes(workload);
  }

  /** Creates the folder if need be. */
  public static long freeBytes(Path parent) throws IOException {
    return Files.getFileStore(Files.createDirectories(parent)).getUsableSpace();
  }

  /** Starts all nodes at once, and returns when they listen. */
  public void start() throws IOException, InterruptedException {
    setApart();
    for (NodeProcess node : nodes) {
      node.start();
    }
    for (NodeProcess node : nodes) {
      if (!node.awaitReady()) {
        throw new BenchException(node + " didn't start");
      }
    }
  }

  /** A thief takes from all that runs on a core, so its victims get cores of their own. */
  private void setApart() throws IOException {
    List<Integer> victims = Targets.ofTheft(workload);
    if (workload.cluster().cores() > 0) {
      if (!victims.isEmpty()) {
        throw new BenchException("cluster.cores can't be used with the fault steal");
      }
      List<Cores> parts = cores.split(workload.cluster().cores());
      nodes.forEach(node -> node.confineTo(parts.get(0)));
      parts.get(1).confineThisProcess();
    } else if (!victims.isEmpty()) {
      List<Cores> parts = cores.setApart(victims.size(), nodes.size());
      for (int i = 0; i < victims.size(); i++) {
        nodes.get(victims.get(i)).confineTo(parts.get(i));
      }
      parts.get(victims.size()).confineThisProcess();
    }
  }

  /** The addresses of all nodes, so that a client finds one whichever are down. */
  public List<String> addresses() {
    return nodes.stream().map(NodeProcess::address).toList();
  }

  /** The operator's file, or empty without TLS. */
  public String credentials() {
    return workload.cluster().tls()
        ? Credentials.fileOf(NodeSetup.credentialsIn(folder), Role.OPERATOR).toString()
        : "";
  }

  /** A place for files that should go when the cluster does. */
  public Path folder() {
    return folder;
  }

  public List<LocalVictim> victims() {
    return nodes.stream().map(node -> new LocalVictim(node, workload)).toList();
  }

  /** A sentence for each node process that ended without being told to. */
  public List<String> deaths() {
    return List.copyOf(deaths);
  }

  public void sampleUsage() {
    SocketTable sockets = SocketTable.read();
    nodes.forEach(node -> node.sampleUsage(sockets));
  }

  /** The samples of every process that has been a node. */
  public List<UsageLog> usage() {
    return nodes.stream().flatMap(NodeProcess::usage).toList();
  }

  @Override
  public void close() {
    remove();
    Runtime.getRuntime().removeShutdownHook(onShutdown);
    try {
      if (workload.cluster().cores() > 0 || !Targets.ofTheft(workload).isEmpty()) {
        cores.confineThisProcess();
      }
    } catch (IOException e) {
      throw new BenchException("can't take the nodes' cores back: " + e.getMessage(), e);
    }
  }

  private synchronized void remove() {
    nodes.forEach(NodeProcess::retire);
    long deadlineNanos = System.nanoTime() + EXIT_WAIT.toNanos();
    nodes.forEach(node -> node.awaitExit(deadlineNanos));
    ports.close();
    removeFolder(folder);
  }

  /** With all that is in it. */
  public static void removeFolder(Path folder) {
    if (!Files.exists(folder)) {
      return;
    }
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new BenchException("can't remove " + folder + ": " + e, e);
    }
  }
}
