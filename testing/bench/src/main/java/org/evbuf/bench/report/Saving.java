package org.evbuf.bench.report;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.evbuf.bench.check.JoinedRun;
import org.jspecify.annotations.Nullable;

/**
 * How much of the load was saved whole. An event is whole if every fragment that was put is saved.
 *
 * @param savedInWholePercent of the saved fragments; null if there are none
 */
public record Saving(
    long eventsSavedWhole, double wholePerS, @Nullable Double savedInWholePercent) {
  static Saving of(List<JoinedRun> runs, double seconds) {
    long events = 0;
    long inWhole = 0;
    long stranded = 0;
    for (JoinedRun run : runs) {
      for (int index = 0; index < run.plan().events(); index++) {
        if (run.savedAsSent(index)) {
          events++;
          inWhole += run.plan().types().fragmentsOf(index) - (run.savedWhole(index) ? 0 : 1);
        } else {
          stranded += run.savedFragments(index);
        }
      }
    }
    return new Saving(
        events,
        Report.round(events / seconds),
        Report.roundOrNull(100.0 * inWhole / (inWhole + stranded)));
  }

  /** How many of the events that fell due in this time were saved whole. */
  static long wholeBetween(List<JoinedRun> runs, long fromUs, long toUs) {
    return runs.stream()
        .mapToLong(
            run ->
                IntStream.range(
                        run.plan().trigger().countBefore(fromUs),
                        run.plan().trigger().countBefore(toUs))
                    .filter(run::savedAsSent)
                    .count())
        .sum();
  }

  String summary() {
    return String.format(
        Locale.ROOT, "whole_per_s=%s saved_in_whole_percent=%s", wholePerS, savedInWholePercent);
  }
}
