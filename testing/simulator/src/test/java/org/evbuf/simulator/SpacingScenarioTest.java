package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.client.Fragment;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.SpanLedger;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs whose event numbers lie far apart. */
class SpacingScenarioTest {
  private static final long NOW_NS = 1_800_000_000_000_000_000L;

  private Scenario scenario;

  /** Any step in proportion to a width or a gap would never end. */
  @ParameterizedTest
  @ValueSource(longs = {10_000, 1_000_000_000, Limits.MAX_EVENT_SPACING})
  void wideRangesAreFilledReadCountedAndForgotten(long spacing) {
    scenario = new Scenario(3, new RunSettings(1, 0, 0, 0, 1_000, 10).withEventSpacing(spacing));
    List<Long> events =
        LongStream.range(0, 200)
            .map(nth -> Long.MAX_VALUE + (nth - 100) * spacing)
            .boxed()
            .toList();
    events.forEach(scenario::save);
    assertThat(events.subList(0, 64).stream().map(scenario::groupOf).distinct()).hasSizeLessThan(3);
    assertThat(events.stream().map(scenario::groupOf).distinct()).hasSizeGreaterThan(1);

    restartAll();
    assertThat(scenario.scanAll().value()).extracting(Fragment::event).isEqualTo(events);
    scenario.drain();
    scenario.pass(5_000);
    SpanLedger part =
        scenario
            .simulation
            .await(
                scenario
                    .simulation
                    .operator()
                    .ledger(Scenario.RUN, events.get(10), events.get(149)))
            .value();
    assertThat(part.finished()).isEqualTo(140);
    assertThat(scenario.put(events.get(5), 0, new byte[1])).isEqualTo(Answer.FINISHED);
    scenario.save(events.get(5) + 1);
  }

  @Test
  void aRunTakesTheSpacingOfTheLastLongOneLikeIt() {
    StoreSizes sizes = new StoreSizes(1 << 20, 4, 8 << 10, 8, 4 << 20, 16 << 10);
    Layout roomy = new Layout(new ClusterMap.Shape(3, 3, 1), 1, 64, sizes, 64 << 20);
    scenario = new Scenario(new Simulation(1, roomy, null), RunSettings.of(1));
    fill(Scenario.RUN, 20_000, 10_000);
    assertThat(seenSpacing(Scenario.RUN)).as("while it is open").isBetween(9_500L, 10_500L);
    close(Scenario.RUN);
    long seen = seenSpacing(Scenario.RUN);
    restartAll();

    assertThat(open(8, RunSettings.of(1).withEventSpacing(1)).rangeWidth()).isEqualTo(64);
    fill(8, 1_000, 1);
    close(8);
    assertThat(seenSpacing(8)).isEqualTo(1);

    RunSettings taken = RunSettings.of(1).withEventSpacing(seen).withRangeWidth(64 * seen);
    assertThat(open(9, RunSettings.of(1))).as("run 8 was short").isEqualTo(taken);
    assertThat(open(10, RunSettings.of(2)).rangeWidth()).isEqualTo(64);
    assertThat(open(11, RunSettings.of(1).withRangeWidth(5)))
        .isEqualTo(RunSettings.of(1).withRangeWidth(5));

    fill(9, 20_000, 1);
    close(10);
    assertThat(open(12, RunSettings.of(1)).rangeWidth()).isEqualTo(64);
    assertThat(open(9, RunSettings.of(1))).as("a repeat").isEqualTo(taken);
  }

  @Test
  void aRunsRangesFollowTheSizeOfEarlierEventsLikeIts() {
    StoreSizes sizes = new StoreSizes(1 << 20, 4, 8 << 10, 8, 4 << 20, 16 << 10);
    Layout roomy = new Layout(new ClusterMap.Shape(3, 3, 1), 1, 300, sizes, 64 << 20);
    RunSettings alike = RunSettings.of(32).withIncompleteAfterMs(1_000);
    scenario = new Scenario(new Simulation(1, roomy, null), alike);

    fillWithLarge(Scenario.RUN);
    restartAll();
    assertThat(open(8, alike).rangeWidth()).isEqualTo(8);
    assertThat(open(9, RunSettings.of(2)).rangeWidth()).isEqualTo(64);

    fill(8, 20_000, 1);
    assertThat(open(10, alike).rangeWidth()).isEqualTo(64);
    fillWithLarge(10);
    assertThat(open(11, alike).rangeWidth()).as("after a calibration").isEqualTo(64);
  }

  @Test
  void smallEventsGetWideRanges() {
    StoreSizes sizes = new StoreSizes(1 << 20, 4, 8 << 10, 8, 4 << 20, 16 << 10);
    Layout roomy = new Layout(new ClusterMap.Shape(3, 3, 1), 1, 64, sizes, 64 << 20);
    scenario = new Scenario(new Simulation(1, roomy, null), RunSettings.of(1));

    fill(Scenario.RUN, 20_000, 1, new byte[10]);

    assertThat(open(8, RunSettings.of(1)).rangeWidth()).isEqualTo(512);
  }

  private void fillWithLarge(long run) {
    byte[] value = new byte[100_000];
    for (long event : LongStream.range(0, 24).toArray()) {
      List<CompletableFuture<PutResult>> puts =
          IntStream.range(0, 32)
              .mapToObj(part -> scenario.readout.unchecked().put(run, event, part, value))
              .toList();
      assertThat(puts).allMatch(put -> scenario.await(put).answer() == Answer.SAVED);
    }
    scenario.pass(3_000);
  }

  private void fill(long run, int events, long spacing) {
    fill(run, events, spacing, new byte[0]);
  }

  private void fill(long run, int events, long spacing, byte[] value) {
    for (int from = 0; from < events; from += 500) {
      List<CompletableFuture<PutResult>> puts =
          LongStream.range(from, from + 500)
              .mapToObj(
                  nth -> scenario.readout.unchecked().put(run, NOW_NS + nth * spacing, 0, value))
              .toList();
      assertThat(puts).allMatch(put -> scenario.await(put).answer() == Answer.SAVED);
      scenario.pass(100);
    }
    scenario.pass(3_000);
  }

  private void restartAll() {
    scenario.cluster.nodes().forEach(SimNode::cutPower);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(15_000);
  }

  private RunSettings open(long run, RunSettings settings) {
    return scenario
        .simulation
        .insist(() -> scenario.simulation.operator().openRun(run, settings))
        .value()
        .settings();
  }

  private void close(long run) {
    scenario.simulation.insist(() -> scenario.simulation.operator().closeRun(run));
  }

  private long seenSpacing(long run) {
    return scenario.await(scenario.readout.unchecked().admin().summary(run)).eventSpacing();
  }
}
