package org.evbuf.bench.workload;

import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.TriggerType;
import org.jspecify.annotations.Nullable;

/** A workload file with its defaults filled in. testing/benchmark.md describes every field. */
public record Workload(
    String name,
    long seed,
    double seconds,
    Cluster cluster,
    List<Run> runs,
    int readoutMemoryMs,
    boolean expectRefusals,
    Workers workers,
    int archivers,
    Scanners scanners,
    List<Fault> faults) {
  /** An overloaded warm-up may not get to close its run, and must leave no half-built events. */
  private static final int WARM_UP_INCOMPLETE_MS = 5_000;

  /**
   * The nodes are dealt to the servers in turn, so that the first few, the seeds, are apart.
   *
   * @param replicas null for the usual number
   * @param cores how many of a host's all its nodes share, apart from the load; 0 to share all with
   *     it
   * @param tls on one host; separate machines go by their credentials
   */
  public record Cluster(
      int nodes,
      int nodesPerServer,
      long capacityMb,
      @Nullable Integer replicas,
      int cores,
      boolean tls) {
    public Cluster {
      if (replicas != null && replicas > nodes) {
        throw new BenchException(
            "cluster.replicas must be at most the " + nodes + " nodes, not " + replicas);
      }
      // Older records lack it.
      nodesPerServer = Math.max(1, nodesPerServer);
    }

    public int serverOf(int node) {
      return node % Math.max(1, nodes / nodesPerServer);
    }

    public Cluster with(int otherNodes, long otherCapacityMb) {
      return new Cluster(otherNodes, nodesPerServer, otherCapacityMb, replicas, cores, tls);
    }

    /** How many each group has, if so many nodes form the cluster. */
    public int replicasOn(int formingNodes) {
      int usual = ClusterMap.Shape.DEFAULT_REPLICAS;
      return Objects.requireNonNullElse(replicas, formingNodes < usual ? 1 : usual);
    }
  }

  public record Run(
      long run,
      double startS,
      double stopS,
      double rateHz,
      Burst burst,
      int bunch,
      Numbering numbering,
      long eventSpacing,
      long rangeWidth,
      Readouts readouts,
      Size size,
      Flaws flaws,
      List<Type> types) {
    public Run {
      // Older records lack them.
      types = Objects.requireNonNullElse(types, List.of());
    }

    Run with(long number, double rate) {
      return new Run(
          number,
          startS,
          stopS,
          rate,
          burst,
          bunch,
          numbering,
          eventSpacing,
          rangeWidth,
          readouts,
          size,
          flaws,
          types);
    }
  }

  /**
   * A trigger type.
   *
   * @param subdetectors as in {@code 0-3,7}
   * @param weight its events' part of the run's, beside the other types' weights
   * @param sizeFactor its fragments are so many times as large
   * @param workers how many of the workload's take no other type, and start at once
   */
  public record Type(
      String name, String subdetectors, double weight, double sizeFactor, int workers) {
    TriggerType declared() {
      return TriggerType.parse(name + "=" + subdetectors);
    }
  }

  public record Burst(double periodS, double onS, double factor) {}

  /** Event numbers, and so {@code first}, {@code step} and {@code jumpBy}, are unsigned. */
  public record Numbering(
      long first, long step, double skipFraction, long jumpEvery, long jumpBy) {}

  public record Readouts(
      int subdetectors, int count, int turnEvents, double lagFraction, int lagMs) {}

  public record Size(
      double mean, double sigma, double zipf, double giantFraction, int giantBytes) {}

  /** Fragments that never come, or come twice. */
  public record Flaws(
      double missingFraction,
      int incompleteAfterMs,
      int fullAfterMs,
      double retryFraction,
      double conflictFraction,
      int retryDelayMs) {}

  public record Workers(
      int count,
      int slots,
      double startS,
      int leaseMs,
      double thinkMeanMs,
      double thinkSigma,
      Fates fates,
      int firstReadSubdetectors) {}

  /** How often a claim ends otherwise than in a prompt delete. */
  public record Fates(
      double keepFraction,
      double releaseFraction,
      double pauseFraction,
      int pauseMs,
      double crashFraction) {}

  public record Scanners(int count, int events, double perS) {}

  /**
   * What {@code STEAL} takes: a {@code share} of each core, for {@code onS} of every period.
   *
   * @param staggerS how much later each victim's periods begin than those of the one before
   */
  public record Theft(double share, double onS, double periodS, double staggerS) {
    /** Whether the victim at this place is robbed so long after the fault began. */
    public boolean isOn(int place, double afterS) {
      double periods = (afterS - place * staggerS) / periodS;
      return (periods - Math.floor(periods)) * periodS < onS;
    }
  }

  /**
   * A fault.
   *
   * @param nodes the numbers of the only nodes that it may hit; empty for all
   * @param wholeServer whether it chooses and counts servers, and hits all their nodes
   * @param forS null if it is for good
   * @param cores what {@code SLOW_CPU} leaves a node; null for half of all that it has
   * @param theft null unless it is {@code STEAL}
   */
  public record Fault(
      double atS,
      Kind kind,
      Target target,
      List<Integer> nodes,
      int count,
      boolean wholeServer,
      @Nullable Double forS,
      @Nullable Double cores,
      @Nullable Theft theft) {
    /** Whether it stands for a machine that is always starved, and so begins before the warm-up. */
    public boolean standing() {
      return kind == Kind.SLOW_CPU && atS == 0 && forS == null;
    }

    public enum Kind {
      KILL,
      PAUSE,
      ISOLATE,
      POWER_LOSS,
      WIPE,
      ROLLBACK,
      CORRUPT,
      SLOW_DISK,
      SLOW_CPU,
      STEAL
    }

    public enum Target {
      ANY,
      BUSIEST,
      CONTROLLER
    }
  }

  /** The only type that this worker takes, if there is one. */
  public Optional<String> typeOfWorker(int worker) {
    return runs.stream()
        .flatMap(run -> run.types.stream())
        .flatMap(type -> Collections.nCopies(type.workers, type.name).stream())
        .skip(worker)
        .findFirst();
  }

  public KeyedRandom random() {
    return new KeyedRandom(seed).fork("plan");
  }

  /** Multiplies the event rates, the worker slots and the capacity. */
  public Workload scaled(double scale) {
    // Without the tolerance, 10 slots at a scale of 1.1 would round up to 12.
    int slots = (int) Math.max(1, Math.ceil(workers.slots * scale - 1e-9));
    return with(
        seed,
        cluster.with(cluster.nodes, Math.round(cluster.capacityMb * scale)),
        runs.stream().map(run -> run.with(run.run, run.rateHz * scale)).toList(),
        new Workers(
            workers.count,
            slots,
            workers.startS,
            workers.leaseMs,
            workers.thinkMeanMs,
            workers.thinkSigma,
            workers.fates,
            workers.firstReadSubdetectors));
  }

  public Workload withCluster(Cluster other) {
    return with(seed, other, runs, workers);
  }

  public Workload withSeed(long newSeed) {
    return with(newSeed, cluster, runs, workers);
  }

  /** Adds to every run's number, since a cluster never takes the same number twice. */
  public Workload withRunOffset(long offset) {
    List<Run> moved = runs.stream().map(run -> run.with(run.run + offset, run.rateHz)).toList();
    return with(seed, cluster, moved, workers);
  }

  /** For a cluster that has already run it so many times. */
  public Workload again(int times) {
    LongSummaryStatistics numbers = runs.stream().mapToLong(Run::run).summaryStatistics();
    return withRunOffset(times * (numbers.getMax() - numbers.getMin() + 1));
  }

  private Workload with(long newSeed, Cluster newCluster, List<Run> newRuns, Workers newWorkers) {
    return new Workload(
        name,
        newSeed,
        seconds,
        newCluster,
        newRuns,
        readoutMemoryMs,
        expectRefusals,
        newWorkers,
        archivers,
        scanners,
        faults);
  }

  /**
   * A short run like the first, which drains at once. It starts at a third of the rate, because
   * code that is not compiled yet can't take more.
   */
  public Workload warmUp(long runNumber, double warmUpS) {
    return brief(
        runNumber, warmUpS, 0.75 * runs.get(0).rateHz, new Burst(warmUpS, warmUpS / 3, 0.4));
  }

  /** Likewise, but at the first run's mean rate throughout, and under its number. */
  public Workload probe(double probeS) {
    return brief(runs.get(0).run, probeS, runs.get(0).rateHz, new Burst(probeS, 0, 1));
  }

  private Workload brief(long runNumber, double briefS, double rateHz, Burst burst) {
    Run like = runs.get(0);
    Run run =
        new Run(
            runNumber,
            0,
            briefS,
            rateHz,
            burst,
            like.bunch,
            new Numbering(0, 1, 0, 0, 0),
            1,
            // Its numbers are consecutive.
            like.rangeWidth / Math.max(1, like.numbering.step),
            new Readouts(
                like.readouts.subdetectors, like.readouts.count, like.readouts.turnEvents, 0, 0),
            like.size,
            new Flaws(
                0,
                WARM_UP_INCOMPLETE_MS,
                0,
                like.flaws.retryFraction,
                like.flaws.conflictFraction,
                0),
            like.types);
    Workers prompt =
        new Workers(
            workers.count,
            workers.slots,
            0,
            workers.leaseMs,
            Math.min(workers.thinkMeanMs, 5),
            0,
            new Fates(workers.fates.keepFraction, 0, 0, 0, 0),
            workers.firstReadSubdetectors);
    return new Workload(
        name,
        seed,
        briefS,
        cluster,
        List.of(run),
        readoutMemoryMs,
        false,
        prompt,
        archivers,
        scanners,
        List.of());
  }
}
