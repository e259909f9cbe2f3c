package org.evbuf.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.evbuf.bench.report.Decisions;
import org.evbuf.bench.report.Failovers;
import org.evbuf.bench.report.Report;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.client.EvbufException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The {@code --report} option, and the end of every command that reaches a verdict. */
final class ReportOutput {
  /** The exit status of a benchmark that couldn't be run, as opposed to one that is not ok. */
  private static final int NOT_RUN = 2;

  @Option(names = "--report", paramLabel = "FILE", description = "Write the report here, as JSON.")
  private @Nullable Path file;

  /** A command's work, which gives its exit status. */
  interface Work {
    int run() throws IOException, InterruptedException;
  }

  /** Turns the failures that a user can mend into one line. */
  static int explainingFailures(CommandLine command, Work work) throws InterruptedException {
    try {
      return work.run();
    } catch (BenchException | EvbufException e) {
      command.getErr().println("evbuf bench: " + e.getMessage());
    } catch (IOException e) {
      command.getErr().println("evbuf bench: " + e);
    }
    command.getErr().flush();
    return NOT_RUN;
  }

  boolean wanted() {
    return file != null;
  }

  /** Fails now rather than after the run. */
  void checkWritable() throws IOException {
    if (file != null) {
      Path folder =
          Files.createDirectories(
              Objects.requireNonNullElse(file.toAbsolutePath().getParent(), file));
      if (Files.isDirectory(file) || !Files.isWritable(Files.exists(file) ? file : folder)) {
        throw new BenchException("can't write the report to " + file);
      }
    }
  }

  /** Prints the verdict, writes the file and returns the exit status. */
  int deliver(Report report, PrintWriter out) throws IOException {
    lines(report).forEach(out::println);
    out.flush();
    if (file != null) {
      report.write(file);
    }
    return report.ok() ? 0 : 1;
  }

  /** Likewise. Only a violation fails a curve, which is meant to overload. */
  int deliver(Curve curve, PrintWriter out) throws IOException {
    curve.violations().forEach(sentence -> out.println("VIOLATION " + sentence));
    curve.curve().forEach(point -> out.println(point.line(curve.capacityPerS())));
    out.flush();
    if (file != null) {
      Report.writeJson(file, curve);
    }
    return curve.violations().isEmpty() ? 0 : 1;
  }

  static List<String> lines(Report report) {
    Failovers failovers = report.delays().failovers();
    List<String> lines = new ArrayList<>();
    report.delays().slowPuts().forEach(sentence -> lines.add("SLOW " + sentence));
    report.delays().putCauses().forEach(count -> lines.add("CAUSE " + count.sentence()));
    failovers.failovers().forEach(failover -> lines.add("FAULT " + failover.sentence()));
    failovers.firstFalseElections().forEach(sentence -> lines.add("FALSE ELECTION " + sentence));
    Decisions decisions = report.delays().decisions();
    decisions.handoverReasons().forEach(count -> lines.add("HANDOVER " + count.sentence()));
    decisions.verdicts().forEach(count -> lines.add("VERDICT " + count.sentence()));
    report.violations().forEach(sentence -> lines.add("VIOLATION " + sentence));
    report.shortfalls().forEach(sentence -> lines.add("SHORTFALL " + sentence));
    lines.add(report.summary());
    return lines;
  }
}
