package org.evbuf.audit.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.evbuf.audit.clients.Endpoints;
import org.evbuf.audit.clients.Load;
import org.evbuf.audit.clients.PlannedFragment;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.NodeReport;

/** A gateway process and, unless they are external, node processes behind proxies. */
public final class Cluster implements AutoCloseable {
  private static final int GROUPS_PER_NODE = 2;
  private static final List<String> SMALL_JVM =
      List.of("-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  /**
   * The node of each release's benchmark. It holds its writes in memory until a sync, so that any
   * kill is a power cut.
   */
  private static final String CACHING_NODE = "org.evbuf.bench.cluster.FaultyNode";

  private static final Pattern HANDOVER = Pattern.compile("Handing group \\d+ to (\\S+): ");

  final Network network = new Network();

  /** None if someone else runs them. */
  final List<Server> nodes = new ArrayList<>();

  final Server gateway;
  final Shape shape;
  private final Path dir;
  private final List<Server> servers = new CopyOnWriteArrayList<>();
  private final List<String> addresses = new ArrayList<>();
  private final Endpoints endpoints;
  private final EvbufClient observer;
  private final Thread reaper = new Thread(() -> servers.forEach(Server::kill));

  public Cluster(Path dir, Shape shape) throws IOException, InterruptedException {
    this.dir = dir;
    this.shape = shape;
    addresses.addAll(shape.external());
    if (addresses.isEmpty()) {
      addNodes();
    }
    InetSocketAddress gatewayAddress =
        new InetSocketAddress(Network.SERVER_HOST, network.reservePort());
    endpoints = Endpoints.of(addresses, gatewayAddress, shape.credentials());
    String arguments =
        "gateway --connect %s --bind %s --port %d --timeout %dms"
            .formatted(
                seeds(), Network.SERVER_HOST, gatewayAddress.getPort(), Load.DEADLINE.toMillis());
    gateway = new Server(SMALL_JVM, asOperator(arguments), dir.resolve("gateway.log"));
    servers.addAll(nodes);
    servers.add(gateway);
    observer = EvbufClient.connect(endpoints.nodes().withDeadline(Duration.ofSeconds(1)));
    Runtime.getRuntime().addShutdownHook(reaper);
  }

  private void addNodes() throws IOException, InterruptedException {
    int size = shape.nodes();
    List<Integer> ports = new ArrayList<>();
    for (int node = 0; node < size; node++) {
      ports.add(network.addNode(node, size));
      addresses.add("localhost:" + ports.get(node));
    }
    // The flags that the launcher would give a node.
    List<String> sizing = List.of("node", "--capacity", shape.capacity());
    String flags = Server.run(Server.java(SMALL_JVM, "org.evbuf.cli.NodeJvm", sizing));
    for (int node = 0; node < size; node++) {
      nodes.add(node(node, ports.get(node), flags));
    }
  }

  private Server node(int node, int port, String jvmFlags) throws IOException {
    Path hosts = dir.resolve("node" + node + ".hosts");
    Files.writeString(hosts, Network.hostOf(node) + " localhost\n");
    List<String> flags = words(jvmFlags);
    flags.add("-Djdk.net.hosts.file=" + hosts);
    Path log = dir.resolve("node" + node + ".log");
    if (shape.upgradeTo() != null) {
      return new Server(flags, CACHING_NODE, cachingArguments(node, port), log);
    }

    List<String> arguments =
        words(
            "node --capacity %s --listen %s:%d --advertise %s --zone %s --seeds %s --dir"
                .formatted(
                    shape.capacity(),
                    Network.SERVER_HOST,
                    port,
                    addresses.get(node),
                    zoneOf(node),
                    seeds()));
    arguments.add(folder(node).toString());
    return new Server(flags, arguments, log);
  }

  private List<String> cachingArguments(int node, int port) {
    return List.of(
        folder(node).toString(),
        String.valueOf(shape.capacityBytes()),
        Network.SERVER_HOST + ":" + port,
        addresses.get(node),
        seeds(),
        "",
        zoneOf(node),
        "POWER_LOSS");
  }

  public void form() throws IOException, InterruptedException {
    startAll();
    String init =
        "cluster init --connect %s --groups-per-node %d --replicas %d"
            .formatted(seeds(), GROUPS_PER_NODE, shape.replicas());
    Server.run(Server.java(SMALL_JVM, "org.evbuf.cli.Main", asOperator(init)));
  }

  public Endpoints endpoints() {
    return endpoints;
  }

  int groups() {
    return shape.nodes() * GROUPS_PER_NODE;
  }

  static String zoneOf(int node) {
    return "zone" + node;
  }

  Admin admin() {
    return observer.admin();
  }

  /** Throws {@link CompletionException} if the node doesn't answer. */
  NodeReport report(int node) {
    return observer.admin().describe(addresses.get(node)).join();
  }

  /** What every running node says of itself, or nothing unless all answer. */
  List<NodeReport> reports() {
    try {
      return IntStream.range(0, shape.nodes())
          .filter(node -> nodes.isEmpty() || !nodes.get(node).killed())
          .mapToObj(this::report)
          .toList();
    } catch (CompletionException unreachable) {
      return List.of();
    }
  }

  /** The addresses of the nodes that don't answer. */
  List<String> silent() {
    List<CompletableFuture<Boolean>> answers =
        addresses.stream()
            .map(address -> admin().describe(address).handle((report, failure) -> report != null))
            .toList();
    return IntStream.range(0, answers.size())
        .filter(node -> !answers.get(node).join())
        .mapToObj(addresses::get)
        .toList();
  }

  /** In how many nodes' files the rarest of these fragments is, leaving some nodes out. */
  long fewestCopies(List<PlannedFragment> fragments, List<Integer> leftOut) {
    List<byte[]> values = fragments.stream().map(PlannedFragment::bytes).toList();
    List<Set<Integer>> held =
        IntStream.range(0, nodes.size())
            .parallel()
            .filter(node -> !leftOut.contains(node))
            .mapToObj(node -> Folders.holding(folder(node), values))
            .toList();
    return IntStream.range(0, values.size())
        .mapToLong(value -> held.stream().filter(some -> some.contains(value)).count())
        .min()
        .orElseThrow();
  }

  Path folder(int node) {
    return dir.resolve("node" + node);
  }

  /** Adds a command that runs beside the nodes, from the next {@link #startAll} on. */
  Server addClient(String name, List<String> command) {
    Server client = client(name, command);
    servers.add(client);
    return client;
  }

  /** One that the caller starts and ends. */
  Server client(String name, List<String> command) {
    List<String> arguments = new ArrayList<>(command);
    arguments.addAll(asOperator("--connect " + seeds()));
    List<String> flags = new ArrayList<>(SMALL_JVM);
    flags.add("-Xmx512m");
    return new Server(flags, arguments, dir.resolve(name + ".log"));
  }

  /** Makes a folder for archives. */
  public void mark(Path folder) {
    List<String> command = List.of("mark-volume", "--trial", folder.toString());
    Path log = dir.resolve("mark-volume.log");
    try {
      if (new Server(SMALL_JVM, command, log).spawn().onExit().join().exitValue() != 0) {
        throw new IOException("can't mark " + folder + ": see " + log);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void startAll() throws IOException {
    for (Server server : servers) {
      server.start();
    }
  }

  void start(List<Integer> some) throws IOException {
    for (int node : some) {
      nodes.get(node).start();
    }
  }

  void kill(List<Integer> some) {
    some.parallelStream().map(nodes::get).forEach(Server::kill);
  }

  /** Sends the signal to those that run. */
  void signal(List<Integer> some, String name) throws IOException, InterruptedException {
    for (int node : some) {
      nodes.get(node).signal(name);
    }
  }

  /** Kills the nodes and deletes their data. If they are started again, they join as new ones. */
  void destroy(List<Integer> some) throws IOException {
    kill(some);
    for (int node : some) {
      Folders.delete(folder(node));
    }
  }

  Optional<Server> stoppedByItself() {
    return servers.stream().filter(Server::stoppedByItself).findFirst();
  }

  /**
   * Whether every group, the controller's too, has all its voters whole among the running nodes.
   * Until then another fault would be a second failure.
   */
  boolean healthy() {
    List<NodeReport> reports = reports();
    Set<Integer> sound = new HashSet<>();
    for (NodeReport report : reports) {
      for (NodeReport.Replica replica : report.replicas()) {
        List<Long> voters = replica.members().voters();
        if (replica.owner()
            && voters.size() >= shape.replicas()
            && replica.copies() == voters.size()
            && voters.stream().allMatch(voter -> holdsWhole(reports, voter, replica.group()))) {
          sound.add(replica.group());
        }
      }
    }
    return sound.size() > groups();
  }

  private static boolean holdsWhole(List<NodeReport> reports, long node, int group) {
    return reports.stream()
        .filter(report -> report.id() == node)
        .flatMap(report -> report.replicas().stream())
        .anyMatch(replica -> replica.group() == group && replica.whole());
  }

  /** Asks for a node to be drained, or taken back, and says whether that has happened. */
  boolean drain(int node, boolean draining) {
    try {
      NodeReport report = report(node);
      observer.admin().drain(report.id(), draining).join();
      return report.replicas().isEmpty() == draining;
    } catch (CompletionException notNow) {
      return false;
    }
  }

  /** A node's complaint of a damaged entry or fragment, if any has made one. */
  Optional<String> loggedDamage() throws IOException {
    List<String> lines = new ArrayList<>();
    for (Server node : nodes) {
      lines.addAll(Files.readAllLines(node.log()));
    }
    return lines.stream().filter(line -> line.contains(" damaged on ")).findFirst();
  }

  /** The successor in each handover that the node has ever logged as unfit. */
  List<Integer> successorsOf(int node) throws IOException {
    return HANDOVER
        .matcher(Files.readString(nodes.get(node).log()))
        .results()
        .map(handover -> addresses.indexOf(handover.group(1)))
        .toList();
  }

  /** What the nodes say of themselves, to explain a stall. */
  String describe() {
    StringBuilder text = new StringBuilder();
    for (String address : addresses) {
      observer
          .admin()
          .describe(address)
          .handle(
              (report, failure) -> text.append("\n  ").append(report == null ? failure : report))
          .join();
    }
    return text.toString();
  }

  @Override
  public void close() {
    servers.forEach(Server::kill);
    Runtime.getRuntime().removeShutdownHook(reaper);
    observer.close();
    network.close();
  }

  private String seeds() {
    return String.join(",", addresses);
  }

  private List<String> asOperator(String command) {
    List<String> arguments = words(command);
    if (shape.credentials() != null) {
      arguments.add("--credentials=" + Endpoints.operatorFile(shape.credentials()));
    }
    return arguments;
  }

  private static List<String> words(String line) {
    return new ArrayList<>(List.of(line.split(" ", -1)));
  }
}
