package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evbuf.client.ClusterStatus;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.LoggedRun;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.SalvageState;
import org.evbuf.protocol.SalvageState.Stage;
import org.junit.jupiter.api.Test;

class SalvageFindingsTest {
  @Test
  void aFullHeirIsNamed() {
    assertFinding(
        findings(Stage.FULL),
        "only one voter until node buffer3:7400 has room",
        "filtered or archived");
  }

  @Test
  void soAreGroupsThatRefusePutsForWantOfCopies() {
    assertFinding(findings(Stage.UNCOPIED), "refuse puts until other nodes", "declare-lost");
  }

  @Test
  void soIsANodeThatAClientOfALaterSalvageHasStopped() {
    assertFinding(
        findings(Stage.SUPERSEDED),
        "node buffer3:7400 has stopped serving, as a client knows of a salvage",
        "Don't salvage again");
  }

  @Test
  void aDiskThatIsKeptIsToBeDumped() {
    ModelCluster cluster = new ModelCluster(5);
    cluster.unheard.add(
        new ClusterStatus.Unheard(
            "old:7400", ClusterStatus.Cause.UNTRUSTED, SalvageState.DISK_KEPT));

    assertFinding(cluster.diagnose().findings(), "node old:7400 won't rejoin", "evbuf dump");
  }

  @Test
  void soIsThatOfANodeWhichMissedASalvageThoughItIsDown() {
    ModelCluster cluster = new ModelCluster(5);
    cluster.lost.addAll(List.of(2, 4));
    cluster.shutOut.add(2);

    assertFinding(
        cluster.diagnose().findings(), "node buffer2:7400 missed a salvage", "evbuf dump");
  }

  @Test
  void alsoIfItWasMovedToTheAddressOfALostNodeThatJoinedLater() {
    ClusterStatus status = new ModelCluster(5).status();
    ClusterMap map = status.map();
    List<ClusterMap.Node> nodes = new ArrayList<>(map.nodes());
    nodes.add(new ClusterMap.Node(6, "old:7400", "z", false).shutOut());
    nodes.add(new ClusterMap.Node(7, "old:7400", "z", false).declaredLost());
    ClusterMap later =
        new ClusterMap(1, 1, map.shape(), nodes, map.groups(), map.groupLists(), map.runs());

    Summary summary = Diagnosis.of(Sample.of(new ClusterStatus(later, 1, status.nodes()), 0));

    assertFinding(summary.findings(), "node old:7400 missed a salvage", "evbuf dump");
  }

  @Test
  void aSalvageWhoseHeirNeverBeganIsToBeRepeated() {
    ModelCluster cluster = new ModelCluster(5);
    cluster.down.addAll(List.of(1, 2));
    cluster.awaitingHeir.add(1);

    List<Finding> found = cluster.diagnose().findings();

    assertFinding(
        found.stream().filter(finding -> finding.text().contains("group 1")).toList(),
        "the salvage of group 1 has begun, and is not finished",
        "evbuf cluster salvage again");
    assertThat(found).anyMatch(finding -> finding.text().equals("group 5 lacks a majority"));
  }

  @Test
  void soIsASurvivorThatItWaitsFor() {
    assertFinding(
        findings(Stage.GATHERING, 2L),
        "payloads that node buffer2:7400 may have",
        "evbuf node declare-lost buffer2:7400");
  }

  @Test
  void aReplicaThatIsSetAsideIsToBeDumped() {
    assertFinding(
        findings(Stage.SET_ASIDE),
        "node buffer3:7400 has set aside events that groups 1, 2 and 3 may lack",
        "evbuf dump DIR --out FOLDER --release");
  }

  @Test
  void whatEndsUnaidedIsNoFinding() {
    assertThat(findings(Stage.GATHERING)).isEmpty();
    assertThat(findings(Stage.OUTDATED)).isEmpty();
  }

  @Test
  void eventsOfARunThatTheMapLacksAreNamed() {
    assertFinding(
        findingsOfRun(99),
        "node buffer3:7400 holds events of run 99, which the controller has forgotten",
        "evbuf cluster salvage");
  }

  @Test
  void soAreThoseWhoseRunsNumberWasUsedAnew() {
    long run = new ModelCluster(5).map().runs().get(0).run();
    assertFinding(findingsOfRun(run), "the number was used anew", "evbuf dump DIR --out FOLDER");
  }

  @Test
  void aRunThatHasLostBothJudgesOfASlotIsToBeClosed() {
    ModelCluster cluster = judged(Map.of());
    cluster.generations.put(3, 65L);
    assertThat(cluster.diagnose().findings()).isEmpty();

    cluster.generations.put(4, 65L);
    cluster.busy = BusySignal.Cause.STOPPED;
    assertFinding(cluster.diagnose().findings(), "run 7 refuses some new events", "Close run 7");
    assertThat(cluster.diagnose().sentence()).contains("20% of puts");
  }

  @Test
  void salvagesBeforeARunOpenedCostItNoJudge() {
    Map<Integer, Long> salvaged = Map.of(3, 65L, 4, 65L);
    ModelCluster cluster = judged(salvaged);
    cluster.generations.putAll(salvaged);
    assertThat(cluster.diagnose().findings()).isEmpty();
  }

  /** Groups 3 and 4 are the judges of the first slot. */
  private static ModelCluster judged(Map<Integer, Long> generationsAtOpening) {
    ModelCluster cluster = new ModelCluster(5);
    int[] standIns = {2, 3, 4, 0, 1};
    int[] referees = {3, 4, 0, 1, 2};
    cluster.judges =
        new Judges.Table(standIns, referees, new TreeMap<>(generationsAtOpening)).pack();
    return cluster;
  }

  private static List<Finding> findingsOfRun(long run) {
    ModelCluster cluster = new ModelCluster(5);
    cluster.forgotten.add(
        new LoggedRun(
            3, run, RunSettings.of(1), 5, 2, 1, false, false, 10, Judges.NONE, Provenance.UNKNOWN));
    return cluster.diagnose().findings();
  }

  private static void assertFinding(List<Finding> found, String text, String advice) {
    assertThat(found).hasSize(1);
    assertThat(found.get(0).text()).contains(text);
    assertThat(found.get(0).advice()).contains(advice);
  }

  private static List<Finding> findings(Stage stage, Long... silent) {
    ModelCluster cluster = new ModelCluster(5);
    cluster.salvage.put(3, new SalvageState(stage, List.of(silent), 0));
    return cluster.diagnose().findings();
  }
}
