package org.evbuf.bench;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.evbuf.bench.farm.Agent;
import org.evbuf.bench.farm.Coordinator;
import org.evbuf.bench.farm.Farm;
import org.evbuf.bench.farm.OutFolder;
import org.evbuf.bench.load.Clients;
import org.evbuf.bench.share.BenchListener;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Workload;
import org.evbuf.bench.workload.WorkloadReader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code evbuf bench farm}, which tools/farm starts. */
@Command(
    name = "farm",
    sortOptions = false,
    description = {
      "Take this machine's part in a run on separate machines. Give all the same, but for --index.",
      "The first of the load's machines coordinates, and exits with the verdict."
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class FarmCommand implements Callable<Integer> {
  private static final long LEAST_DRAIN_S = 2 * Clients.DEADLINE.toSeconds();

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "WORKLOAD.json")
  private Path workloadFile;

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Every machine, the nodes first.")
  private List<String> hosts;

  @Option(
      names = "--seeds",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The nodes' seeds. Hosts that are no nodes are ignored.")
  private List<String> seeds;

  @Option(
      names = "--index",
      required = true,
      paramLabel = "I",
      description = "This machine's place among the hosts, from 0.")
  private int index;

  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "DIR",
      description = "The folder of all roles' credentials.")
  private Path credentials;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The node's data goes into a folder in this one, and is removed afterwards.")
  private Path data;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Where logs and records go, in place of an earlier run's.")
  private Path out;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "How many hosts are nodes, if not the workload's number.")
  private @Nullable Integer nodes;

  @Option(
      names = "--scale",
      paramLabel = "X",
      split = ",",
      defaultValue = "1",
      description =
          "As for `bench`, but it never lessens the capacity. Several are run in turn on the same nodes, until one is given up.")
  private List<Double> scales;

  @Option(
      names = "--give-up-percent",
      paramLabel = "P",
      description =
          "End one of several steps once more of its puts are unsaved. Default: ${DEFAULT-VALUE}.")
  private double giveUpPercent = 0.1;

  @Option(
      names = "--last-scale",
      paramLabel = "X",
      description = "One more step, which is played to its end even if an earlier was given up.")
  private @Nullable Double lastScale;

  @Option(
      names = "--pipeline-s",
      paramLabel = "S",
      description =
          "How long the bare pipeline may search for its limit, or 0 to leave it out. Default: ${DEFAULT-VALUE}.")
  private int pipelineS = 60;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Use this seed instead of the workload's.")
  private @Nullable Long seed;

  @Option(
      names = "--wait-s",
      paramLabel = "S",
      description = "How long to wait for the other machines. Default: ${DEFAULT-VALUE}.")
  private int waitS = 90;

  @Option(
      names = "--every-s",
      paramLabel = "S",
      description = "Also describe the machines' load for each such period.")
  private int everyS;

  @Option(names = "--no-warmup", description = "Leave out the clients' warm-up.")
  private boolean noWarmUp;

  @Option(
      names = "--drain-s",
      paramLabel = "S",
      description =
          "Cut the run short if it hasn't drained so long after the workload's end. It is then not ok.")
  private @Nullable Integer drainS;

  @Option(
      names = "--no-check",
      description =
          "End once the figures and records are saved, and leave the verdict to `bench merge`.")
  private boolean noCheck;

  @Override
  public Integer call() throws InterruptedException {
    return ReportOutput.explainingFailures(
        spec.commandLine(),
        () -> {
          Farm farm = farm();
          Agent agent = new Agent(farm, index);
          if (index == farm.coordinator()) {
            return coordinate(farm, agent);
          }
          agent.run();
          return 0;
        });
  }

  private Farm farm() {
    Workload read = WorkloadReader.read(workloadFile);
    int count = Objects.requireNonNullElse(nodes, read.cluster().nodes());
    if (giveUpPercent < 0 || pipelineS < 0) {
      throw new BenchException("--give-up-percent and --pipeline-s can't be negative");
    }
    scales = Stream.concat(scales.stream(), Stream.ofNullable(lastScale)).toList();
    if (!scales.stream().allMatch(scale -> scale > 0) || count < 1 || waitS < 1) {
      throw new BenchException("--scale, --nodes and --wait-s must be above 0");
    }
    if (drainS != null && drainS < LEAST_DRAIN_S) {
      throw new BenchException(
          "--drain-s must be at least "
              + LEAST_DRAIN_S
              + ", for the last puts to get their answers");
    }
    long capacityMb =
        Math.round(read.cluster().capacityMb() * Math.max(1, Collections.max(scales)));
    List<Workload> steps = new ArrayList<>();
    for (double scale : scales) {
      steps.add(
          read.withSeed(Objects.requireNonNullElse(seed, read.seed()))
              .scaled(scale)
              .withCluster(read.cluster().with(count, capacityMb))
              .again(steps.size()));
    }
    Path launcher = Path.of(System.getProperty("evbuf.launcher"));
    return new Farm(
        steps,
        hosts,
        seeds,
        launcher,
        credentials,
        data.resolve("evbuf-farm"),
        out,
        Duration.ofSeconds(waitS),
        !noWarmUp,
        drainS,
        Duration.ofSeconds(pipelineS),
        giveUpPercent,
        lastScale != null);
  }

  /** What it prints also goes to a log, as whatever starts hundreds of machines may not keep it. */
  private int coordinate(Farm farm, Agent agent) throws IOException {
    try (PrintWriter log =
        new PrintWriter(Files.newBufferedWriter(out.resolve(OutFolder.COORDINATOR_LOG)), true)) {
      BenchListener both =
          BenchListener.telling(
              line -> {
                spec.commandLine().getOut().println(line);
                log.println(line);
              });
      try {
        Coordinator coordinator = new Coordinator(farm, both);
        new DefaultThreadFactory("farm-agent", true).newThread(() -> runBeside(agent, log)).start();
        FarmVerdict verdict = new FarmVerdict(scales, out, !noCheck, everyS, both::onNote);
        coordinator.run(verdict);
        return verdict.status();
      } catch (BenchException e) {
        log.println("FAILED " + e.getMessage());
        throw e;
      }
    }
  }

  /** The coordinator learns of its own agent's failure as of any other's. */
  private static void runBeside(Agent agent, PrintWriter log) {
    try {
      agent.run();
    } catch (IOException | InterruptedException | BenchException e) {
      log.println("This machine's share has ended: " + e.getMessage());
    }
  }
}
