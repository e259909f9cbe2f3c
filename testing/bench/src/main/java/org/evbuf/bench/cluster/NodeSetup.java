package org.evbuf.bench.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.bench.workload.Workload;
import org.evbuf.bench.workload.Workload.Fault;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Addresses;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.server.node.JvmFlags;
import org.evbuf.server.store.StoreSizes;
import org.jspecify.annotations.Nullable;

/**
 * How a benchmark's nodes are started.
 *
 * @param nodes how many share this machine
 * @param own null unless each has a machine of its own
 */
public record NodeSetup(
    Workload workload,
    Path dataFolder,
    Path logFolder,
    int nodes,
    List<String> seeds,
    @Nullable OwnMachine own) {
  /**
   * Its flags are added to those of every node's JVM, with {@code %n} replaced by the node's
   * number.
   */
  private static final String FLAGS_VARIABLE = "EVBUF_BENCH_NODE_FLAGS";

  private static final int SMALL_MACHINE_CORES = 2;

  /** The installed {@code bin/evbuf}, and the node's credentials. */
  public record OwnMachine(Path launcher, Path credentials) {}

  static long capacityBytes(Workload workload) {
    return Math.max(StoreSizes.MIN_CAPACITY_BYTES, workload.cluster().capacityMb() << 20);
  }

  /** Where the credentials of a cluster on one host are, if it has TLS. */
  static Path credentialsIn(Path dataFolder) {
    return dataFolder.resolve("credentials");
  }

  Path folderOf(int number) {
    return dataFolder.resolve("node" + number);
  }

  /** The faults for which a node needs means of its own: those that may hit it. */
  private List<Fault.Kind> wiringOf(int number) {
    return IntStream.range(0, workload.faults().size())
        .filter(fault -> Targets.mayHit(workload, fault, number))
        .mapToObj(fault -> workload.faults().get(fault).kind())
        .filter(FaultyNode.WIRED::contains)
        .distinct()
        .toList();
  }

  /** On a machine of its own, a node that needs no such means is started as an operator would. */
  boolean ordinary(int number) {
    return own != null && wiringOf(number).isEmpty();
  }

  ProcessBuilder command(int number, String address) throws IOException {
    String extraFlags =
        System.getenv().getOrDefault(FLAGS_VARIABLE, "").replace("%n", Integer.toString(number));
    String listen = own == null ? address : "0.0.0.0:" + Addresses.parse(address).getPort();
    String folder = folderOf(number).toString();
    String capacity = Long.toString(capacityBytes(workload));
    String seedList = String.join(",", seeds);
    Workload.Cluster cluster = workload.cluster();
    String zone = cluster.nodesPerServer() == 1 ? address : "server" + cluster.serverOf(number);
    if (own != null && ordinary(number)) {
      List<String> command = new ArrayList<>(List.of("sh", own.launcher.toString(), "node"));
      command.addAll(List.of("--dir", folder, "--capacity", capacity, "--seeds", seedList));
      command.addAll(List.of("--listen", listen, "--advertise", address, "--zone", zone));
      command.addAll(List.of("--credentials", own.credentials.toString()));
      ProcessBuilder builder = new ProcessBuilder(command);
      builder
          .environment()
          .merge("EVBUF_JAVA_OPTS", extraFlags, (given, more) -> given + " " + more);
      return builder;
    }
    String credentials = "";
    if (own != null) {
      credentials = own.credentials.toString();
    } else if (cluster.tls()) {
      credentials = Credentials.fileOf(credentialsIn(dataFolder), Role.NODE).toString();
    }
    boolean tls = !credentials.isEmpty() && Credentials.tlsIn(Path.of(credentials));
    List<String> flags = new ArrayList<>(JvmFlags.of(capacityBytes(workload), nodes, tls));
    if (own == null && cluster.cores() > 0 && cluster.cores() < nodes) {
      // The flags above go by all of the host's cores. On so few, the optimising compilers would
      // still be at work after minutes of load.
      flags.addAll(List.of("-Devbuf.warmup.seconds=0", "-XX:TieredStopAtLevel=1"));
    }
    if (own == null && Runtime.getRuntime().availableProcessors() / nodes == SMALL_MACHINE_CORES) {
      // It then ends its optimising compiler's work after the warm-up, as on a machine of its own.
      flags.add("-XX:ActiveProcessorCount=" + SMALL_MACHINE_CORES);
    }
    flags.addAll(Jvm.words(extraFlags));
    List<String> arguments =
        new ArrayList<>(List.of(folder, capacity, listen, address, seedList, credentials, zone));
    wiringOf(number).forEach(kind -> arguments.add(kind.name()));
    return Jvm.running(FaultyNode.class, flags, arguments);
  }
}
