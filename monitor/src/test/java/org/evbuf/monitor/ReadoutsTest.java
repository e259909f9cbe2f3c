package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Holdup;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which of 400 readouts the status names, and what it advises. */
class ReadoutsTest {
  private final ModelCluster cluster = new ModelCluster(5);
  private final ModelReadouts readouts = new ModelReadouts();

  private String status() {
    return SummaryText.of(readouts.diagnose(cluster));
  }

  private void stopForLackOf(Integer... unoffered) {
    cluster.arriving = cluster.building = cluster.filtering = 0;
    cluster.busy = BusySignal.Cause.FULL;
    cluster.strand(17);
    cluster.filling = 91_000;
    cluster.sinceCompleteMs = 180_000;
    List<Holdup.Suspect> suspects =
        List.of(new Holdup.Suspect(17, 100, 900), new Holdup.Suspect(2, 800, 950));
    cluster.holdup =
        Optional.of(new Holdup(100, List.of(unoffered), 9_000_000, suspects, new long[0]));
  }

  @Test
  void theSpanEndsBeforeTheSubdetectorsOfferUnlessOneOfItsReadoutsIsSilent() {
    stopForLackOf(17);
    long[] offered = new long[18];
    Arrays.fill(offered, 106);
    cluster.holdup =
        cluster.holdup.map(was -> new Holdup(100, was.unoffered(), 0, was.suspects(), offered));
    assertThat(status()).contains("--from 100 --through 105");
    readouts.all.get(173).silentMs = 60_000;
    assertThat(status()).contains("--from 100 --through 950");
  }

  @Test
  void anOldGapDoesNotHideADeadReadout() {
    stopForLackOf(17);
    readouts.all.get(23).silentMs = 60_000;
    assertThat(status())
        .contains("readout crate23:1 fell silent", "leave-out 7 2 --from 800 --through 950")
        .doesNotContain("leave-out 7 17");
  }

  @Test
  void aDeadReadoutIsNamedAmongItsSubdetectorsTen() {
    cluster.lacking[17] = 60;
    readouts.all.get(173).silentMs = 2_000;
    assertThat(status())
        .contains(
            "subdetector 17 of run 7 is silent (readout crate173:1 fell silent after event 598000)")
        .contains("1 silent, 399 ok", "leave-out 7 17 --from 598001");
  }

  @Test
  void aLateReadoutIsNamedThoughNoEventWaitsASecond() {
    readouts.all.get(173).lagMs = 800;
    assertThat(status()).contains("warning: readout crate173:1 of run 7 is 800 ms late\n");
  }

  @Test
  void aReadoutWhoseOwnLinkRaisesTheSignalIsNamedInPlaceOfTheNodes() {
    cluster.busy = BusySignal.Cause.OVERLOADED;
    readouts.all.get(173).ownDelayMs = 3_000;
    assertThat(status())
        .contains("puts take too long to come from readout crate173:1", "1 late, 399 ok")
        .doesNotContain("add nodes");
  }

  @Test
  void whatAllReadoutsShareBlamesNone() {
    readouts.all.forEach(each -> each.lagMs = 900);
    assertThat(status()).contains("400 ok");
    readouts.all.forEach(each -> each.silentMs = 30_000);
    assertThat(status()).contains("400 quiet").doesNotContain("silent", "stopped");
  }

  @Test
  void aLateReadoutsLastFragmentsMakeNoOtherSilent() {
    readouts.all.forEach(each -> each.silentMs = 3_000);
    readouts.all.get(173).silentMs = 0;
    readouts.all.get(173).lagMs = 3_000;
    assertThat(status()).contains("1 late, 399 ok");
  }

  @Test
  void aReadoutThatAwaitsItsTurnAtALowRateIsNotSilent() {
    readouts.all.get(173).messages = 30;
    readouts.all.get(173).silentMs = 15_000;
    assertThat(status()).contains("400 ok");
  }

  @Test
  void whileOthersResendOneThatHasFinishedIsNotSilentButOneThatDiedRefusedIs() {
    cluster.lacking[17] = 60;
    readouts.all.get(171).silentMs = 20_000;
    readouts.all.get(171).finished = true;
    readouts.all.get(173).silentMs = 20_000;
    readouts.all.get(173).refused = 50;
    assertThat(status()).contains("(readout crate173:1 fell silent", "1 silent, 1 quiet, 398 ok");
  }

  @Test
  void anEventThatOnlyAwaitsALeftOutSubdetectorIsNoHoldup() {
    stopForLackOf();
    cluster.holdup = Optional.of(new Holdup(100, List.of(), 0, List.of(), new long[0]));
    assertThat(status()).doesNotContain("event 100");
  }

  @Test
  void nothingIsGivenUpBetweenSlowResends() {
    stopForLackOf();
    cluster.holdup =
        cluster.holdup.map(was -> new Holdup(100, List.of(), 0, was.suspects(), new long[0]));
    readouts.all.get(173).silentMs = 11_000;
    assertThat(status())
        .contains("run 7 waits for resends")
        .doesNotContain("evbuf run leave-out", "mark-incomplete");
  }

  @Test
  void nothingIsGivenUpForRoomThatBuiltEventsHold() {
    stopForLackOf();
    cluster.ready = 81;
    assertThat(status())
        .contains("waits for 9 MB of room", "405 built events")
        .doesNotContain("leave-out", "mark-incomplete");
  }

  @Test
  void aLateReadoutThatDiesAfterTheTriggerHasPausedIsSilent() {
    readouts.all.forEach(each -> each.silentMs = 37_000);
    readouts.all.forEach(each -> each.finished = true);
    ModelReadouts.Seen resending = readouts.all.get(174);
    resending.silentMs = 0;
    resending.lagMs = 37_000;
    resending.refused = 50;
    ModelReadouts.Seen dead = readouts.all.get(173);
    dead.finished = false;
    dead.silentMs = 13_000;
    dead.lagMs = 24_000;
    stopForLackOf(17);
    assertThat(status())
        .contains("(readout crate173:1 fell silent", "1 silent, 1 refused, 398 quiet");
  }

  /** The model's refused readouts have sent nothing beyond event 600,000. */
  private void stopAtTheNewestForLackOf(int subdetector) {
    stopForLackOf();
    List<Holdup.Suspect> suspects = List.of(new Holdup.Suspect(subdetector, 600_000, 600_900));
    cluster.holdup =
        Optional.of(new Holdup(600_000, List.of(subdetector), 0, suspects, new long[0]));
  }

  @Test
  void aReadoutThatPutsOneByOneIsNamedAsTheCause() {
    stopAtTheNewestForLackOf(17);
    readouts.all.get(160).refused = 50;
    assertThat(status()).contains("which nobody offers").doesNotContain("crate160");

    readouts.all.get(160).subdetectors.set(17);
    assertThat(status())
        .contains(
            "lacks subdetector 17, which readout crate160:1 seems to hold back until another of its fragments is saved",
            " evbuf run leave-out 7 17 --from 600000 --through 600900\n")
        .doesNotContain("nobody offers", "drop --through");

    cluster.controllerUp = false;
    assertThat(status()).contains(" evbuf mark-incomplete 7 600900 600900\n");
    cluster.ready = 81;
    assertThat(status()).doesNotContain("leave-out", "mark-incomplete");
  }

  @Test
  void alsoInItsFirstEventBeforeAnyNodeKnowsItsOtherSubdetectors() {
    stopAtTheNewestForLackOf(17);
    readouts.all.removeIf(each -> each.subdetectors.get(17));
    readouts.all.get(160).refused = 50;
    assertThat(status()).contains("which nobody offers");
    readouts.all.get(160).messages = 0;
    assertThat(status()).contains("which readout crate160:1 seems to hold back");
  }

  @Test
  void aRestartedReadoutsFormerNameIsNotBlamedForAnothersDeath() {
    cluster.lacking[17] = 60;
    readouts.all.get(171).silentMs = 90_000;
    readouts.all.get(173).silentMs = 70_000;
    readouts.add("crate171:2", 17).knownMs = 60_000;
    assertThat(status())
        .contains("(readout crate173:1 fell silent", "1 silent, 399 ok, 1 replaced");
  }

  @Test
  @ExpectedToFail("journal/bugs/readout-is-ok-while-its-puts-wait.md")
  void aReadoutIsNotOkWhileItsPutsReachNoOwner() {
    cluster.down.addAll(List.of(2, 3));
    cluster.unservedPuts = 1_000;
    assertThat(readouts.diagnose(cluster).facts().runs().get(0).readouts())
        .anyMatch(each -> each.state() != Readout.State.OK);
  }

  @Test
  void theLastReadoutToDieIsNamedToo() {
    readouts.all.subList(2, 400).clear();
    readouts.all.get(0).silentMs = 35_000;
    readouts.all.get(1).silentMs = 20_000;
    cluster.arriving = cluster.building = cluster.filtering = 0;
    assertThat(status())
        .contains("readout crate1:1 of run 7 stopped too, 20 s ago", "1 silent, 1 quiet");
  }

  @Test
  void shortJobsReplaceEachOtherButAPutByHandReplacesNone() {
    readouts.all.subList(1, 400).clear();
    readouts.all.get(0).silentMs = 20_000;
    ModelReadouts.Seen byHand = readouts.add("crate0:2", 0);
    byHand.knownMs = byHand.silentMs = 0;
    byHand.oneEvent = true;
    assertThat(status()).contains("1 silent, 1 ok");

    readouts.all.remove(byHand);
    for (int job = 0; job < 20; job++) {
      ModelReadouts.Seen seen = readouts.add("crate0:" + (100 + job), 0);
      seen.silentMs = 1_000L * job;
      seen.knownMs = seen.silentMs + 500;
    }
    assertThat(status()).contains("2 ok, 19 replaced").doesNotContain("silent");
  }

  @Test
  void allFormerNamesAreReplacedAfterNineRestartsOfEveryReadout() {
    for (int readout = 0; readout < 400; readout++) {
      readouts.all.get(readout).knownMs = 10_000;
      for (int life = 1; life <= 9; life++) {
        ModelReadouts.Seen former =
            readouts.add("crate" + readout + ":" + (1 + life), readout / 10);
        former.silentMs = 20_000L * life;
        former.knownMs = former.silentMs + 10_000;
      }
    }
    assertThat(status()).contains("400 ok, 3,600 replaced");
  }

  @Test
  void aStoppedBufferNamesTheEventTheReadoutAndTheCommand() {
    stopForLackOf(17);
    readouts.all.get(173).silentMs = 20_000;
    readouts.all.get(175).silentMs = 30_000;
    assertThat(status())
        .contains(
            "event 100 of run 7 lacks subdetector 17, which nobody offers (readouts crate175:1 and crate173:1 fell silent, the first after event 570000)")
        .contains(" evbuf run leave-out 7 17 --from 100 --through 950\n")
        .doesNotContain("--from EVENT", "mark-incomplete");
    cluster.controllerUp = false;
    assertThat(status()).contains(" evbuf mark-incomplete 7 100 950\n").doesNotContain("leave-out");
  }

  @Test
  void aDeadReadoutIsNamedThoughAFlickeringSignalLetsSomeEventsComplete() {
    stopForLackOf(17);
    cluster.sinceCompleteMs = 500;
    assertThat(status()).doesNotContain("--through");
    readouts.all.get(173).silentMs = 20_000;
    assertThat(status()).contains("--from 100 --through 950");
    cluster.holdup = Optional.empty();
    assertThat(status()).contains("stuck without subdetector 17 (readout crate173:1 fell silent");
  }

  @Test
  void aReadoutThatAnotherRunHoldsUpIsNotCalledDead() {
    stopForLackOf(17);
    cluster.otherRuns = List.of(6L);
    readouts.all.get(173).run = 6;
    readouts.all.get(173).refused = 50;
    assertThat(status())
        .contains("(readout crate173:1 is refused in run 6)", "See to that other run first.");
  }

  @Test
  void aSuspectIsLeftOutOnlyIfItsReadoutIsSilent() {
    stopForLackOf();
    assertThat(status())
        .contains(
            "event 100 of run 7 waits for 9 MB of room, and later ones lack subdetectors 17 and 2")
        .contains(" evbuf mark-incomplete 7 950 950\n")
        .doesNotContain("leave-out");
    readouts.all.get(20).silentMs = 20_000;
    assertThat(status()).contains(" evbuf run leave-out 7 2 --from 800 --through 950\n");
  }

  @Test
  void noSpanIsAdvisedWhileTheFarmCanMakeRoomOrAGroupIsStopped() {
    stopForLackOf(17);
    cluster.filling = 1_000;
    cluster.ready = 90_000;
    assertThat(status()).doesNotContain("--through");
    stopForLackOf(17);
    cluster.ready = 0;
    cluster.down.addAll(List.of(2, 3));
    assertThat(status()).doesNotContain("--through");
  }

  @Test
  void aSilentNodeCostsOnlyItsShare() {
    ClusterReadouts some =
        ClusterReadouts.gather(
                List.of("up", "down"),
                node ->
                    node.equals("up")
                        ? CompletableFuture.completedFuture(List.of(readouts.all.get(0).report()))
                        : CompletableFuture.failedFuture(new IllegalStateException()))
            .join();
    assertThat(some.unanswered()).containsExactly("down");
    assertThat(some.ofRun(7)).map(Readout::fragmentsPerSecond).containsExactly(100.0);
  }

  @Test
  void metricsHaveEachReadoutOnceWhateverItsName() throws Exception {
    readouts.all.get(0).name = "a\"} 1 \\";
    String metrics =
        new String(
            new PageMetrics(readouts.diagnose(cluster)).content().body(), StandardCharsets.UTF_8);
    assertThat(metrics)
        .contains("evbuf_readout_fragments_per_second{readout=\"a\\\"} 1 \\\\\",run=\"7\"} 200.0");
    Programs.promtool(metrics, "check", "metrics");
  }
}
