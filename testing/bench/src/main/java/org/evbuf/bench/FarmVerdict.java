package org.evbuf.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.bench.farm.Coordinator;
import org.evbuf.bench.farm.OutFolder;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.Measurements;
import org.evbuf.bench.record.Totals.Count;
import org.evbuf.bench.report.MachineLoads;
import org.evbuf.bench.report.Report;
import org.evbuf.bench.report.Reporter;
import org.evbuf.bench.share.BenchListener;
import org.evbuf.bench.time.TimeReport;
import org.evbuf.bench.time.TimeTable;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Plan;

/** Prints and saves what each step of a farm's run has shown, and says whether to go on. */
final class FarmVerdict implements Coordinator.Judge {
  private final List<Double> scales;
  private final Path out;
  private final boolean check;
  private final int everyS;
  private final BenchListener listener;
  private final List<Report.Trial> trials = new ArrayList<>();
  private int status;

  /** The file of a run with several steps. */
  private record Steps(double losslessRate, List<Report.Trial> trials) {}

  FarmVerdict(List<Double> scales, Path out, boolean check, int everyS, BenchListener listener) {
    this.scales = scales;
    this.out = out;
    this.check = check;
    this.everyS = everyS;
    this.listener = listener;
  }

  /** With several steps, 0 if one was lossless and none that was checked had a violation. */
  int status() {
    return status;
  }

  @Override
  public boolean passes(int step, Coordinator.Result result) throws IOException {
    boolean alone = scales.size() == 1;
    Path folder = alone ? out : Files.createDirectories(OutFolder.ofStep(out, step));
    History history = save(result, folder);
    MachineLoads.lines(history, everyS).forEach(listener::onNote);
    double scale = scales.get(step);
    long unsaved = history.count(Count.REFUSED_PUTS) + history.count(Count.UNKNOWN_PUTS);
    // Only the check can tell that a step was lossless, and that of such a step is short.
    if (!check && (alone || unsaved > 0)) {
      listener.onNote("The records are in " + folder + ", and have not been checked.");
      if (!alone) {
        addTrial(scale, history, false, List.of(unsaved + " first puts were not saved."));
      }
      return false;
    }
    Report report =
        Reporter.of(history)
            .with(new Report.Local(scale, null, List.of(), result.faults(), result.nodeDeaths()));
    report.write(folder.resolve(OutFolder.REPORT));
    ReportOutput.lines(report).forEach(listener::onNote);
    if (!alone) {
      addTrial(scale, history, report.lossless(), report.shortfalls());
    }
    if (alone ? !report.ok() : !report.violations().isEmpty()) {
      status = 1;
    }
    return report.ok();
  }

  /** The figures come first, since they take seconds, and the rest may take minutes. */
  private History save(Coordinator.Result result, Path folder) throws IOException {
    Measurements run = result.run();
    try {
      TimeReport time = TimeReport.of(run);
      time.write(folder.resolve(OutFolder.TIME));
      TimeTable.lines(time).forEach(listener::onNote);
      listener.onNote("");
    } finally {
      if (result.lostShares() == null) {
        new History(run.shares(), run.nodeUsage()).write(folder);
      } else {
        History.write(folder, run.shares(), run.nodeUsage());
      }
    }
    if (result.lostShares() != null) {
      throw new BenchException("the records can't be checked, as " + result.lostShares());
    }
    return new History(run.shares(), run.nodeUsage());
  }

  /** The file is written after each step, in case a later one can't be played. */
  private void addTrial(double scale, History history, boolean lossless, List<String> shortfalls)
      throws IOException {
    double eventsPerS = Report.round(new Plan(history.leader().workload()).eventsPerS());
    trials.add(new Report.Trial(scale, eventsPerS, lossless, shortfalls));
    double losslessRate =
        trials.stream()
            .filter(Report.Trial::lossless)
            .mapToDouble(Report.Trial::eventsPerS)
            .reduce(0, Math::max);
    status = losslessRate > 0 ? 0 : 1;
    Report.writeJson(out.resolve(OutFolder.STEPS), new Steps(losslessRate, trials));
    listener.onNote(
        "STEP scale=" + scale + " lossless=" + lossless + " lossless_rate=" + losslessRate);
  }
}
