package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.NodeReport;
import org.junit.jupiter.api.Test;

/** The events on which one stage's workers fail don't count against the farm's speed. */
class FailingStageTest {
  private static final String FAILING =
      "the workers of stage hlt2 of run 7 keep failing on 500 events (50,000 events waiting, the trigger stops in about 22 min)";

  private final ModelCluster cluster = new ModelCluster(5);

  /** On each node, 10,000 events wait for the failing second stage, and so many for the first. */
  private List<String> findings(long events, long oldestMs) {
    cluster.settings = cluster.settings.withStages(List.of("hlt1", "hlt2"));
    cluster.filtering = 140;
    cluster.ready = 10_000 + events - 2L * (cluster.building - cluster.filtering);
    cluster.oldestReadyMs = 60_000;
    cluster.filteringOfRun =
        new NodeReport.Filtering(
            60_000,
            0,
            0,
            0,
            List.of(
                new NodeReport.Backlog(0, events, oldestMs, 0, "", 0, true),
                new NodeReport.Backlog(1, 10_000, 60_000, 0, "", 100, false)));
    return cluster.diagnose().findings().stream().map(Finding::text).toList();
  }

  @Test
  void aBriefWaitInAnotherStageMakesNoSlowFarm() {
    assertThat(findings(400, 2_500)).containsExactly(FAILING);
  }

  @Test
  void norDoAFewOldEventsThere() {
    assertThat(findings(3, 20_000)).containsExactly(FAILING);
  }

  @Test
  void aBacklogThereIsToldWithItsOwnEvents() {
    assertThat(findings(2_000, 10_000))
        .containsExactly(
            FAILING,
            "the farm is too slow for stage hlt1 of run 7 (it finishes 700 of 1,000 events/s; 10,000 events waiting)");
  }

  @Test
  void withoutRatesByStageNoneIsCalledTooSlow() {
    cluster.level = NodeReport.FLOW_LEVEL - 1;
    assertThat(findings(400, 2_500)).containsExactly(FAILING);
    assertThat(findings(3, 20_000)).containsExactly(FAILING);
    assertThat(findings(2_000, 10_000))
        .containsExactly(
            FAILING, "the farm has a backlog in stage hlt1 of run 7 (10,000 events waiting)");
  }
}
