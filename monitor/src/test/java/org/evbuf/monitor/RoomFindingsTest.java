package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Holdup;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.ShareSignal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The status says what takes the room. A node of the model holds 100,000 events. */
class RoomFindingsTest {
  private static final String FILTER = "filtered or archived";
  private static final int HOUR_MS = 3_600_000;

  private final ModelCluster cluster = new ModelCluster(5);

  @BeforeEach
  void pause() {
    cluster.arriving = cluster.building = cluster.filtering = 0;
    cluster.busy = BusySignal.Cause.FULL;
  }

  private String status() {
    Summary summary = cluster.diagnose();
    return summary.findings().stream().map(Finding::text).toList() + " " + summary.advice();
  }

  private void delay(long events, long offered) {
    cluster.settings = cluster.settings.withClaimAfterMs(HOUR_MS / 2);
    cluster.ready = events + offered;
    var backlog =
        new NodeReport.Backlog(
            0, cluster.ready, offered > 0 ? 60_000 : 0, Long.MAX_VALUE, "", 0, false);
    cluster.filteringOfRun =
        new NodeReport.Filtering(0, Long.MAX_VALUE, 0, events, List.of(backlog));
  }

  private void fillWithDeleted() {
    cluster.settings = cluster.settings.withRetryWindowMs(HOUR_MS);
    cluster.deleted = 100_000;
    cluster.otherPermille = 900;
    cluster.holdup = Optional.of(new Holdup(100, List.of(), 0, List.of(), new long[0]));
    cluster.sinceCompleteMs = 60_000;
  }

  private void fillShare() {
    cluster.busy = BusySignal.Cause.NONE;
    cluster.settings = cluster.settings.withMaxFillPercent(10);
    cluster.shares = List.of(new ShareSignal(7, true, 950));
  }

  @Test
  void aClaimAfterTimeThatFillsTheBufferIsNamed() {
    delay(90_000, 0);
    assertThat(cluster.diagnose().sentence())
        .contains("run 7 keeps 450,000 events from the farm for its --claim-after of 30 min");
    assertThat(status()).doesNotContain(FILTER);
  }

  @Test
  void oneThatFitsIsNoFinding() {
    delay(60_000, 0);
    cluster.busy = BusySignal.Cause.NONE;
    assertThat(cluster.diagnose().findings()).isEmpty();
  }

  @Test
  void norIsItBlamedForTheFarmsBacklogOrForAHold() {
    delay(10_000, 80_000);
    cluster.oldestReadyMs = 60_000;
    assertThat(status()).contains("no worker claims", FILTER).doesNotContain("claim-after");

    delay(90_000, 0);
    cluster.settings = cluster.settings.withHold("", true);
    assertThat(status()).contains("run 7 is held").doesNotContain("claim-after");
  }

  @Test
  void oneThatFillsAShareIsNamed() {
    delay(9_500, 0);
    fillShare();
    assertThat(status())
        .contains("for its --claim-after of 30 min", "--max-fill 20%")
        .doesNotContain("Filter and archive");
  }

  @ParameterizedTest
  @EnumSource(RunRecord.State.class)
  void aRetryWindowThatFillsTheBufferIsNamed(RunRecord.State state) {
    fillWithDeleted();
    cluster.runState = state;
    assertThat(cluster.diagnose().sentence())
        .contains("deleted events of run 7 keep their room for a --retry-window of 60 min");
    assertThat(status()).doesNotContain(FILTER, "resends");
  }

  @Test
  void aFewHalfBuiltEventsDoNotHideIt() {
    fillWithDeleted();
    cluster.filling = 20;
    assertThat(status()).contains("--retry-window").doesNotContain("waits for resends");
  }

  @Test
  void itIsNotBlamedIfHeldEventsMayTakeTheRoom() {
    fillWithDeleted();
    cluster.otherPermille = 0;
    cluster.ready = 90_000;
    assertThat(status()).contains(FILTER).doesNotContain("retry-window");

    // Their payloads are small beside the results that they may have.
    cluster.otherPermille = 880;
    cluster.ready = 0;
    cluster.kept = 2_000;
    assertThat(status()).contains(FILTER).doesNotContain("retry-window");
  }

  @Test
  void norIfTooFewEventsHaveFinishedOrItGivesWay() {
    fillWithDeleted();
    cluster.deleted = 10;
    assertThat(status()).doesNotContain("retry-window", FILTER, "resends");

    fillWithDeleted();
    cluster.settings = cluster.settings.withRetryWindowGivingWay(true);
    assertThat(status()).doesNotContain("retry-window", FILTER, "resends");
  }

  @Test
  void aRetryWindowThatFillsAShareIsNamed() {
    fillWithDeleted();
    cluster.otherPermille = 95;
    fillShare();
    assertThat(status())
        .contains("for a --retry-window of 60 min", "--max-fill 20%")
        .doesNotContain("Filter and archive", "resends");
  }

  @Test
  void aSignalInAnEmptyBufferIsNotPutDownToGrowth() {
    assertThat(status()).contains("a gateway that has stalled").doesNotContain("filling fast");
  }

  @Test
  void norIsThatOfAnEmptySharePutDownToItsFill() {
    fillShare();
    cluster.shares = List.of(new ShareSignal(7, true, 0));
    assertThat(status())
        .contains("run 7 is told to pause", "a gateway that has stalled")
        .doesNotContain("as it has taken 0%");
  }

  @Test
  void bothNameTheReadoutThatWentQuietBeforeThePause() {
    ModelReadouts readouts = new ModelReadouts();
    readouts.all.forEach(each -> each.silentMs = 4_000);
    readouts.all.get(173).silentMs = 5_000;
    readouts.all.get(12).silentMs = 500_000;
    String named = "(readout crate173:1 was the first to go quiet, 5 s ago)";
    assertThat(readouts.diagnose(cluster).sentence()).contains("could fill a node " + named);

    fillShare();
    cluster.shares = List.of(new ShareSignal(7, true, 0));
    assertThat(readouts.diagnose(cluster).sentence()).contains("it has taken 0% " + named);
  }

  @Test
  void theAdviceForTimeoutsNamesThoseThatAreSet() {
    cluster.timingOut = 10;
    cluster.settings = cluster.settings.withFullAfterMs(3_000);
    assertThat(status())
        .contains("750 events timed out incomplete", "--full-after")
        .doesNotContain("--incomplete-after");

    cluster.settings = cluster.settings.withFullAfterMs(0).withIncompleteAfterMs(3_000);
    assertThat(status()).contains("--incomplete-after").doesNotContain("--full-after");
  }
}
