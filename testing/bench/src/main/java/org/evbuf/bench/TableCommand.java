package org.evbuf.bench;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.evbuf.bench.time.TimeReport;
import org.evbuf.bench.time.TimeTable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code evbuf bench table}. */
@Command(name = "table", description = "Print where a run's time went, in Markdown.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class TableCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "REPORT.json", description = "A report, or a farm's time.json.")
  private Path file;

  @Override
  public Integer call() throws InterruptedException {
    return ReportOutput.explainingFailures(
        spec.commandLine(),
        () -> {
          TimeTable.lines(TimeReport.read(file)).forEach(spec.commandLine().getOut()::println);
          return 0;
        });
  }
}
