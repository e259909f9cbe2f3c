package org.evbuf.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.evbuf.audit.Audit.Mode;
import org.evbuf.audit.cluster.Fault;
import org.evbuf.audit.cluster.Folders;
import org.evbuf.audit.cluster.Shape;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code testing/audit/run}. */
@Command(
    name = "testing/audit/run",
    description = "Check evbuf's promises on real nodes, under load and faults.",
    footer = "To audit an unpacked release instead of this checkout, begin with --release DIR.",
    showDefaultValues = true)
public final class Main implements Callable<Integer> {
  @Option(names = "--seeds", split = ",", description = "One audit for each.")
  List<Long> seeds = List.of(1L);

  @Option(names = "--nodes", description = "Up to 16. Default: one more than the replicas.")
  @Nullable Integer nodes;

  @Option(names = "--replicas", description = "3, or 5, with which two nodes fail at once.")
  int replicas = 3;

  @Option(names = "--seconds", description = "Repeat rounds of faults until this time.")
  int seconds;

  @Option(
      names = "--faults",
      split = ",",
      description = "The faults of a round, from ${COMPLETION-CANDIDATES}.")
  List<Fault> faults = Fault.BASIC;

  @Option(names = "--capacity", description = "Of each node.")
  String capacity = "128M";

  @Option(names = "--overload", description = "Put as fast as possible during every fault.")
  boolean overload;

  @Option(
      names = "--slow-workers",
      description = "Add workers that hold each event for long, some to the end of its lease.")
  boolean slowWorkers;

  @Option(names = "--worker-loops", description = "Add filters that run the client's worker loop.")
  boolean workerLoops;

  @Option(names = "--stand-ins", description = "Give every run stand-ins. It takes 7 nodes.")
  boolean standIns;

  @Option(
      names = "--farm-features",
      description =
          "Add runs with stages, holds, kept spans, shares, head starts, partial streams, blocks and shipping.")
  boolean farmFeatures;

  @Option(names = "--soak", description = "Also fail if memory, open files or disk use grow.")
  boolean soak;

  @Option(
      names = "--connect",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Form these new nodes, and load them for --seconds. You cause the faults, and restart the nodes.")
  List<String> external = List.of();

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "With --connect: the folder from `evbuf credentials`.")
  @Nullable Path credentials;

  @Option(
      names = "--upgrade-to",
      paramLabel = "DIR",
      description =
          "With --release: between the faults, roll to this unpacked release, back, there again, and finalize.")
  @Nullable Path upgradeTo;

  @Option(names = "--help", usageHelp = true, description = "Show this.")
  boolean help;

  public static void main(String[] args) {
    System.exit(new CommandLine(new Main()).execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Shape shape;
    try {
      shape = shape();
      if (standIns && shape.nodes() < 7) {
        throw new IllegalArgumentException("--stand-ins needs 7 nodes or more");
      }
      if (farmFeatures && workerLoops) {
        throw new IllegalArgumentException(
            "--worker-loops would take the events of --farm-features");
      }
    } catch (IllegalArgumentException mistake) {
      System.err.println(mistake.getMessage());
      return 2;
    }
    int exitCode = 0;
    for (long seed : seeds) {
      Path dir = Files.createTempDirectory("evbuf-audit-");
      System.out.println("seed " + seed + ", in " + dir + ", which stays if the audit fails");
      Report report =
          new Audit(seed, shape, faults, seconds, modes()).run(dir, System.out::println);
      System.out.println(report);
      if (report.violations().isEmpty()) {
        Folders.delete(dir);
      } else {
        exitCode = 1;
      }
    }
    return exitCode;
  }

  private Shape shape() {
    if (upgradeTo != null && (soak || !external.isEmpty())) {
      throw new IllegalArgumentException("--upgrade-to goes with neither --soak nor --connect");
    } else if (upgradeTo != null && !Files.isDirectory(upgradeTo.resolve("lib"))) {
      throw new IllegalArgumentException(
          "--upgrade-to needs an unpacked release, not " + upgradeTo);
    }
    if (!external.isEmpty()) {
      if (seconds <= 0 || seeds.size() > 1 || soak) {
        throw new IllegalArgumentException("--connect needs --seconds, one seed and no --soak");
      }
      return new Shape(external.size(), replicas, capacity, external, credentials, null);
    }
    if (credentials != null) {
      throw new IllegalArgumentException("--credentials needs --connect");
    }
    Shape shape =
        new Shape(
            nodes == null ? replicas + 1 : nodes, replicas, capacity, List.of(), null, upgradeTo);
    if (faults.contains(Fault.DESTROY_WHEN_FULL) && !shape.hasSpareNode()) {
      throw new IllegalArgumentException("DESTROY_WHEN_FULL needs more nodes than replicas");
    }
    return shape;
  }

  private Set<Mode> modes() {
    Set<Mode> modes = EnumSet.of(Mode.HARSH);
    if (overload) {
      modes.add(Mode.OVERLOAD);
    }
    if (slowWorkers) {
      modes.add(Mode.SLOW_WORKERS);
    }
    if (workerLoops) {
      modes.add(Mode.WORKER_LOOPS);
    }
    if (standIns) {
      modes.add(Mode.STAND_INS);
    }
    if (farmFeatures) {
      modes.add(Mode.FARM_FEATURES);
    }
    if (soak) {
      modes.add(Mode.SOAK);
    }
    return modes;
  }
}
