package org.evbuf.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.evbuf.bench.cluster.ProcessCluster;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.report.Report;
import org.evbuf.bench.report.Reporter;
import org.evbuf.bench.share.BenchListener;
import org.evbuf.bench.share.LoadJvm;
import org.evbuf.bench.share.ShareBench;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.LoadLimitException;
import org.evbuf.bench.workload.Share;
import org.evbuf.bench.workload.Workload;
import org.evbuf.bench.workload.WorkloadReader;
import org.evbuf.client.ClientOptions;
import org.evbuf.protocol.net.Credentials;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code evbuf bench}. */
@Command(
    name = "bench",
    sortOptions = false,
    subcommands = {
      MergeCommand.class,
      TableCommand.class,
      SampleCommand.class,
      FarmCommand.class,
      SizeCommand.class
    },
    description = {
      "Run a workload with its faults, and check every answer.",
      "Exits with 0 if it was ok, 1 if it was not, and 2 if it couldn't be run."
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class BenchCommand implements Callable<Integer> {
  /** Room for logs, and for whatever else writes to the disk during a search. */
  private static final double USABLE_DISK = 0.9;

  @Spec private CommandSpec spec;

  @Parameters(
      arity = "0..1",
      paramLabel = "WORKLOAD.json",
      description = "Such as workloads/main.json.")
  private @Nullable Path workloadFile;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Multiply the rates, worker slots and capacity.")
  private double scale = 1;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Use this seed instead of the workload's.")
  private @Nullable Long seed;

  @Option(
      names = "--find-max",
      description = "Search for the highest lossless scale, starting from --scale.")
  private boolean findMax;

  @Option(
      names = "--curve",
      description =
          "Find the cluster's capacity in a closed loop, and then offer it multiples of that.")
  private boolean curve;

  @Option(
      names = "--factors",
      paramLabel = "X",
      split = ",",
      defaultValue = "0.5,0.85,1,1.3,2",
      description = "With --curve: the multiples (default: ${DEFAULT-VALUE}).")
  private List<Double> factors;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description =
          "Put the nodes' data under this folder, and not the temporary one. It is removed afterwards.")
  private @Nullable Path dataFolder;

  @Mixin private ReportOutput output;

  @Option(
      names = "--history",
      paramLabel = "DIR",
      description =
          "Leave the records, for `bench merge`, and the nodes' logs here. With --connect, the default is the current folder.")
  private @Nullable Path historyFolder;

  @Option(names = "--no-warmup", description = "Start measuring on cold nodes and clients.")
  private boolean noWarmUp;

  @Option(
      names = "--connect",
      paramLabel = "HOST:PORT",
      description = "Load this running cluster, and leave the faults to you.")
  private @Nullable String connect;

  @Option(
      names = "--share",
      paramLabel = "I/N",
      description = "With --connect: run this share of the clients, from 0/N.")
  private String share = "0/1";

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH_S",
      description =
          "With --connect: when all shares start, in seconds since 1970. By default share 0 chooses.")
  private @Nullable Long startEpochS;

  @Option(
      names = "--clock-error-ms",
      paramLabel = "MS",
      description =
          "With --share: allow for this much between two shares' clocks, even if less is measured.")
  private long clockErrorMs;

  @Option(
      names = "--run-offset",
      paramLabel = "N",
      description = "With --connect: add this to the run numbers, to use a cluster again.")
  private long runOffset;

  @Option(
      names = "--credentials",
      paramLabel = "FILE",
      defaultValue = "${env:EVBUF_CREDENTIALS}",
      description = "With --connect: the operator's credentials (default: EVBUF_CREDENTIALS).")
  private @Nullable Path credentials;

  /** Tells the launcher the JVM's flags for these arguments, which follow {@code bench}. */
  public static void main(String[] arguments) {
    List<String> flags = LoadJvm.flags(1);
    try {
      BenchCommand command = CommandLine.populateCommand(new BenchCommand(), arguments);
      if (command.workloadFile != null && Files.isRegularFile(command.workloadFile)) {
        double most = command.curve ? Collections.max(command.factors) : 1;
        flags =
            LoadJvm.flags(WorkloadReader.read(command.workloadFile).scaled(most * command.scale));
      }
    } catch (ParameterException | BenchException e) {
      // The command itself will say what is wrong.
    }
    System.out.println(String.join(" ", flags));
  }

  @Override
  public Integer call() throws InterruptedException {
    Path file = workloadFile;
    if (file == null) {
      throw new ParameterException(
          spec.commandLine(), "Name a workload file, such as workloads/main.json");
    }
    require(scale > 0 && scale <= 1e6, "--scale must be above 0 and at most 1000000, not " + scale);
    require(
        clockErrorMs >= 0 && runOffset >= 0, "--clock-error-ms and --run-offset can't be negative");
    require(!(curve && findMax), "--curve can't be used with --find-max");
    require(
        curve || !spec.commandLine().getParseResult().hasMatchedOption("--factors"),
        "--factors needs --curve");
    require(
        factors.stream().allMatch(factor -> factor > 0 && factor <= 100),
        "--factors must be above 0 and at most 100, not " + factors);
    List<String> otherMode =
        connect == null
            ? List.of("--share", "--start-at", "--clock-error-ms", "--run-offset")
            : List.of("--find-max", "--curve", "--data");
    for (String option : otherMode) {
      require(
          !spec.commandLine().getParseResult().hasMatchedOption(option),
          option + (connect == null ? " needs" : " can't be used with") + " --connect");
    }
    return ReportOutput.explainingFailures(
        spec.commandLine(),
        () -> {
          Workload read = WorkloadReader.read(file);
          Workload workload = seed == null ? read : read.withSeed(seed);
          output.checkWritable();
          return connect == null
              ? runHere(workload)
              : runShare(workload.scaled(scale).withRunOffset(runOffset), connect);
        });
  }

  private int runHere(Workload workload) throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    BenchListener listener = BenchListener.printingTo(out);
    Path data = Objects.requireNonNullElse(dataFolder, Bench.of(workload).dataFolder());
    Bench bench = new Bench(workload, scale, data, historyFolder, !noWarmUp);
    if (curve) {
      return output.deliver(bench.curve(factors, listener), out);
    } else if (!findMax) {
      return output.deliver(bench.run(listener), out);
    }
    double ceiling =
        USABLE_DISK
            * ProcessCluster.freeBytes(data)
            / (workload.cluster().nodes() * (workload.cluster().capacityMb() << 20));
    Report best =
        MaxSearch.find(
            scale,
            ceiling,
            trialScale -> {
              listener.onNote(
                  String.format(
                      Locale.ROOT,
                      "Trying a scale of %.3f%s.",
                      trialScale,
                      trialScale == ceiling ? ", the most that the disk has room for" : ""));
              try {
                Report trial = bench.withScale(trialScale).run(listener);
                listener.onNote(trial.summary().replaceFirst("RESULT", "TRIAL"));
                return trial;
              } catch (LoadLimitException e) {
                listener.onNote("TRIAL stopped, as " + e.getMessage() + ".");
                throw e;
              }
            });
    return output.deliver(best, out);
  }

  private int runShare(Workload workload, String address) throws IOException, InterruptedException {
    ShareBench bench;
    try {
      ClientOptions cluster = ClientOptions.of(address);
      cluster =
          credentials == null ? cluster : cluster.withCredentials(Credentials.load(credentials));
      bench =
          new ShareBench(
              workload, Share.parse(share), cluster, startEpochS, clockErrorMs, !noWarmUp);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), String.valueOf(e.getMessage()), e);
    }
    boolean alone = bench.share().count() == 1;
    require(
        alone || !output.wanted(),
        "One share of several has no report: give --report to `bench merge`");
    Path folder = Files.createDirectories(Objects.requireNonNullElse(historyFolder, Path.of(".")));
    PrintWriter out = spec.commandLine().getOut();
    BenchListener listener = BenchListener.printingTo(out);
    ShareRecord record = bench.run(listener);
    if (!alone || historyFolder != null) {
      listener.onNote("Wrote " + History.writeShare(folder, record) + ", for `evbuf bench merge`.");
    }
    return alone ? output.deliver(Reporter.of(new History(List.of(record), List.of())), out) : 0;
  }

  private void require(boolean holds, String message) {
    if (!holds) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }
}
