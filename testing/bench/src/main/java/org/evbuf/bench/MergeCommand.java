package org.evbuf.bench;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.evbuf.bench.farm.OutFolder;
import org.evbuf.bench.record.History;
import org.evbuf.bench.report.MachineLoads;
import org.evbuf.bench.report.Reporter;
import org.evbuf.bench.share.BenchListener;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code evbuf bench merge}. */
@Command(
    name = "merge",
    description = "Join the records of all shares, check every event and report.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class MergeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      arity = "1..*",
      paramLabel = "PATH",
      description =
          "Records (*.share, *.usage), or folders to search for them. The folder of a farm's steps gets a report in each.")
  private List<Path> places;

  @Mixin private ReportOutput output;

  @Option(
      names = "--every-s",
      paramLabel = "S",
      description =
          "Also describe the machines' load: for each such period, or with 0 for the whole run only.")
  private @Nullable Integer everyS;

  @Override
  public Integer call() throws InterruptedException {
    return ReportOutput.explainingFailures(
        spec.commandLine(),
        () -> {
          if (places.size() == 1 && OutFolder.hasSteps(places.get(0))) {
            return FarmVerdict.checkSteps(
                places.get(0),
                Objects.requireNonNullElse(everyS, 0),
                BenchListener.printingTo(spec.commandLine().getOut())::onNote);
          }
          output.checkWritable();
          History history = History.read(places);
          if (everyS != null) {
            MachineLoads.lines(history, everyS).forEach(spec.commandLine().getOut()::println);
          }
          return output.deliver(Reporter.of(history), spec.commandLine().getOut());
        });
  }
}
