package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.evbuf.monitor.Summary.State;
import org.evbuf.protocol.BusySignal.Cause;
import org.evbuf.protocol.NodeReport;
import org.junit.jupiter.api.Test;

/** The headline gives the worst loss of physics, and no cause that isn't one. */
class HeadlineTest {
  private final ModelCluster cluster = new ModelCluster(5);

  /** Every summary on the way must say what to do about each finding. */
  private Summary after(int seconds) {
    for (int second = 0; second < seconds; second++) {
      cluster.tick();
    }
    Summary summary = Diagnosis.of(cluster.sample());
    assertThat(summary.advice()).hasSameSizeAs(summary.findings()).noneMatch(String::isBlank);
    return summary;
  }

  private void pauseTrigger(Cause cause) {
    cluster.busy = cause;
    cluster.arriving = cluster.building = 0;
  }

  @Test
  void deadSubdetectorStaysTheCauseWhileTheTriggerIsPaused() {
    pauseTrigger(Cause.FULL);
    cluster.filtering = 0;
    cluster.strand(17);
    cluster.filling = 91_000;
    cluster.sinceCompleteMs = 180_000;
    Summary summary = after(20);
    assertThat(summary.state()).isEqualTo(State.STOPPED);
    assertThat(summary.sentence())
        .isEqualTo(
            "Data is not flowing, and the trigger is told to pause (100% dead time): subdetector 17 of run 7 is silent (800 events stuck); the busy signal is up, as the buffer is 91% full.");
    assertThat(SummaryText.of(summary))
        .contains("evbuf run leave-out 7 17", "yes (full), dead time 100% of the last 15 s");
    cluster.busy = Cause.NONE;
    assertThat(after(20).sentence())
        .as("if the trigger stays paused")
        .startsWith("Data is not flowing: subdetector 17");
  }

  @Test
  void triggerThatPausesInTheMiddleOfAnEventSilencesNoSubdetector() {
    pauseTrigger(Cause.FULL);
    cluster.filling = 1;
    cluster.sinceCompleteMs = 9_000;
    cluster.stuck = Optional.of(new NodeReport.Stuck(1, 9_000, 9_000, new int[] {0, 1}));
    assertThat(after(9).sentence()).doesNotContain("silent");
  }

  @Test
  void slowFarmIsStillNamedWhileItWorksOffABusyBuffer() {
    cluster.ready = 90_000;
    cluster.oldestReadyMs = 400_000;
    after(1);
    pauseTrigger(Cause.FULL);
    Summary summary = after(6);
    assertThat(summary.losing()).isTrue();
    assertThat(summary.sentence())
        .startsWith("The trigger is told to pause (40% dead time): the farm has a backlog");
  }

  @Test
  void lostMajorityLeadsWithTheShareOfPutsThatIsRefused() {
    cluster.down.addAll(List.of(2, 3));
    Summary summary = after(2);
    assertThat(summary.losing()).isTrue();
    assertThat(summary.sentence())
        .startsWith("40% of puts are refused: groups 1 and 2 lack a majority; nodes buffer2:7400");
    pauseTrigger(Cause.STOPPED);
    assertThat(after(3).sentence())
        .startsWith(
            "The trigger is told to pause (20% dead time), and 40% of puts would be refused");
  }

  @Test
  void bufferThatHasDrainedIsNoOverload() {
    cluster.refusing = 8_000;
    after(1);
    cluster.refusing = 0;
    assertThat(after(1).sentence()).contains("for lack of space").doesNotContain("overload");
    cluster.shedding = 8_000;
    assertThat(after(3).sentence())
        .isEqualTo(
            "50% of puts are refused: 40,000 fragments/s are refused in an overload, which sheds whole events.");
  }

  @Test
  void anOverloadIsNoLackOfSpaceThoughOlderNodesCountNothingAsShed() {
    cluster.busy = Cause.OVERLOADED;
    cluster.refusing = 8_000;
    assertThat(after(3).sentence()).contains("refused in an overload").doesNotContain("space");
  }

  @Test
  void freezeIsNoSlowDisk() {
    cluster.syncMs.put(4, 8_000);
    cluster.thawed.add(4);
    assertThat(after(1).findings()).isEmpty();
  }

  @Test
  void farmThatDiesOrStartsIsNeverCalledSlow() {
    after(20);
    cluster.filtering = 0;
    for (int second = 1; second <= 20; second++) {
      cluster.oldestReadyMs = 2_000 + 1_000L * second;
      assertThat(after(1).sentence()).contains("no worker claims events");
    }
    for (int rate : List.of(50, 300, 300, 300, 300)) {
      cluster.filtering = rate;
      assertThat(after(1).findings()).isEmpty();
    }
  }

  @Test
  void farmThatDiesJustAfterAPauseOfTheTriggerIsNotSlowEither() {
    after(20);
    cluster.arriving = cluster.building = cluster.filtering = 0;
    after(6);
    cluster.arriving = cluster.building = cluster.filtering = 200;
    after(3);
    cluster.filtering = 0;
    cluster.oldestReadyMs = 9_000;
    for (int second = 0; second < 10; second++) {
      assertThat(after(1).sentence()).contains("no worker claims events");
    }
  }

  @Test
  void countdownGoesWithWhatFillsTheBuffer() {
    cluster.building = cluster.filtering = 0;
    cluster.strand(17);
    cluster.sinceCompleteMs = 180_000;
    cluster.kept = 6;
    cluster.archivingFailed = true;
    assertThat(after(20).sentence())
        .contains("events stuck, the trigger stops in about", "kept events waiting).");
  }

  @Test
  void eventsThatWaitedForAnOwnerAreNoSlowFarm() {
    cluster.ready = 20;
    cluster.oldestReadyMs = 9_000;
    assertThat(after(1).findings()).isEmpty();
    cluster.filtering = 0;
    cluster.electing = 1;
    assertThat(after(2).sentence()).as("puts get through").contains("no worker claims");
    cluster.arriving = cluster.building = 0;
    assertThat(after(2).findings()).isEmpty();
  }

  @Test
  void readoutThatTheClusterHoldsUpIsNotSilent() {
    cluster.lacking[3] = 60;
    assertThat(after(1).sentence()).startsWith("Events are incomplete: subdetector 3");
    cluster.shedding = 100;
    assertThat(after(1).sentence()).doesNotContain("silent");
    cluster.sinceCompleteMs = 10_000;
    assertThat(after(1).sentence()).contains("subdetector 3 of run 7 is silent");
  }

  @Test
  void hungWorkerAndQuarantinedEventsAreNamed() {
    cluster.overdue =
        List.of(
            new NodeReport.Overdue(4711, "", 12, 90_000, true),
            new NodeReport.Overdue(4711, "", -1, 80_000, true));
    cluster.quarantined = 1;
    cluster.quarantinedEvents = List.of(33L);
    Summary summary = after(1);
    assertThat(summary.state()).isEqualTo(State.DEGRADED);
    assertThat(summary.sentence())
        .contains(
            "worker 4711 has renewed its claim on events 12 and 18446744073709551615 of run 7 for 90 s",
            "(event 33 of run 7)");
    assertThat(summary.advice().get(0)).contains("evbuf take-back 7 12");
    cluster.down.addAll(List.of(4, 5));
    cluster.quarantinedEvents = List.of(33L, 34L, 35L, 36L);
    assertThat(after(5).findings().toString())
        .as("more are named than the three nodes hold")
        .contains("4 events were quarantined");
  }

  @Test
  void nodesThatAreOutOrLostAreNotDown() {
    cluster.down.add(2);
    cluster.out.add(2);
    Summary summary = after(1);
    assertThat(summary.sentence()).contains("zone zone-2 is out until").doesNotContain("down");
    assertThat(summary.facts().nodes().get(1).condition()).isEqualTo(Condition.OUT);
    cluster.out.clear();
    cluster.lost.add(2);
    assertThat(after(1).sentence()).contains("short of a copy").doesNotContain("down");
  }
}
