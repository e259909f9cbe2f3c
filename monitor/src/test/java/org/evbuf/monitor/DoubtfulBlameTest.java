package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Holdup;
import org.junit.jupiter.api.Test;

/** Where the status could blame the wrong party, or none. */
class DoubtfulBlameTest {
  private final ModelCluster cluster = new ModelCluster(5);
  private final ModelReadouts readouts = new ModelReadouts();

  @Test
  void aReadoutBetweenTwoSlowResendsIsNotTakenForDead() {
    cluster.arriving = cluster.building = cluster.filtering = 0;
    cluster.busy = BusySignal.Cause.FULL;
    cluster.strand(17);
    cluster.filling = 91_000;
    cluster.sinceCompleteMs = 25_000;
    cluster.holdup =
        Optional.of(
            new Holdup(
                100, List.of(17), 0, List.of(new Holdup.Suspect(17, 100, 900)), new long[0]));
    readouts.all.get(173).refused = 50;
    readouts.all.get(173).silentMs = 25_000;
    Summary summary = readouts.diagnose(cluster);
    assertThat(summary.sentence())
        .contains("readout crate173:1 was refused, and has not resent for 25 s")
        .doesNotContain("fell silent");
    assertThat(summary.advice())
        .filteredOn(each -> each.contains("leave-out"))
        .singleElement()
        .asString()
        .startsWith("If the readout still runs, give nothing up");
  }

  @Test
  void aWorkerThatFailsAFewClaimsIsLookedFor() throws InterruptedException {
    List<Long> asked = new ArrayList<>();
    HoarderWatch watch =
        new HoarderWatch(
            (run, max) -> {
              asked.add(run);
              return CompletableFuture.completedFuture(List.of());
            });
    watch.at(cluster.sample());
    cluster.ready = 60;
    cluster.failingClaims = 6;
    watch.at(cluster.sample());
    assertThat(asked).contains(7L);
  }

  @Test
  void aReadoutThatIsStillDeadIsNotCalledReplaced() {
    readouts.all.get(172).silentMs = 60_000;
    readouts.all.get(173).silentMs = 50_000;
    readouts.add("successor-of-172", 17).knownMs = 10_000;
    assertThat(readouts.diagnose(cluster).facts().runs().get(0).readouts())
        .filteredOn(each -> each.name().equals("crate173:1"))
        .map(Readout::state)
        .containsExactly(Readout.State.SILENT);

    readouts.add("successor-of-173", 17).knownMs = 5_000;
    assertThat(readouts.diagnose(cluster).facts().runs().get(0).readouts())
        .filteredOn(each -> each.state() == Readout.State.REPLACED)
        .map(Readout::name)
        .containsExactly("crate172:1", "crate173:1");
  }

  @Test
  void aLinkIsCalledCutOnceBothEndsHaveMissedEachOtherForAWhile() {
    cluster.unreached.put(2, List.of(cluster.report(4).id()));
    assertThat(watchFor(10).state()).isEqualTo(Summary.State.FLOWING);

    cluster.unreached.put(4, List.of(cluster.report(2).id()));
    assertThat(watchFor(2).state()).as("as after a pause").isEqualTo(Summary.State.FLOWING);
    assertThat(watchFor(5).sentence())
        .endsWith(
            "nodes %s and %s can't reach each other."
                .formatted(cluster.report(2).address(), cluster.report(4).address()));
  }

  private Summary watchFor(int seconds) {
    Sample sample = cluster.sample();
    for (int second = 0; second < seconds; second++) {
      cluster.tick();
      sample = cluster.sample().following(sample);
    }
    return Diagnosis.of(sample);
  }

  @Test
  void workersAreNotBlamedForAStalledDisk() {
    cluster.arriving = cluster.building = cluster.filtering = 0;
    cluster.ready = 20;
    cluster.oldestReadyMs = 2_500;
    cluster.syncMs.put(4, 2_500);
    assertThat(cluster.diagnose().sentence()).doesNotContain("no worker");
  }
}
