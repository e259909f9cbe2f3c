package org.evbuf.bench.farm;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Workload;
import org.evbuf.client.ClientOptions;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Addresses;
import org.evbuf.protocol.net.Credentials;
import org.jspecify.annotations.Nullable;

/**
 * One run on separate machines. Every machine is given the same, but for its folders.
 *
 * @param steps one workload at each of its scales, which differ in neither cluster nor faults
 * @param hosts {@code host:port} of each machine, the workload's nodes first
 * @param seeds those of the nodes
 * @param credentials the folder of all roles' files
 * @param patience how long the machines may take to be started
 * @param drainS how long after the workload's end the run is cut short; null for never
 * @param pipeline how long the bare pipeline's steps may take; zero for none
 * @param giveUpPercent of a step's puts: with more unsaved, it ends at once, and none follows
 * @param lastInAnyCase whether the last step follows even then, and is played to its end
 */
public record Farm(
    List<Workload> steps,
    List<String> hosts,
    List<String> seeds,
    Path launcher,
    Path credentials,
    Path data,
    Path out,
    Duration patience,
    boolean warmUp,
    @Nullable Integer drainS,
    Duration pipeline,
    double giveUpPercent,
    boolean lastInAnyCase) {
  public Farm {
    hosts.forEach(Addresses::parse);
    int nodes = steps.get(0).cluster().nodes();
    if (hosts.size() <= nodes) {
      throw new BenchException(
          hosts.size() + " hosts leave none for the load beside " + nodes + " nodes");
    }
    Set<String> listening = new HashSet<>();
    for (String host : hosts.subList(0, nodes + 1)) {
      if (!listening.add(host)) {
        throw new BenchException("the host " + host + " is listed twice");
      }
    }
    seeds = seeds.stream().filter(hosts.subList(0, nodes)::contains).toList();
    if (seeds.isEmpty()) {
      throw new BenchException("none of the seeds is a node");
    }
  }

  /** For what all steps have in common. */
  Workload workload() {
    return steps.get(0);
  }

  /** Whether it may end early, for the sake of other steps. */
  boolean mayCut(int step) {
    return steps.size() > 1 && !(lastInAnyCase && step == steps.size() - 1);
  }

  int nodes() {
    return workload().cluster().nodes();
  }

  /**
   * The machine at this place coordinates, as well as making load. It listens where a node would.
   */
  public int coordinator() {
    return nodes();
  }

  Path credentialsOf(Role role) {
    return Credentials.fileOf(credentials, role).toAbsolutePath();
  }

  ClientOptions operator() throws IOException {
    return ClientOptions.of(seeds).withCredentials(Credentials.load(credentialsOf(Role.OPERATOR)));
  }

  /**
   * The same on two machines only if they have the same credentials, and are set for the same run.
   */
  byte[] fingerprint() throws IOException {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(operator().credentials().password().getBytes(StandardCharsets.UTF_8));
      return digest.digest(
          List.of(steps, hosts, seeds, warmUp).toString().getBytes(StandardCharsets.UTF_8));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  String nameOf(int machine) {
    return (machine < nodes() ? "node " + machine : "the load's machine " + machine)
        + " ("
        + hosts.get(machine)
        + ")";
  }
}
