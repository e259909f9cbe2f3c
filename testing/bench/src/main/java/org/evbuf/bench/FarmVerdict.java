package org.evbuf.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.evbuf.bench.farm.Coordinator;
import org.evbuf.bench.farm.OutFolder;
import org.evbuf.bench.farm.Series;
import org.evbuf.bench.farm.StepSummary;
import org.evbuf.bench.pipeline.PipelineLimit;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.Measurements;
import org.evbuf.bench.report.MachineLoads;
import org.evbuf.bench.report.Report;
import org.evbuf.bench.report.Reporter;
import org.evbuf.bench.time.TimeReport;
import org.evbuf.bench.time.TimeTable;
import org.evbuf.bench.workload.BenchException;

/** Prints and saves what each step of a farm's run has shown. */
final class FarmVerdict implements Coordinator.Judge {
  private final List<Double> scales;
  private final Path out;
  private final boolean check;
  private final int everyS;
  private final Consumer<String> lines;
  private final List<StepSummary> trials = new ArrayList<>();
  private PipelineLimit pipeline = PipelineLimit.UNTRIED;

  FarmVerdict(List<Double> scales, Path out, boolean check, int everyS, Consumer<String> lines) {
    this.scales = scales;
    this.out = out;
    this.check = check;
    this.everyS = everyS;
    this.lines = lines;
  }

  int status() {
    if (scales.size() > 1) {
      return Series.of(pipeline, trials).status();
    }
    return !check || trials.get(0).ok() ? 0 : 1;
  }

  @Override
  public void onPipeline(PipelineLimit limit) throws IOException {
    pipeline = limit;
    Series.of(pipeline, trials).write(out);
  }

  @Override
  public boolean onStep(int step, Coordinator.Result result) throws IOException {
    boolean alone = scales.size() == 1;
    Path folder = alone ? out : Files.createDirectories(OutFolder.ofStep(out, trials.size()));
    Measurements run = result.run();
    save(run, result.lostShares() == null, folder);
    if (alone && result.lostShares() != null) {
      throw new BenchException("the records can't be checked, as " + result.lostShares());
    }
    StepSummary summary = StepSummary.of(scales.get(step), result);
    if (check && run.completeShares().size() == run.plannedShares()) {
      Report report =
          Reporter.of(new History(run.shares(), run.nodeUsage()))
              .with(
                  new Report.Local(
                      summary.scale(), null, List.of(), result.faults(), result.nodeDeaths()));
      summary = deliver(summary, report, folder, lines);
    } else {
      summary.putCauses().forEach(sentence -> lines.accept("CAUSE " + sentence));
      summary.shortfalls().forEach(sentence -> lines.accept("SHORTFALL " + sentence));
      lines.accept("The records are in " + folder + ", and have not been checked.");
    }
    trials.add(summary);
    // After each step, in case a later one can't be played.
    return publish(Series.of(pipeline, trials), out, lines).trials().stream()
        .allMatch(trial -> trial.violations() == 0);
  }

  /** The figures come first, since they take seconds, and the rest may take minutes. */
  private void save(Measurements run, boolean whole, Path folder) throws IOException {
    try {
      TimeReport time = TimeReport.of(run);
      time.write(folder.resolve(OutFolder.TIME));
      TimeTable.lines(time).forEach(lines);
      lines.accept("");
    } finally {
      if (whole) {
        History history = new History(run.shares(), run.nodeUsage());
        history.write(folder);
        MachineLoads.lines(history, everyS).forEach(lines);
      } else {
        History.write(folder, run.shares(), run.nodeUsage());
      }
    }
  }

  /** Checks the saved steps of a run that had several, and returns the exit status. */
  static int checkSteps(Path out, int everyS, Consumer<String> lines) throws IOException {
    Series series = Series.read(out);
    List<StepSummary> trials = new ArrayList<>();
    for (StepSummary summary : series.trials()) {
      Path folder = OutFolder.ofStep(out, trials.size());
      try {
        History history = History.read(List.of(folder));
        MachineLoads.lines(history, everyS).forEach(lines);
        trials.add(deliver(summary, Reporter.of(history), folder, lines));
      } catch (BenchException e) {
        lines.accept(folder + " is not checked: " + e.getMessage() + ".");
        trials.add(summary);
      }
    }
    return publish(Series.of(series.pipeline(), trials), out, lines).status();
  }

  private static StepSummary deliver(
      StepSummary summary, Report report, Path folder, Consumer<String> lines) throws IOException {
    report.write(folder.resolve(OutFolder.REPORT));
    ReportOutput.lines(report).forEach(lines);
    return summary.checkedBy(report);
  }

  private static Series publish(Series series, Path out, Consumer<String> lines)
      throws IOException {
    series.write(out);
    series.lines().forEach(lines);
    return series;
  }
}
