package org.evbuf.bench.farm;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.evbuf.bench.pipeline.PipelineLimit;
import org.evbuf.bench.report.Report;
import org.jspecify.annotations.Nullable;

/**
 * The file {@link OutFolder#STEPS}: the highest mean rates among a run's steps, beside the bare
 * pipeline's limit.
 */
public record Series(
    double okRate,
    double losslessRate,
    double allSavedRate,
    @Nullable Double losslessOverPipeline,
    PipelineLimit pipeline,
    List<StepSummary> trials) {
  public static Series of(PipelineLimit pipeline, List<StepSummary> trials) {
    double lossless = highest(trials, StepSummary::lossless);
    return new Series(
        highest(trials, StepSummary::ok),
        lossless,
        highest(trials, StepSummary::allSaved),
        Report.roundOrNull(lossless / pipeline.limitPerS()),
        pipeline,
        List.copyOf(trials));
  }

  private static double highest(List<StepSummary> trials, Predicate<StepSummary> counts) {
    return trials.stream().filter(counts).mapToDouble(StepSummary::eventsPerS).max().orElse(0);
  }

  public static Series read(Path folder) throws IOException {
    return Report.readJson(folder.resolve(OutFolder.STEPS), Series.class);
  }

  public void write(Path folder) throws IOException {
    Report.writeJson(folder.resolve(OutFolder.STEPS), this);
  }

  /** 0 if a step was lossless, and none that was checked had a violation. */
  public int status() {
    return losslessRate > 0 && trials.stream().allMatch(trial -> trial.violations() == 0) ? 0 : 1;
  }

  public List<String> lines() {
    List<String> lines = new ArrayList<>(trials.stream().map(StepSummary::line).toList());
    lines.add(
        String.format(
            Locale.ROOT,
            "SERIES ok_rate=%.0f lossless_rate=%.0f all_saved_rate=%.0f pipeline_limit%s%.0f lossless_over_pipeline=%s",
            okRate,
            losslessRate,
            allSavedRate,
            pipeline.found() ? "=" : ">=",
            pipeline.limitPerS(),
            losslessOverPipeline));
    return lines;
  }
}
