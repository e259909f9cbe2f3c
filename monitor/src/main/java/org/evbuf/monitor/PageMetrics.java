package org.evbuf.monitor;

import io.prometheus.metrics.model.snapshots.Labels;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What no single node knows, for the page's server to serve: the findings, and each stage's and
 * readout's figures. All are gauges, since a total falls while a node is away.
 */
final class PageMetrics extends Metrics {
  private final Map<Labels, Readout> readouts = new LinkedHashMap<>();

  PageMetrics(Summary summary) {
    for (Summary.Run run : summary.facts().runs()) {
      for (Readout readout : run.readouts()) {
        readouts.put(
            Labels.of("run", Long.toString(run.run()), "readout", readout.name()), readout);
      }
    }
    each("fragments_per_second", "Its fragments that are saved.", Readout::fragmentsPerSecond);
    each("bytes_per_second", "Their payload.", Readout::bytesPerSecond);
    each("refusals_per_second", "Its fragments that owners refuse.", Readout::refusedPerSecond);
    each(
        "last_event",
        "The highest event that it has sent.",
        readout -> Double.parseDouble(readout.lastEvent()));
    each("lag_seconds", "How long events wait for it.", readout -> readout.lagMs() / 1e3);
    each(
        "silent",
        "1 if the other readouts have gone on without it.",
        readout -> readout.state() == Readout.State.SILENT ? 1 : 0);
    each(
        "late",
        "1 if it lags far behind most others.",
        readout -> readout.state() == Readout.State.LATE ? 1 : 0);
    stages(
        summary,
        "waiting_events",
        "Events that wait for its workers.",
        stage -> (double) stage.waiting());
    stages(summary, "in_per_second", "Events that enter it.", Stage::inPerSecond);
    stages(summary, "out_per_second", "Events that its workers finish.", Stage::outPerSecond);
    stages(
        summary,
        "seconds_until_empty",
        "When its backlog will be gone, while that shrinks.",
        stage -> stage.secondsUntilEmpty() < 0 ? null : (double) stage.secondsUntilEmpty());
    Map<Labels, Double> findings = new LinkedHashMap<>();
    for (Finding.Severity severity : Finding.Severity.values()) {
      findings.put(
          Labels.of("severity", Words.lower(severity)),
          (double) summary.ranked().stream().filter(each -> each.severity() == severity).count());
    }
    gauge("findings", "The lines of the status's list.", findings);
  }

  private void stages(
      Summary summary, String name, String help, Function<Stage, @Nullable Double> figure) {
    Map<Labels, Double> values = new LinkedHashMap<>();
    for (Stage stage : summary.facts().stages()) {
      String runs = stage.runs().stream().map(Object::toString).collect(Collectors.joining(","));
      Double value = figure.apply(stage);
      if (value != null) {
        values.put(Labels.of("stage", stage.name(), "runs", runs), value);
      }
    }
    gauge("stage_" + name, help, values);
  }

  private void each(String name, String help, ToDoubleFunction<Readout> figure) {
    Map<Labels, Double> values = new LinkedHashMap<>();
    readouts.forEach((labels, readout) -> values.put(labels, figure.applyAsDouble(readout)));
    gauge("readout_" + name, help, values);
  }
}
