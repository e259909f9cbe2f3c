package org.evbuf.monitor;

import io.prometheus.metrics.model.snapshots.Labels;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Each readout's figures, for the page's server to serve. From the nodes they would be a series for
 * each readout on each node. All are gauges, since a total falls while a node is away.
 */
final class ReadoutMetrics extends Metrics {
  private final Map<Labels, Readout> readouts = new LinkedHashMap<>();

  ReadoutMetrics(Summary summary) {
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
  }

  private void each(String name, String help, ToDoubleFunction<Readout> figure) {
    Map<Labels, Double> values = new LinkedHashMap<>();
    readouts.forEach((labels, readout) -> values.put(labels, figure.applyAsDouble(readout)));
    gauge("readout_" + name, help, values);
  }
}
