package org.evbuf.bench;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.evbuf.bench.workload.Workload;
import org.evbuf.bench.workload.WorkloadReader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code evbuf bench size}, by which scripts read a workload as the benchmark does. */
@Command(name = "size", description = "Check a workload file, and print its nodes and its seconds.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class SizeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "WORKLOAD.json")
  private Path file;

  @Override
  public Integer call() throws InterruptedException {
    return ReportOutput.explainingFailures(
        spec.commandLine(),
        () -> {
          Workload workload = WorkloadReader.read(file);
          spec.commandLine()
              .getOut()
              .println(workload.cluster().nodes() + " " + workload.seconds());
          return 0;
        });
  }
}
