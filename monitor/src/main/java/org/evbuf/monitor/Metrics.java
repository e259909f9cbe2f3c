package org.evbuf.monitor;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.stream.Collectors;
import org.evbuf.monitor.HttpServer.Content;
import org.evbuf.protocol.WaitHistogram;

/** The metrics of one scrape. Each name gets the prefix {@code evbuf_}. */
public class Metrics {
  private final MetricSnapshots.Builder metrics = MetricSnapshots.builder();

  Metrics() {}

  public void gauge(String name, String help, double value) {
    gauge(name, help, Map.of(Labels.EMPTY, value));
  }

  void gauge(String name, String help, Map<Labels, Double> values) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name("evbuf_" + name).help(help);
    values.forEach(
        (labels, value) ->
            gauge.dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
    metrics.metricSnapshot(gauge.build());
  }

  public void counter(String name, String help, long value) {
    counter(name, help, Map.of(Labels.EMPTY, value));
  }

  /** A series for each value of the label. */
  public void counter(String name, String help, String label, Map<String, Long> values) {
    counter(
        name,
        help,
        values.entrySet().stream()
            .collect(
                Collectors.toMap(each -> Labels.of(label, each.getKey()), Map.Entry::getValue)));
  }

  void counter(String name, String help, Map<Labels, ? extends Number> values) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name("evbuf_" + name).help(help);
    values.forEach(
        (labels, value) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.doubleValue())
                    .build()));
    metrics.metricSnapshot(counter.build());
  }

  void histogram(String name, String help, WaitHistogram waits) {
    ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
    for (int bucket = 0; bucket < WaitHistogram.BUCKETS; bucket++) {
      buckets.bucket(WaitHistogram.boundMs(bucket) / 1e3, waits.count(bucket));
    }
    metrics.metricSnapshot(
        HistogramSnapshot.builder()
            .name("evbuf_" + name)
            .help(help)
            .dataPoint(
                HistogramDataPointSnapshot.builder()
                    .classicHistogramBuckets(buckets.build())
                    .sum(waits.sumMs() / 1e3)
                    .build())
            .build());
  }

  Content content() {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, metrics.build());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return Content.ok(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
  }
}
