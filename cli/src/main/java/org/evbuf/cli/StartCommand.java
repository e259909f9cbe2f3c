package org.evbuf.cli;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.evbuf.cli.ClusterFolder.Layout;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.ClusterMap.Shape;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Addresses;
import org.evbuf.protocol.net.Credentials;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    description = {
      "Start a cluster on this machine, and return when runs can be opened.",
      "On a folder that holds one, start its missing nodes, with the settings it had."
    })
final class StartCommand implements Callable<Integer> {

  private static final long DEFAULT_CAPACITY_BYTES = 512L << 20;
  private static final int SEEDS = 5;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "The folder for the nodes' data and logs.")
  Path dir = Path.of("");

  @Option(names = "--nodes", paramLabel = "N", description = "How many nodes. Default: 3.")
  @Nullable Integer nodes;

  @Option(
      names = "--port",
      paramLabel = "P",
      converter = Values.Port.class,
      description = "Node i listens on loopback at P+i. Default: " + Connection.DEFAULT_PORT + ".")
  @Nullable Integer port;

  @Option(
      names = "--capacity",
      paramLabel = "SIZE",
      converter = Values.Size.class,
      description = "Each node's disk space, taken at once. Default: 512M.")
  @Nullable Long capacityBytes;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Copies of each fragment: 1, 3 or 5. Default: 3, or 1 on a single node.")
  @Nullable Integer replicas;

  @Option(
      names = "--http-port",
      paramLabel = "P",
      converter = Values.Port.class,
      description = "Node i serves /metrics and /health at P+i. Default: neither.")
  @Nullable Integer httpPort;

  @Option(
      names = "--credentials-dir",
      paramLabel = "DIR",
      description = "A folder from `evbuf credentials`, to make clients prove their roles.")
  @Nullable Path credentialsDir;

  @Option(
      names = "--wait",
      paramLabel = "TIME",
      converter = Values.Time.class,
      description = "How long to wait for the cluster. Default: 2m.")
  Duration wait = Duration.ofMinutes(2);

  @Mixin final Output output = new Output();

  record Started(String connect, List<Member> nodes) {}

  record Member(String address, long pid, boolean started, String dir, String log) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!ClusterFolder.holdsCluster(dir)) {
      // Bad settings must not leave a folder behind.
      newLayout();
    }
    try (ClusterFolder folder = new ClusterFolder(dir)) {
      Optional<Layout> existing = folder.layout();
      Layout layout = existing.isPresent() ? reopened(existing.get()) : newLayout();
      Credentials operator =
          layout.credentialsDir().isEmpty()
              ? Credentials.none(Role.OPERATOR)
              : Credentials.load(credentialsOf(layout, Role.OPERATOR));
      Map<Integer, ProcessHandle> running = folder.running(layout.nodes());
      Map<Integer, String> barred = barredNodes(folder, layout, running.keySet());
      if (existing.isEmpty()) {
        if (!barred.isEmpty()) {
          throw new Failure(barred.values().iterator().next());
        }
        folder.create(layout);
      }
      NodeStarter starter =
          new NodeStarter(folder.capacities(layout), layout.nodes(), operator.tls());
      try (Launch launch = new Launch(folder, layout, existing.isEmpty())) {
        for (int node = 0; node < layout.nodes(); node++) {
          if (!running.containsKey(node) && !barred.containsKey(node)) {
            launch.start(node, starter, optionsOf(layout, node));
          }
        }
        if (existing.isPresent()) {
          // Whatever ails some nodes or groups, the others serve, and a salvage needs them up.
          launch.keep();
          awaitReopened(layout, operator, launch, barred);
        } else {
          awaitCluster(layout, operator, launch, false);
          launch.keep();
        }
        Map<Integer, ProcessHandle> all = new TreeMap<>(running);
        all.putAll(launch.started());
        print(folder, layout, all, running.keySet());
      }
    }
    return Exit.OK;
  }

  private Layout newLayout() {
    int count = Objects.requireNonNullElse(nodes, 3);
    if (count < 1 || count > Values.Port.MAX) {
      throw new IllegalArgumentException("--nodes must be 1 to 65535, not " + count);
    }
    Layout layout =
        new Layout(
            count,
            Objects.requireNonNullElse(port, Connection.DEFAULT_PORT),
            Objects.requireNonNullElse(capacityBytes, DEFAULT_CAPACITY_BYTES),
            Objects.requireNonNullElse(replicas, count == 1 ? 1 : Shape.DEFAULT_REPLICAS),
            Objects.requireNonNullElse(httpPort, 0),
            credentialsDir == null ? "" : canonical(credentialsDir));
    layout.shape();
    NodeNetwork.checkPorts(layout.port(), layout.httpPort(), count);
    return layout;
  }

  private Layout reopened(Layout layout) {
    SetupFile file = ClusterFolder.setupIn(dir);
    file.checkSame("--nodes", nodes, layout.nodes(), String::valueOf);
    file.checkSame("--port", port, layout.port(), String::valueOf);
    file.checkSame("--capacity", capacityBytes, layout.capacityBytes(), Values::size);
    file.checkSame("--replicas", replicas, layout.replicas(), String::valueOf);
    file.checkSame(
        "--http-port", httpPort, layout.httpPort(), p -> p == 0 ? "unset" : p.toString());
    file.checkSame(
        "--credentials-dir",
        credentialsDir == null ? null : canonical(credentialsDir),
        layout.credentialsDir(),
        name -> name.isEmpty() ? "unset" : name);
    return layout;
  }

  private static String canonical(Path path) {
    return path.toAbsolutePath().normalize().toString();
  }

  private static Path credentialsOf(Layout layout, Role role) {
    return Credentials.fileOf(Path.of(layout.credentialsDir()), role);
  }

  /**
   * The stopped nodes that must not be started, with the reason: those whose port is taken, and
   * then the blank ones too, which would join another cluster that they found at a seed.
   */
  private static Map<Integer, String> barredNodes(
      ClusterFolder folder, Layout layout, Set<Integer> running) {
    List<Integer> stopped =
        IntStream.range(0, layout.nodes()).filter(node -> !running.contains(node)).boxed().toList();
    Map<Integer, String> barred = new LinkedHashMap<>();
    for (int node : stopped) {
      try (ServerSocket socket = new ServerSocket()) {
        socket.bind(Addresses.resolve(layout.address(node)));
      } catch (IOException e) {
        barred.put(node, "can't listen on " + layout.address(node) + ": " + e.getMessage());
      }
    }
    if (barred.keySet().stream().anyMatch(node -> node < SEEDS)) {
      for (int node : stopped) {
        if (!barred.containsKey(node) && folder.isBlank(node)) {
          barred.put(node, "node " + node + " is empty, and waits until that port is free");
        }
      }
    }
    return barred;
  }

  private static List<String> optionsOf(Layout layout, int node) {
    List<String> seeds = layout.addresses().stream().limit(SEEDS).toList();
    List<String> options = new ArrayList<>();
    options.add("--listen=" + layout.address(node));
    options.add("--zone=node" + node);
    options.add("--seeds=" + String.join(",", seeds));
    if (layout.httpPort() != 0) {
      options.add("--http-port=" + (layout.httpPort() + node));
    }
    if (!layout.credentialsDir().isEmpty()) {
      options.add("--credentials=" + credentialsOf(layout, Role.NODE));
    }
    return options;
  }

  private void awaitCluster(Layout layout, Credentials operator, Launch launch, boolean reopening)
      throws InterruptedException {
    ClientOptions options = ClientOptions.of(layout.addresses()).withCredentials(operator);
    try (EvbufClient client = EvbufClient.connect(options)) {
      Formation formation =
          new Formation(client.admin(), layout.addresses(), wait, launch::checkRunning);
      List<NodeReport> reports = reopening ? formation.awaitMembers() : formation.awaitNodes();
      formation.formOnce(reports, layout.shape());
      formation.awaitReady(reports);
    }
  }

  /** If some nodes don't run, it fails once the others answer. */
  private void awaitReopened(
      Layout layout, Credentials operator, Launch launch, Map<Integer, String> barred)
      throws InterruptedException {
    if (barred.isEmpty()) {
      try {
        awaitCluster(layout, operator, launch, true);
        return;
      } catch (Failure failure) {
        if (launch.exits().isEmpty()) {
          throw failure;
        }
      }
    }
    List<String> started = launch.started().keySet().stream().map(layout::address).toList();
    if (!started.isEmpty()) {
      try (EvbufClient client =
          EvbufClient.connect(ClientOptions.of(started).withCredentials(operator))) {
        new Formation(client.admin(), started, wait, () -> {})
            .awaitMembersBut(
                address -> launch.exits().containsKey(layout.addresses().indexOf(address)));
      } catch (Failure silence) {
        Output.note(String.valueOf(silence.getMessage()));
      }
    }
    List<String> reasons = new ArrayList<>(barred.values());
    reasons.addAll(launch.exits().values());
    throw new Failure(
        "%s\nThat leaves %d of %s running. The same command starts the rest"
            .formatted(
                String.join("\n", reasons),
                layout.nodes() - reasons.size(),
                Values.count(layout.nodes(), "node")));
  }

  private void print(
      ClusterFolder folder,
      Layout layout,
      Map<Integer, ProcessHandle> all,
      Set<Integer> ranBefore) {
    List<Member> members = new ArrayList<>();
    Table table = new Table("NODE", "PID", "LOG");
    all.forEach(
        (node, process) -> {
          String log = folder.logOf(node).toString();
          String data = folder.dataOf(node).toString();
          boolean started = !ranBefore.contains(node);
          members.add(new Member(layout.address(node), process.pid(), started, data, log));
          table.row(layout.address(node), process.pid(), log);
        });
    String connect = String.join(",", layout.addresses().stream().limit(SEEDS).toList());
    int started = layout.nodes() - ranBefore.size();
    output.print(
        "%s\nStarted %d of %s, and the cluster is ready. To use it:\nexport EVBUF_CONNECT=%s"
            .formatted(table, started, Values.count(layout.nodes(), "node"), connect),
        new Started(connect, members));
  }
}
