package org.evbuf.bench;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.evbuf.bench.record.History;
import org.evbuf.bench.report.Reporter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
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
      description = "Records (*.share, *.usage), or folders to search for them.")
  private List<Path> places;

  @Mixin private ReportOutput output;

  @Override
  public Integer call() throws InterruptedException {
    return ReportOutput.explainingFailures(
        spec.commandLine(),
        () -> {
          output.checkWritable();
          return output.deliver(Reporter.of(History.read(places)), spec.commandLine().getOut());
        });
  }
}
