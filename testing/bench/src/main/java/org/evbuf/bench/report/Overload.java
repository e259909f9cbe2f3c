package org.evbuf.bench.report;

import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.bench.check.JoinedRun;
import org.evbuf.bench.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * How a cluster bore the first burst of a workload's first run, if it was too much.
 *
 * @param finishedPerS events deleted or kept a second, during the burst
 * @param savedInCompletePercent of the fragments saved from the first unsaved put on, those in
 *     events that were saved as sent
 * @param recoveryS from the burst's end until the last unsaved put was due
 */
public record Overload(double finishedPerS, double savedInCompletePercent, double recoveryS) {
  /** Null if the run has no burst of a second or more, or all its puts were saved. */
  static @Nullable Overload of(JoinedRun run, List<Report.Second> timeline) {
    Workload.Run spec = run.plan().spec();
    int events = run.plan().events();
    int[] unsaved = IntStream.range(0, events).filter(index -> !run.savedAsSent(index)).toArray();
    System.err.println("WHOLE " + (events - unsaved.length));
    if (spec.burst().factor() <= 1 || spec.burst().onS() < 1 || unsaved.length == 0) {
      return null;
    }
    double endS = spec.startS() + spec.burst().onS();
    double finishedPerS =
        timeline.stream()
            .filter(each -> each.second() >= spec.startS() && each.second() < endS)
            .mapToLong(Report.Second::finished)
            .average()
            .orElse(0);
    long saved = IntStream.range(unsaved[0], events).mapToLong(run::savedFragments).sum();
    long stranded = IntStream.of(unsaved).mapToLong(run::savedFragments).sum();
    double lastUnsavedS = run.plan().trigger().dueUs(unsaved[unsaved.length - 1]) / 1e6;
    return new Overload(
        Report.round(finishedPerS),
        Report.round(100.0 * (saved - stranded) / Math.max(1, saved)),
        Report.round(Math.max(0, lastUnsavedS - endS)));
  }

  String summary() {
    return " overload_finished_per_s=%s saved_in_complete_percent=%s recovery_s=%s"
        .formatted(finishedPerS, savedInCompletePercent, recoveryS);
  }
}
