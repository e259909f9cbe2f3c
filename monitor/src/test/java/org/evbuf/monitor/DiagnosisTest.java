package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufException;
import org.evbuf.monitor.Summary.State;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.SalvageState;
import org.evbuf.protocol.SeenEvents;
import org.junit.jupiter.api.Test;

class DiagnosisTest {
  private static final String FLOWING = "Data is flowing at 1,000 events/s (80 MB/s)";

  private final ModelCluster cluster = new ModelCluster(5);

  private static void expect(Summary summary, State state, String sentence) {
    assertThat(summary.sentence()).isEqualTo(sentence);
    assertThat(summary.state()).isEqualTo(state);
  }

  private void stopAll() {
    cluster.arriving = cluster.building = cluster.filtering = 0;
  }

  private static Summary diagnose(ClusterMap map) {
    Sample sample = Sample.of(new ClusterStatus(map, 1, List.of()), 0);
    return Diagnosis.of(sample);
  }

  @Test
  void healthyFlow() {
    expect(cluster.diagnose(), State.FLOWING, FLOWING + ".");
  }

  @Test
  void anOpenRunWhoseRangesAreNearlyEmptyIsToldItsSpacing() {
    cluster.spacing = SeenEvents.of(1_000, 15);
    expect(cluster.diagnose(), State.FLOWING, FLOWING + ".");
    cluster.spacing = SeenEvents.of(1_000, 403);
    expect(
        cluster.diagnose(),
        State.DEGRADED,
        FLOWING + ", but the ranges of run 7 hold far too few events.");
    assertThat(cluster.diagnose().advice())
        .containsExactly("Open the next run with --event-spacing 400.");
    cluster.runState = RunRecord.State.CLOSING;
    expect(cluster.diagnose(), State.FLOWING, FLOWING + ".");
  }

  @Test
  void idleWithAndWithoutARun() {
    stopAll();
    expect(cluster.diagnose(), State.IDLE, "The buffer is idle: no readout is sending to run 7.");
    cluster.runState = RunRecord.State.CLOSED;
    expect(cluster.diagnose(), State.IDLE, "The buffer is idle: no run is open.");
  }

  @Test
  void deadSubdetectorStopsTheFlow() {
    cluster.building = cluster.filtering = 0;
    cluster.lacking[17] = 600;
    expect(
        cluster.diagnose(),
        State.STOPPED,
        "Data is not flowing: subdetector 17 of run 7 is silent.");
  }

  @Test
  void oneReadoutOfTenIsNamedBesideADeadSubdetectorButStragglersAreNot() {
    cluster.lacking[3] = 60;
    cluster.lacking[17] = 600;
    cluster.lacking[30] = 1;
    assertThat(cluster.diagnose().sentence()).contains("subdetectors 17 and 3 of run 7 are silent");
  }

  @Test
  void noSubdetectorIsCalledSilentWhenAllAreLate() {
    Arrays.fill(cluster.lacking, 10);
    assertThat(cluster.diagnose().sentence())
        .contains("fragments of 40 subdetectors of run 7 are late")
        .doesNotContain("silent");
  }

  @Test
  void slowFarmGivesTheTimeUntilFull() {
    cluster.filtering = 100;
    cluster.ready = 39_800;
    cluster.oldestReadyMs = 200_000;
    // A node holds 100,000 events, is busy after 50,000 more, and gains 100 a second.
    expect(
        cluster.diagnose(),
        State.DEGRADED,
        FLOWING
            + ", but the farm is too slow for run 7 (it finishes 500 of 1,000 events/s;"
            + " 200,000 events waiting, the trigger stops in about 8 min).");
  }

  @Test
  void farmThatCatchesUpIsNotTooSlow() {
    cluster.filtering = 300;
    cluster.ready = 1_200;
    cluster.oldestReadyMs = 6_000;
    expect(
        cluster.diagnose(),
        State.FLOWING,
        FLOWING + "; the farm is catching up on run 7 (5,000 events waiting, gone in about 10 s).");
  }

  @Test
  void norIsOneThatOnlyKeepsUp() {
    cluster.ready = 1_200;
    cluster.oldestReadyMs = 6_000;
    assertThat(cluster.diagnose().sentence())
        .contains("the farm is not catching up on run 7 (it finishes 1,000 of 1,000");
  }

  @Test
  void fullBufferSaysWhatFilledIt() {
    stopAll();
    cluster.refusing = 8_000;
    cluster.ready = 100_000;
    cluster.oldestReadyMs = 500_000;
    expect(
        cluster.diagnose(),
        State.STOPPED,
        "Data is not flowing, and 100% of puts are refused: the buffer is full and refuses new events;"
            + " no worker claims events of run 7 (500,000 events waiting).");

    cluster.kept = cluster.ready;
    cluster.ready = cluster.oldestReadyMs = 0;
    assertThat(cluster.diagnose().sentence()).contains("nothing is being archived (500,000 kept");
  }

  @Test
  void eventsThatCannotCompleteAreNotGreen() {
    cluster.strand(17);
    expect(
        cluster.diagnose(),
        State.DEGRADED,
        FLOWING
            + ", but 800 events of run 7 are stuck without subdetector 17 (the oldest for 3 min).");
  }

  @Test
  void subdetectorThatIsLeftOutIsNotGreen() {
    cluster.leftOut = List.of(new RunRecord.LeftOut(4, 1000, -1));
    expect(
        cluster.diagnose(), State.DEGRADED, FLOWING + ", but run 7 goes on without subdetector 4.");
  }

  @Test
  void norIsItUntilTheRunHasReachedTheEndOfTheLeaveOut() {
    cluster.leftOut = List.of(new RunRecord.LeftOut(4, 1000, 5000));
    expect(
        cluster.diagnose(), State.DEGRADED, FLOWING + ", but run 7 goes on without subdetector 4.");
    cluster.highestEvent = 5000;
    assertThat(cluster.diagnose().state()).isEqualTo(State.FLOWING);
  }

  @Test
  void workersThatFailOnAStageAreNamedThoughOthersFinishEvents() {
    cluster.ready = 100;
    cluster.filteringOfRun = withFailingEvents(2, true);
    assertThat(cluster.diagnose().findings()).isEmpty();
    cluster.filteringOfRun = withFailingEvents(1, false);
    assertThat(cluster.diagnose().findings()).isEmpty();

    cluster.filteringOfRun = withFailingEvents(2, false);

    assertThat(cluster.diagnose().findings())
        .singleElement()
        .matches(
            found ->
                found
                    .text()
                    .equals("the workers of run 7 keep failing on 10 events (500 events waiting)"))
        .matches(found -> found.advice().startsWith("Read the logs"));
  }

  private static NodeReport.Filtering withFailingEvents(int perNode, boolean othersFinish) {
    var backlog = new NodeReport.Backlog(0, 100, 0, 0, "", perNode, othersFinish);
    return new NodeReport.Filtering(0, 0, 0, 0, List.of(backlog));
  }

  @Test
  void failingOrAbsentArchiverIsNotIdle() {
    stopAll();
    cluster.kept = 10;
    assertThat(cluster.diagnose().state()).isEqualTo(State.IDLE);
    cluster.oldestKeptMs = 30_000;
    expect(
        cluster.diagnose(),
        State.DEGRADED,
        "Nothing is arriving, and nothing is being archived (50 kept events waiting).");
    cluster.archivingFailed = true;
    expect(
        cluster.diagnose(),
        State.DEGRADED,
        "Nothing is arriving, and an archiver fails to write its events (50 kept events waiting).");
  }

  @Test
  void quarantineIsNotIdleEvenIfArchiversTakeTheEventsAtOnce() {
    stopAll();
    cluster.tick();
    cluster.quarantining = 1;
    expect(
        cluster.diagnose(),
        State.DEGRADED,
        "Nothing is arriving, and 10 events were quarantined, as no filter could finish them.");
  }

  @Test
  void silentSubdetectorIsStillNamedOnceTheBufferIsFullButNotOneThatRecovered() {
    stopAll();
    cluster.strand(17);
    cluster.filling = 100_000;
    cluster.sinceCompleteMs = 180_000;
    expect(
        cluster.diagnose(),
        State.STOPPED,
        "Data is not flowing: the buffer is full and refuses new events; subdetector 17 of run 7 is silent (800 events stuck).");
    cluster.sinceCompleteMs = 60_000;
    assertThat(cluster.diagnose().sentence()).doesNotContain("silent");
  }

  @Test
  void aMajorityIsJudgedByTheLogsAndNotByTheMap() {
    cluster.logged.put(2, new Membership(2, List.of(2L, 3L, 4L, 9L), List.of()));
    cluster.down.add(4);

    assertThat(cluster.diagnose().facts().groups().withoutMajority()).containsExactly(2);
  }

  @Test
  void roomThatUnevenZonesCostIsToldWithTheZoneToEnlarge() {
    assertThat(cluster.diagnose().facts().fill().unevenZones()).isNull();

    cluster.zoneOf = node -> "rack" + node % 3;
    assertThat(SummaryText.of(cluster.diagnose()))
        .contains("40% of the nodes' room can't be used. Add room in zone rack0,");

    cluster.down.add(1);
    assertThat(cluster.diagnose().facts().fill().unevenZones()).isNull();
  }

  @Test
  void noOrderIsAdvisedThatWouldBeRefused() {
    cluster.down.addAll(List.of(4, 5));
    cluster.busy = BusySignal.Cause.STOPPED;
    assertThat(String.join(" ", cluster.diagnose().advice()))
        .contains("a new run", "--max-stopped")
        .doesNotContain("declare-lost");

    cluster.controllerUp = false;
    assertThat(String.join(" ", cluster.diagnose().advice()))
        .contains("Restart")
        .doesNotContain("a new run", "--max-stopped", "declare-lost");
  }

  @Test
  void copiesThatShareAZoneAreNamed() {
    cluster.zoneOf = node -> "zone-" + Math.max(node, 2);

    Summary summary = cluster.diagnose();

    assertThat(summary.state()).isEqualTo(State.DEGRADED);
    assertThat(summary.sentence()).contains("two copies in one zone");
  }

  @Test
  void groupThatHasLostAPayloadStillHasItsMajority() {
    cluster.damagedGroup = 2;
    Summary summary = cluster.diagnose();
    assertThat(summary.state()).isEqualTo(State.DEGRADED);
    assertThat(summary.sentence()).contains("no copy can be read").doesNotContain("majority");
  }

  @Test
  void damageToAnOnlyCopyIsNamed() {
    cluster.replicas = 1;
    cluster.damagedGroup = 2;
    Summary summary = cluster.diagnose();
    assertThat(summary.state()).isEqualTo(State.DEGRADED);
    assertThat(summary.sentence())
        .contains("group 2 has fragments of which no copy can be read (run 7 event 42)")
        .doesNotContain("short of a copy");
  }

  @Test
  void repairIsNoGrowth() {
    cluster.repairPendingBytes.put(5, 2_000_000_000L);
    cluster.diagnose();
    // The stored bytes leap, and no more events arrive than leave.
    cluster.kept = 50_000;
    assertThat(cluster.diagnose().facts().fill().secondsUntilFull()).isEqualTo(-1);
  }

  @Test
  void lateCopiesAreShownAndAreNoFault() {
    cluster.lateCopyBytes = 20_000_000;
    Summary summary = cluster.diagnose();
    expect(summary, State.FLOWING, FLOWING + ".");
    assertThat(SummaryText.of(summary))
        .contains("100 MB on a majority awaits it, the oldest for 4 s")
        .doesNotContain("repair");
  }

  @Test
  void groupThatTwoReportsClaimIsCountedOnce() {
    cluster.ready = 100;
    List<Reply.Heard> heard = new ArrayList<>(cluster.status().nodes());
    NodeReport heir = cluster.report(2);
    Ledger one = heir.runs().get(0).ledger();
    NodeReport.Replica taken =
        new NodeReport.Replica(
            1,
            2,
            1,
            SalvageState.NONE,
            true,
            true,
            0,
            0,
            0,
            0,
            cluster.map().groups().get(1).members(),
            3,
            List.of(),
            NodeReport.Trust.FULL,
            List.of(),
            0,
            List.of(),
            false);
    NodeReport.Run both =
        new NodeReport.Run(
            7,
            one.plus(one),
            new int[0],
            Optional.empty(),
            0,
            false,
            List.of(new NodeReport.Share(1, one)),
            SeenEvents.NONE,
            heir.runs().get(0).plus(heir.runs().get(0)).filtering(),
            List.of(),
            List.of(),
            Optional.empty(),
            0);
    heard.set(
        1,
        new Reply.Heard(
            ModelCluster.with(
                heir, List.of(heir.replicas().get(0), taken), List.of(both), heir.recent()),
            0));
    // First while the old owner's report is fresh, and then once it is down.
    for (long ageMs : List.of(900L, 9_000L)) {
      heard.set(0, new Reply.Heard(cluster.report(1), ageMs));
      Sample sample = Sample.of(new ClusterStatus(cluster.map(), 3, heard), 0);
      assertThat(Diagnosis.of(sample).facts().ledger().ready()).isEqualTo(500);
      assertThat(Diagnosis.of(sample).facts().stages()).map(Stage::waiting).containsExactly(500L);
    }
  }

  @Test
  void handoverIsNoFaultButAGroupThatStaysWithoutAnOwnerIs() {
    for (List<Integer> changing : List.of(List.of(1), List.<Integer>of())) {
      cluster.changingOwner = changing;
      cluster.ownerSlot = 1;
      NodeReport steppedDown = cluster.report(1);
      cluster.ownerSlot = 0;
      List<Reply.Heard> heard = new ArrayList<>(cluster.status().nodes());
      heard.set(0, new Reply.Heard(steppedDown, 0));
      Summary summary = Diagnosis.of(Sample.of(new ClusterStatus(cluster.map(), 1, heard), 0));
      assertThat(summary.sentence())
          .isEqualTo(FLOWING + (changing.isEmpty() ? ", but group 1 is electing an owner." : "."));
    }
  }

  @Test
  void deadNodeAndItsRepair() {
    cluster.down.add(2);
    cluster.repairPendingBytes.put(5, 2_000_000_000L);
    assertThat(cluster.diagnose().findings())
        .map(Finding::text)
        .containsExactly(
            "node buffer2:7400 is down",
            "3 groups are short of a copy (repair has 2 GB to go, about 40 s)");
  }

  @Test
  void aServersNodesAreToldTogetherUnlessTheyDiffer() {
    ModelCluster servers = new ModelCluster(24);
    servers.nodesPerServer = 8;
    servers.down.addAll(List.of(9, 10, 11, 12, 13, 14, 15, 16));
    assertThat(servers.diagnose().findings()).map(Finding::text).contains("server buffer2 is down");

    servers.down.add(18);
    Summary summary = servers.diagnose();
    assertThat(summary.findings())
        .map(Finding::text)
        .contains("server buffer2 and node buffer3:7401 are down");
    assertThat(SummaryText.of(summary).lines().filter(line -> line.startsWith("buffer")))
        .satisfiesExactly(
            line -> assertThat(line).matches("buffer2 +0 of 8 up +down +- .*"),
            line -> assertThat(line).matches("buffer3 +7 of 8 up +down +\\d+% .*"),
            line -> assertThat(line).matches("buffer1 +8 of 8 up +ok .*"),
            line -> assertThat(line).matches("buffer3:7401 .* down .*"));
  }

  @Test
  void repairWithNowhereToGo() {
    ModelCluster three = new ModelCluster(3);
    three.down.add(3);
    assertThat(three.diagnose().sentence()).contains("repair needs a node in another zone");
  }

  @Test
  void twoHistories() {
    cluster.trust.put(3, NodeReport.Trust.DIVERGED);
    assertThat(cluster.diagnose().findings())
        .map(Finding::text)
        .startsWith(
            "groups 1, 2 and 3 have two histories after a disk was rolled back"
                + " (node buffer3:7400 keeps data that the others lack)");
  }

  @Test
  void waitAfterARestart() {
    cluster.down.add(2);
    cluster.trust.put(3, NodeReport.Trust.WAITING);
    cluster.awaited.add(2L);
    assertThat(cluster.diagnose().findings())
        .map(Finding::text)
        .startsWith("groups 1 and 2 wait for node buffer2:7400 after a reboot or a restore");
    assertThat(cluster.diagnose().advice().get(0)).endsWith("evbuf node declare-lost buffer2:7400");
  }

  @Test
  void aWitnessThatRunsAndHoldsGroupsUpIsNamedWithTheWayOut() {
    cluster.trust.put(3, NodeReport.Trust.WAITING);
    cluster.trust.put(4, NodeReport.Trust.WAITING);
    cluster.awaited.add(2L);
    assertThat(cluster.diagnose().sentence()).contains("node buffer2:7400 holds groups up");
    assertThat(cluster.diagnose().advice())
        .anyMatch(advice -> advice.endsWith(": evbuf node declare-lost buffer2:7400"));
  }

  @Test
  void lostMajoritiesAndController() {
    cluster.down.addAll(List.of(2, 3));
    cluster.controllerUp = false;
    assertThat(cluster.diagnose().findings())
        .map(Finding::text)
        .startsWith(
            "groups 1 and 2 lack a majority",
            "nodes buffer2:7400 and buffer3:7400 are down",
            "the controller is down, so runs can't open or close and nothing is repaired");
  }

  @Test
  void onlyASlotWithTwoStoppedGroupsRefusesNewEvents() {
    cluster.down.addAll(List.of(2, 3));
    assertThat(cluster.diagnose().sentence()).contains("40% of puts");
    cluster.judges =
        new Judges.Table(new int[] {2, 3, 4, 0, 1}, new int[] {3, 4, 0, 1, 2}, new TreeMap<>())
            .pack();
    assertThat(cluster.diagnose().sentence()).contains("20% of puts", "or wait in the readouts");
    assertThat(cluster.diagnose().facts().heldInReadoutsBytes()).isNull();
  }

  @Test
  void nodesOnEmptyDisksAreNotDown() {
    cluster.down.add(2);
    cluster.emptied.add(2);
    assertThat(cluster.diagnose().sentence())
        .contains("node buffer2:7400 is back on an empty disk")
        .doesNotContain("down");
    assertThat(cluster.diagnose().advice())
        .containsOnly("Stop no other node until every group has its copies.");

    cluster.down.add(1);
    cluster.controllerUp = false;
    assertThat(cluster.diagnose().advice().get(0)).startsWith("Bring the groups' nodes back.");

    cluster.emptied.add(1);
    assertThat(cluster.diagnose().findings())
        .map(Finding::text)
        .startsWith(
            "groups 1 and 5 lack a majority",
            "nodes buffer1:7400 and buffer2:7400 are back on empty disks");
    assertThat(cluster.diagnose().advice())
        .first(STRING)
        .endsWith("Otherwise run evbuf cluster salvage.");
    assertThat(cluster.diagnose().advice())
        .noneMatch(advice -> advice.startsWith("Restart") || advice.startsWith("Bring"));
  }

  @Test
  void aRolledBackNodeIsNotDownAndCountsAsALostDisk() {
    cluster.down.addAll(List.of(1, 2));
    cluster.controllerUp = false;
    cluster.emptied.add(1);
    cluster.unheard.add(
        new ClusterStatus.Unheard("buffer2:7400", ClusterStatus.Cause.UNTRUSTED, ""));

    assertThat(cluster.diagnose().findings())
        .map(Finding::text)
        .contains("node buffer2:7400 is back on damaged or older data")
        .noneMatch(text -> text.startsWith("node") && text.endsWith("down"));
    assertThat(cluster.diagnose().advice().get(0)).endsWith("Otherwise run evbuf cluster salvage.");
  }

  @Test
  void anAwaitedNodeWhoseAddressIsTakenIsNamedByItsId() {
    cluster.down.add(2);
    cluster.emptied.add(2);
    cluster.trust.put(3, NodeReport.Trust.WAITING);
    cluster.awaited.add(2L);

    assertThat(cluster.diagnose().advice().get(0)).endsWith("declare-lost " + Words.id(2));
  }

  @Test
  void starvedNode() {
    cluster.unfit.put(4, Fitness.Reason.STARVED);
    expect(
        cluster.diagnose(),
        State.DEGRADED,
        FLOWING + ", but node buffer4:7400 is unfit to own groups (starved of processor time).");
  }

  @Test
  void slowDisk() {
    cluster.syncMs.put(4, 210);
    expect(
        cluster.diagnose(),
        State.DEGRADED,
        FLOWING + ", but node buffer4:7400 is slow (fsync takes 210 ms).");
  }

  @Test
  void unformedFormingAndShortOfZones() {
    assertThat(diagnose(ClusterMap.NONE).sentence()).contains("no cluster has been formed");
    cluster.zoneOf = node -> "rack" + node % 2;
    ClusterMap all = cluster.map();
    assertThat(diagnose(withoutGroups(all, 3)).sentence()).contains("3 of 5 nodes have joined");
    assertThat(diagnose(withoutGroups(all, 5)).sentence()).contains("short of zones", "2 zones");
  }

  private static ClusterMap withoutGroups(ClusterMap map, int nodes) {
    return new ClusterMap(
        1,
        1,
        map.shape(),
        map.nodes().subList(0, nodes),
        map.groups().subList(0, 1),
        List.of(),
        List.of());
  }

  @Test
  void newControllerThatHasHeardNobodyDoesNotMakeNodesDown() {
    Sample before = cluster.sample();
    Sample blank = Sample.of(new ClusterStatus(cluster.map(), 2, List.of()), before.atMs() + 1000);
    assertThat(Diagnosis.of(blank.following(before)).findings()).isEmpty();
  }

  @Test
  void ledgerThatArrivesWithAGroupIsNoBurstOfEvents() {
    cluster.tick();
    cluster.ready += 50_000;
    assertThat(cluster.diagnose().facts().perSecond().events()).isEqualTo(1000);
  }

  @Test
  void flowIsStillSeenWhileEveryNodeHandsGroupsOver() {
    cluster.ready = 85_000;
    cluster.oldestReadyMs = 40_000;
    cluster.tick();
    cluster.ownerSlot = 1;
    Summary summary = Diagnosis.of(cluster.sample());
    assertThat(summary.sentence()).startsWith(FLOWING);
    assertThat(summary.facts().perSecond().filtered()).isEqualTo(1000);
  }

  @Test
  void closedRunStillFlowsOutWhileDrainedGroupsDropItsTotals() {
    stopAll();
    cluster.runState = RunRecord.State.CLOSED;
    cluster.deleted = 9_000;
    cluster.ready = 500;
    cluster.oldestReadyMs = 8_000;
    cluster.filtering = 200;
    cluster.tick();
    cluster.deleted = 4_000;
    cluster.ready = 300;
    assertThat(Diagnosis.of(cluster.sample()).sentence())
        .startsWith("Data is flowing out at 1,000 events/s");
  }

  @Test
  void unreachableClusterIsUnknown() throws InterruptedException {
    EvbufException failure = new EvbufException(Answer.NO_MAJORITY, "no node answered");
    Summary summary = new Monitor(() -> CompletableFuture.failedFuture(failure), () -> 0).next();
    assertThat(summary.state()).isEqualTo(State.UNKNOWN);
    assertThat(summary.sentence()).isEqualTo("The cluster is down or cut off: no node answers.");
    assertThat(SummaryText.of(summary)).startsWith("UNKNOWN").contains("no node answers");
  }

  @Test
  void textOf500NodesFitsAScreenShowsTheWorstAndCannotSteerTheTerminal() {
    ModelCluster large = new ModelCluster(500);
    large.zoneOf = node -> "rack\u001b[2J\n" + node;
    large.down.add(444);
    assertThat(SummaryText.of(large.diagnose()).lines())
        .hasSizeLessThan(25)
        .noneMatch(line -> line.contains("\u001b"))
        .anyMatch(line -> line.matches("buffer444:7400 .* down .*rack\\?\\[2J\\?444"));
  }
}
