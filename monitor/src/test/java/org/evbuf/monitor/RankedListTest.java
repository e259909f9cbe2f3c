package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.evbuf.monitor.Finding.Severity;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.NodeReport.Backlog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No finding hides another, and each says which stage events wait for and for how long. */
class RankedListTest {
  private static final int OLD_LEVEL = NodeReport.FLOW_LEVEL - 1;

  private final ModelCluster cluster = new ModelCluster(5);

  /** On each node the first stage keeps up, and 1,200 events wait for the second. */
  private void backlogInSecondStage(int finishing) {
    cluster.settings = cluster.settings.withStages(List.of("hlt1", "hlt2"));
    cluster.filtering = 100 + finishing;
    cluster.ready = 1_200;
    cluster.oldestReadyMs = 12_000;
    cluster.passages.put(0, new long[] {200, 200});
    cluster.passages.put(1, new long[] {100, finishing});
    cluster.filteringOfRun =
        new NodeReport.Filtering(
            12_000,
            0,
            0,
            0,
            List.of(
                new Backlog(0, 0, 0, 0, "", 0, true),
                new Backlog(1, 1_200, 12_000, 0, "", 0, finishing > 0)));
  }

  private void lateFarm() {
    cluster.filtering = 300;
    cluster.ready = 12_200;
    cluster.oldestReadyMs = 60_000;
  }

  @ParameterizedTest
  @ValueSource(ints = {OLD_LEVEL, NodeReport.FLOW_LEVEL})
  void theEndOfABacklogIsToldBesideAWarning(int level) {
    cluster.level = level;
    lateFarm();
    cluster.syncMs.put(4, 210);
    assertThat(cluster.diagnose().ranked())
        .map(each -> each.severity() + " " + each.text())
        .containsExactly(
            "WARNING node buffer4:7400 is slow (fsync takes 210 ms)",
            "NOTE the farm is catching up on run 7 (60,000 events waiting, gone in about 2 min)");
  }

  @Test
  void aSlowStageIsNamedWithItsOwnRates() {
    backlogInSecondStage(60);
    Summary.Ranked only = cluster.diagnose().ranked().get(0);
    assertThat(only.text())
        .startsWith(
            "the farm is too slow for stage hlt2 of run 7 (it finishes 300 of 500 events/s");
    assertThat(only.advice()).startsWith("Add workers for stage hlt2 of run 7");
    assertThat(only.runs()).containsExactly(7L);
    assertThat(only.stage()).isEqualTo("hlt2");
  }

  @ParameterizedTest
  @ValueSource(ints = {OLD_LEVEL, NodeReport.FLOW_LEVEL})
  void aStageWhoseWorkerDiedWithItsClaimsIsNotCalledSlow(int level) {
    cluster.level = level;
    backlogInSecondStage(0);
    assertThat(cluster.diagnose().findings())
        .map(Finding::text)
        .singleElement()
        .asString()
        .startsWith("no worker finishes events of stage hlt2 of run 7");
  }

  @Test
  void whatOlderNodesDoNotReportIsUnknownAndNotZero() {
    cluster.level = OLD_LEVEL;
    backlogInSecondStage(160);
    Summary summary = cluster.diagnose();
    assertThat(summary.sentence())
        .endsWith("the farm is catching up on stage hlt2 of run 7 (6,000 events waiting).");
    assertThat(summary.facts().heldInReadoutsBytes()).isNull();
    assertThat(summary.facts().stages()).map(Stage::outPerSecond).containsOnlyNulls();
  }

  @Test
  void aHoldIsToldBesideAWarningWithACommandThatCanBeCopied() {
    cluster.arriving = cluster.building = cluster.filtering = 0;
    cluster.settings = cluster.settings.withHold("", true);
    cluster.ready = 100;
    cluster.down.add(2);
    Summary summary = cluster.diagnose();
    assertThat(summary.ranked())
        .map(Summary.Ranked::command)
        .containsExactly("evbuf node declare-lost buffer2:7400", "", "evbuf run resume 7");
    assertThat(summary.ranked().get(2).severity()).isEqualTo(Severity.NOTE);
    assertThat(SummaryText.of(summary).lines()).contains("        evbuf run resume 7");
  }

  @Test
  void theHistoryChargesDeadTimeToTheHoldThatFilledTheBuffer() {
    ConditionHistory history = new ConditionHistory(line -> {});
    cluster.settings = cluster.settings.withHold("", true);
    cluster.filtering = 0;
    cluster.ready = 70_000;
    for (int second = 1; second <= 120; second++) {
      if (cluster.ready >= 90_000) {
        cluster.busy = BusySignal.Cause.FULL;
        cluster.arriving = cluster.building = 0;
      }
      cluster.tick();
      history.update(1_000L * second, Diagnosis.of(cluster.sample()));
    }
    assertThat(history.episodes())
        .singleElement()
        .satisfies(
            row -> {
              assertThat(row.causes().get(0)).startsWith("run 7 is held");
              assertThat(row.deadMs()).isEqualTo(20_000);
            });
  }

  @Test
  void anOverloadShowsWhatIsHeldAndShedAndAsksForNoWorkers() {
    cluster.busy = BusySignal.Cause.OVERLOADED;
    cluster.heldInReadoutsBytes = 24_000_000;
    cluster.shedding = 800;
    cluster.filtering = 20;
    cluster.ready = 5_000;
    cluster.oldestReadyMs = 20_000;
    assertThat(SummaryText.of(cluster.diagnose()))
        .contains(
            "puts take too long (the readouts hold 120 MB)",
            "120 MB not yet saved, 4,000 fragments/s shed",
            "Workers yield to puts")
        .doesNotContain("Add workers");
  }

  @Test
  void aCloseThatWaitsForHeldPutsSaysSoAndHowToEndIt() {
    cluster.heldEndings = List.of(7L);
    assertThat(SummaryText.of(cluster.diagnose()))
        .contains("the close in run 7 waits, as readouts may have puts", "evbuf run close 7");
  }

  @Test
  void aCountdownBeginsOnlyOnceItIsNearTheTruth() {
    cluster.arriving = cluster.building = cluster.filtering = 8;
    cluster.ready = 85_000;
    cluster.diagnose();
    for (int finishing : List.of(2, 0, 0, 0, 0)) {
      cluster.filtering = finishing;
      cluster.tick();
      assertThat(Diagnosis.of(cluster.sample()).facts().fill().secondsUntilBusy())
          .isLessThan(1_200);
    }
    assertThat(cluster.diagnose().facts().fill().secondsUntilBusy()).isBetween(550L, 650L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 7})
  void aFarmThatHasStoppedHasItsCountdownAtOnce(int finishingInItsLastSecond) {
    cluster.arriving = cluster.building = cluster.filtering = 8;
    cluster.ready = 85_000;
    cluster.diagnose();
    cluster.filtering = finishingInItsLastSecond;
    cluster.tick();
    cluster.filtering = 0;
    for (int second = 0; second < 5; second++) {
      cluster.tick();
      Summary.Facts facts = Diagnosis.of(cluster.sample()).facts();
      if (facts.perSecond().filtered() == 0) {
        assertThat(facts.fill().secondsUntilBusy()).isBetween(550L, 650L);
      }
    }
    assertThat(Diagnosis.of(cluster.sample()).facts().perSecond().filtered()).isZero();
  }

  @Test
  void aDeadNodeOfThreeDoesNotShortenIt() {
    ModelCluster three = new ModelCluster(3);
    three.filtering = 0;
    three.ready = 10_000;
    three.down.add(3);
    Summary.Facts facts = three.diagnose().facts();
    assertThat(facts.perSecond().storedBytes()).isEqualTo(2 * facts.perSecond().bytes());
  }

  @Test
  void jsonKeepsItsFormerFieldsAndMetricsHaveTheStages() throws Exception {
    lateFarm();
    cluster.syncMs.put(4, 210);
    Summary summary = cluster.diagnose();
    JsonNode json = new ObjectMapper().readTree(summary.toJson());
    assertThat(json.fieldNames())
        .toIterable()
        .containsExactlyInAnyOrder(
            "state", "headline", "sentence", "losing", "findings", "advice", "ranked", "facts");
    assertThat(json.get("findings"))
        .map(JsonNode::textValue)
        .containsExactly("node buffer4:7400 is slow (fsync takes 210 ms)");
    assertThat(json.at("/facts/stages/0/seconds_until_empty").asLong()).isEqualTo(120);
    assertThat(json.at("/facts/stages/0").size())
        .isEqualTo(Stage.class.getRecordComponents().length);
    assertThat(new String(new PageMetrics(summary).content().body(), StandardCharsets.UTF_8))
        .contains(
            "evbuf_stage_seconds_until_empty{runs=\"7\",stage=\"filter\"} 120.0",
            "evbuf_findings{severity=\"note\"} 1.0");
  }
}
