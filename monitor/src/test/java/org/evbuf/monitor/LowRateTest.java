package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.evbuf.client.ClusterStatus;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RecentCounts;
import org.evbuf.protocol.RecentCounts.Count;
import org.evbuf.protocol.Reply;
import org.junit.jupiter.api.Test;

/**
 * Five nodes that get ranges of 64 events in turn, and each report at their own point of the
 * second. The diagnosis is taken four times a second for two minutes.
 */
class LowRateTest {
  private static final int NODES = 5;
  private static final int RANGE = 64;
  private static final long START_MS = 100_000;

  private final ModelCluster cluster = new ModelCluster(NODES);

  /** By time, how many events have arrived, and how many the farm has finished. */
  private LongUnaryOperator arrived = ms -> ms / 20;

  private LongUnaryOperator finished = ms -> arrived.applyAsLong(ms - 300);

  private int bytesPerEvent = 1;

  private static long share(int node, long events) {
    long round = (long) NODES * RANGE;
    return events / round * RANGE
        + Math.max(0, Math.min(RANGE, events % round - (node - 1L) * RANGE));
  }

  private static long during(int node, LongUnaryOperator total, long endMs) {
    return share(node, total.applyAsLong(endMs)) - share(node, total.applyAsLong(endMs - 1000));
  }

  private Summary at(long nowMs) {
    List<Reply.Heard> heard = new ArrayList<>();
    for (int node = 1; node <= NODES; node++) {
      long ageMs = (nowMs + 197L * node) % 1025;
      long reportMs = nowMs - ageMs;
      List<long[]> seconds = new ArrayList<>();
      for (long endMs = reportMs / 1000 * 1000;
          seconds.size() < RecentCounts.SECONDS;
          endMs -= 1000) {
        long[] counts = new long[Count.KINDS];
        for (Count kind : List.of(Count.BEGUN, Count.BUILT, Count.FRAGMENTS, Count.BYTES)) {
          counts[kind.ordinal()] = during(node, arrived, endMs);
        }
        counts[Count.BYTES.ordinal()] *= bytesPerEvent;
        counts[Count.DELETED.ordinal()] = during(node, finished, endMs);
        seconds.add(counts);
      }
      NodeReport model = cluster.report(node);
      List<long[]> passages =
          seconds.stream()
              .map(each -> new long[] {each[Count.BUILT.ordinal()], each[Count.DELETED.ordinal()]})
              .toList();
      RecentCounts recent =
          RecentCounts.of(
              (int) (reportMs % 1000),
              seconds,
              List.of(RecentCounts.OfStage.of(new RecentCounts.StageId(7, 0), passages)));
      heard.add(
          new Reply.Heard(ModelCluster.with(model, model.replicas(), model.runs(), recent), ageMs));
    }
    return Diagnosis.of(Sample.of(new ClusterStatus(cluster.map(), 1, heard), nowMs));
  }

  private List<Summary> watch() {
    return LongStream.range(0, 480).mapToObj(step -> at(START_MS + 250 * step)).toList();
  }

  @Test
  void steadyRateReadsSteady() {
    assertThat(watch())
        .map(Summary::sentence)
        .allMatch(text -> text.startsWith("Data is flowing at 50 events/s"));
  }

  @Test
  void farmAtFourFifthsThatWorksInBatchesIsAlwaysTooSlow() {
    finished = ms -> ms / 25 / RANGE * RANGE;
    cluster.oldestReadyMs = 20_000;
    cluster.ready = 200;
    assertThat(watch()).map(Summary::sentence).allMatch(text -> text.contains("farm is too slow"));
  }

  @Test
  void oneEventEveryFiveSecondsAlwaysFlows() {
    arrived = ms -> ms / 5_000;
    assertThat(watch())
        .map(Summary::sentence)
        .allMatch(text -> text.startsWith("Data is flowing at 0.2 events/s"));
  }

  @Test
  void eventsAndTheirBytesStopTogether() {
    bytesPerEvent = 1_000;
    arrived = ms -> Math.min(ms, START_MS) / 200;
    assertThat(watch())
        .map(summary -> summary.facts().perSecond())
        .allMatch(rates -> (rates.events() > 0) == (rates.bytes() > 0));
  }

  @Test
  void steadyRateThatStopsIsIdleWithinSixSecondsAndRightAgainSoonAfterItResumes() {
    arrived = ms -> (Math.min(ms, START_MS) + Math.max(0, ms - START_MS - 8_000)) / 20;
    assertThat(at(START_MS + 6_000).sentence()).contains("no readout is sending");
    assertThat(at(START_MS + 14_000).facts().perSecond().events()).isEqualTo(50);
  }
}
