package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.SeenEvents;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The status blames what is at fault, and claims no loss that there isn't. */
class BlameTest {
  private final ModelCluster cluster = new ModelCluster(5);

  private Summary after(int seconds) {
    IntStream.range(0, seconds).forEach(second -> cluster.tick());
    return Diagnosis.of(cluster.sample());
  }

  @Test
  void claimsThatKeepFailingHideNoBacklog() {
    cluster.filtering = 0;
    cluster.failingClaims = 64;
    cluster.oldestReadyMs = 100;
    assertThat(after(10).sentence())
        .contains("not flowing", "no worker finishes events", "the trigger stops in about");
  }

  @Test
  void openRunsAreSaidToGoOnOnlyWhileNoGroupIsStopped() {
    cluster.controllerUp = false;
    assertThat(cluster.diagnose().advice()).anyMatch(advice -> advice.contains("Open runs go on"));

    cluster.down.addAll(List.of(2, 3, 4, 5));
    assertThat(cluster.diagnose().advice())
        .contains("Restart what is down.", "Bring the controller's nodes back.")
        .noneMatch(advice -> advice.matches(".*(go on|new run|max-stopped|declare-lost).*"));
  }

  @Test
  void stoppedGroupsThatNoOpenRunUsesRefuseNoPuts() {
    cluster.down.addAll(List.of(2, 3));
    cluster.groupsOfRun = new int[] {3, 4, 5};
    Summary summary = after(2);
    assertThat(summary.sentence()).startsWith("Data is flowing").contains("lack a majority");
    assertThat(summary.losing()).isFalse();
  }

  @Test
  void aNodeThatOnlyTheControllerCannotHearIsNotDown() {
    cluster.down.add(2);
    cluster.unheard.add(new ClusterStatus.Unheard("buffer2:7400", ClusterStatus.Cause.CUT_OFF, ""));
    assertThat(after(2).sentence())
        .contains("node buffer2:7400 is up, but not heard by the controller")
        .doesNotContain("down");
  }

  @Test
  void theDeadTimeOfAFrozenMajorityShowsAfterItsThaw() {
    ModelCluster awake = new ModelCluster(3);
    ModelCluster frozen = new ModelCluster(3);
    for (int second = 0; second < Series.SECONDS; second++) {
      awake.busy = second >= 5 && second < 11 ? BusySignal.Cause.STOPPED : BusySignal.Cause.NONE;
      awake.tick();
      frozen.tick();
    }
    List<Reply.Heard> heard = new ArrayList<>(frozen.status().nodes());
    heard.set(0, awake.status().nodes().get(0));
    Summary summary = Diagnosis.of(Sample.of(new ClusterStatus(awake.map(), 1, heard), 0));
    assertThat(summary.facts().busy().deadPermille()).isEqualTo(400);
  }

  @ParameterizedTest
  @CsvSource({"true, 400", "false, 0"})
  void aLoneNodesWordOfAStopCountsOnlyIfTheOthersWereFrozen(boolean frozen, int deadPermille) {
    ModelCluster lone = new ModelCluster(3);
    ModelCluster others = new ModelCluster(3);
    lone.doubting = true;
    for (int second = 0; second < Series.SECONDS; second++) {
      boolean alone = second >= 5 && second < 11;
      lone.busy = alone ? BusySignal.Cause.STOPPED : BusySignal.Cause.NONE;
      others.frozen = alone && frozen;
      lone.tick();
      others.tick();
    }
    List<Reply.Heard> heard = new ArrayList<>(others.status().nodes());
    heard.set(0, lone.status().nodes().get(0));
    Summary summary = Diagnosis.of(Sample.of(new ClusterStatus(lone.map(), 1, heard), 0));
    assertThat(summary.facts().busy().deadPermille()).isEqualTo(deadPermille);
  }

  @Test
  void theAdviceOfANewRunSaysToCloseTheOldOne() {
    cluster.down.addAll(List.of(2, 3));
    cluster.busy = BusySignal.Cause.STOPPED;
    assertThat(after(5).advice())
        .anyMatch(advice -> advice.contains("open a new run and close run 7"));
  }

  @Test
  void slowReadsAreNotCalledSlowSyncs() {
    cluster.readMs.put(4, 8_000);
    assertThat(after(2).sentence())
        .contains("node buffer4:7400 is slow (a read takes 8")
        .doesNotContain("fsync");
  }

  @Test
  void putsThatKeepFailingAreALossThoughOthersGetThrough() {
    after(Series.SECONDS);
    cluster.unservedPuts += 50;
    assertThat(after(5).sentence()).startsWith("50 puts failed in the last 7 s");
    cluster.unservedPuts += 50;
    Summary summary = after(1);
    assertThat(summary.sentence())
        .startsWith("100 puts failed in the last 7 s: clients report 100 puts");
    assertThat(summary.losing()).isTrue();
    assertThat(after(7).state()).isEqualTo(Summary.State.FLOWING);
  }

  @Test
  void neitherFarmNorReadoutsAreBlamedForAnOutage() {
    after(5);
    cluster.arriving = cluster.building = cluster.filtering = 0;
    cluster.ready = 10;
    cluster.busy = BusySignal.Cause.STOPPED;
    after(10);
    cluster.busy = BusySignal.Cause.NONE;
    cluster.oldestReadyMs = cluster.sinceCompleteMs = 10_000;
    cluster.lacking[17] = 60;
    assertThat(after(1).findings())
        .map(Finding::text)
        .noneMatch(text -> text.contains("no worker") || text.contains("silent"));
    cluster.arriving = cluster.building = 200;
    assertThat(after(10).sentence()).contains("no worker", "silent");
  }

  @Test
  void archivingIsNotBlamedForAnOutage() {
    after(5);
    cluster.arriving = cluster.building = cluster.filtering = 0;
    cluster.kept = 100;
    cluster.busy = BusySignal.Cause.STOPPED;
    after(30);
    cluster.busy = BusySignal.Cause.NONE;
    cluster.oldestKeptMs = 31_000;
    assertThat(after(1).sentence()).contains("told to pause").doesNotContain("archived");
    cluster.arriving = cluster.building = cluster.filtering = 200;
    assertThat(after(10).sentence()).contains("nothing is being archived");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whatWasAskedBeforeAFreezeIsNotTakenForThePresent(boolean answered)
      throws InterruptedException {
    cluster.down.addAll(List.of(2, 3));
    after(5);
    CompletableFuture<ClusterStatus> old =
        answered
            ? CompletableFuture.completedFuture(cluster.status())
            : CompletableFuture.failedFuture(new EvbufException(Answer.NO_MAJORITY, "timed out"));
    cluster.down.clear();
    after(Series.SECONDS);
    AtomicLong clockMs = new AtomicLong();
    Monitor monitor =
        new Monitor(
            () ->
                clockMs.compareAndSet(0, 15_000)
                    ? old
                    : CompletableFuture.completedFuture(cluster.status()),
            clockMs::get);

    assertThat(monitor.next().state()).isEqualTo(Summary.State.FLOWING);
  }

  @Test
  void aReadoutWhoseFragmentsAreRefusedIsNotSilent() {
    cluster.shedding = 200;
    cluster.lacking[17] = 60;
    cluster.sinceCompleteMs = 10_000;
    assertThat(after(10).findings()).map(Finding::text).noneMatch(text -> text.contains("silent"));
  }

  @Test
  void theBufferIsNotIdleWhileEveryPutFails() throws InterruptedException {
    cluster.arriving = cluster.building = cluster.filtering = 0;
    Monitor monitor =
        new Monitor(() -> CompletableFuture.completedFuture(cluster.status()), () -> 0);
    for (int second = 0; second < 10; second++) {
      cluster.tick();
      cluster.unservedPuts += 1_000;
      monitor.next();
    }
    assertThat(monitor.next().state()).isNotEqualTo(Summary.State.IDLE);
  }

  @Test
  void aRunThatTheFarmHasLeftHalfWayIsNamed() {
    after(2);
    ClusterMap map = cluster.map();
    RunRecord left =
        new RunRecord(8, map.runs().get(0).settings(), 0, RunRecord.State.OPEN, 1, List.of());
    NodeReport.Run backlog =
        new NodeReport.Run(
            8,
            new Ledger(20, 0, 10, 0, 0, 0, 10, 0, 0, 0),
            new int[0],
            Optional.empty(),
            0,
            false,
            List.of(),
            SeenEvents.NONE,
            new NodeReport.Filtering(
                60_000,
                60_000,
                5,
                0,
                List.of(new NodeReport.Backlog(0, 10, 60_000, 60_000, "", 0, false))),
            List.of(),
            List.of(),
            Optional.empty(),
            0);
    List<Reply.Heard> heard =
        cluster.status().nodes().stream()
            .map(Reply.Heard::report)
            .map(
                report ->
                    ModelCluster.with(
                        report,
                        report.replicas(),
                        List.of(report.runs().get(0), backlog),
                        report.recent()))
            .map(report -> new Reply.Heard(report, 0))
            .toList();
    ClusterMap both =
        new ClusterMap(
            1,
            1,
            map.shape(),
            map.nodes(),
            map.groups(),
            map.groupLists(),
            List.of(map.runs().get(0), left));
    assertThat(Diagnosis.of(Sample.of(new ClusterStatus(both, 1, heard), 0)).sentence())
        .contains("no worker claims events of run 8 (50 events waiting)");
  }
}
