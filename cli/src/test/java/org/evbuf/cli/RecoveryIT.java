package org.evbuf.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.PartialLedger;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What operators do to a cluster, and what happens to one, with real processes and disks. */
class RecoveryIT {
  @TempDir Path folder;

  @Test
  void killingEveryNodeUnderLoadLosesNothing() throws Exception {
    try (Cluster cluster = new Cluster(folder, "--nodes 3");
        Load load = new Load(cluster)) {
      load.awaitProgress();
      cluster.kill(0, 1, 2);
      assertThat(cluster.start()).isEqualTo(3);
      load.awaitProgress();
      load.finishAndCheck();
    }
  }

  @Test
  void aRollingRestartAndADrainRefuseNoPut() throws Exception {
    try (Cluster cluster = new Cluster(folder, "--nodes 4");
        Load load = new Load(cluster)) {
      for (int node = 0; node < 4; node++) {
        load.awaitProgress();
        cluster.kill(node);
        // Or its return could mend a group that had lost its majority.
        load.awaitAllSaved();
        assertThat(cluster.start()).isOne();
      }
      assertThat(cluster.evbuf("node drain " + cluster.address(0)).ok().out()).contains("is empty");
      // Had node 0 still counted for any group, this would take that group's majority.
      cluster.kill(0, 1);
      load.awaitAllSaved();
      load.awaitProgress();
      load.finishAndCheck();
      assertThat(load.notSaved()).isEmpty();
    }
  }

  @Test
  void aDrainThatCountedOnADeadNodeEndsAndSaysWhy() throws Exception {
    try (Cluster cluster = new Cluster(folder, "--nodes 4")) {
      cluster.kill(3);
      cluster.evbuf("node drain " + cluster.address(2)).exits(Exit.FAILED, "zone");
      cluster.evbuf("node drain " + cluster.address(1)).exits(Exit.FAILED, "Add a node first");
    }
  }

  @Test
  void aLedgerWithStoppedGroupsFailsWithWhatTheOthersKnow() throws Exception {
    try (Cluster cluster = new Cluster(folder, "--nodes 4");
        EvbufClient client = cluster.connect()) {
      cluster.evbuf("run open 1 --subdetectors 1 --range-width 1").ok();
      // Two rounds, so two events in each group.
      for (int event = 0; event < 64; event++) {
        assertThat(client.put(1, event, 0, new byte[9]).join().answer()).isEqualTo(Answer.SAVED);
      }
      cluster.evbuf("cluster wait").ok();
      ClusterMap map = client.admin().map().join();
      List<Long> dead =
          IntStream.of(2, 3)
              .mapToObj(node -> client.admin().describe(cluster.address(node)).join().id())
              .toList();
      List<Integer> stopped =
          map.groups().stream()
              .skip(1)
              .filter(group -> group.target().containsAll(dead))
              .map(ClusterMap.Group::id)
              .toList();
      int ready = 64 - 2 * stopped.size();
      Optional<PartialLedger> known =
          Optional.of(new PartialLedger(32, stopped, 0, ready, 0, 0, 0, 0));
      cluster.kill(2, 3);

      await()
          .atMost(Shell.PATIENCE)
          .until(
              () ->
                  client
                      .admin()
                      .ledger(1)
                      .handle((whole, failure) -> EvbufException.of(failure).partialLedger())
                      .join(),
              known::equals);
      cluster
          .evbuf("run show 1")
          .exits(Exit.FAILED, stopped.size() + " of 32 groups gave no count: " + stopped.get(0))
          .exits(Exit.FAILED, ready + " ready");
      assertThat(cluster.evbuf("run ledger 1 --json").exits(Exit.FAILED, "NO_MAJORITY").out())
          .contains("\"partial_ledger\":{", "\"ready\":" + ready)
          .doesNotContain("begun", "finished_through");
    }
  }

  @Test
  void salvageCarriesOnFromTheLastCopyOfEveryGroupAndOfTheController() throws Exception {
    try (Cluster cluster = new Cluster(folder, "--nodes 3");
        EvbufClient client = cluster.connect()) {
      cluster.evbuf("run open 1 --subdetectors 1 --range-width 1").ok();
      List<Integer> events = IntStream.range(0, 50).boxed().toList();
      for (int event : events) {
        assertThat(client.put(1, event, 0, new byte[event]).join().answer())
            .isEqualTo(Answer.SAVED);
      }
      await().atMost(Shell.PATIENCE).until(() -> eventsHeld(client, cluster.address(2)) == 50);
      // A spare has the entries at once, but their payloads only seconds later.
      cluster.evbuf("cluster wait").ok();
      cluster.kill(0, 1);
      await()
          .atMost(Shell.PATIENCE)
          .until(
              () ->
                  client.admin().describe(cluster.address(2)).join().replicas().stream()
                      .noneMatch(NodeReport.Replica::owner));
      cluster.evbuf("get 1 7 0 --timeout 500ms").exits(Exit.FAILED, "NO_MAJORITY");

      cluster
          .shell
          .evbuf("cluster salvage", "yes\n".getBytes(UTF_8))
          .exits(Exit.FAILED, "nothing was done")
          .exits(Exit.FAILED, "0 (controller)")
          .exits(Exit.FAILED, "LOST")
          .exits(Exit.FAILED, "SHUTS OUT");
      cluster.shell.evbuf("cluster salvage", "salvage\n".getBytes(UTF_8)).ok();
      assertThat(cluster.evbuf("scan 1 0 99").ok().out().lines()).hasSize(50);
      cluster.evbuf("run open 2 --subdetectors 1").ok();
      assertThat(cluster.evbuf("status").out().lines())
          .filteredOn(line -> line.contains("missed a salvage"))
          .singleElement()
          .asString()
          .contains(cluster.address(0), cluster.address(1));

      cluster.shell.run("rm", "-r", "c/node0", "c/node1").ok();
      assertThat(cluster.start()).isEqualTo(2);
      await().atMost(Shell.PATIENCE).until(() -> hasThreeCopies(client.admin().map().join()));
      cluster.kill(2);
      assertThat(cluster.evbuf("scan 1 0 99").ok().out().lines()).hasSize(50);
    }
  }

  @Test
  void aNodeThatMissedASalvageKeepsItsEventsForADumpAndReplay() throws Exception {
    try (Cluster cluster = new Cluster(folder, "--nodes 3");
        EvbufClient client = cluster.connect()) {
      cluster.evbuf("run open 1 --subdetectors 1 --range-width 1").ok();
      cluster.evbuf("cluster wait").ok();
      cluster.kill(2);
      await()
          .atMost(Shell.PATIENCE)
          .until(() -> client.put(1, 0, 0, new byte[9]).join().answer() == Answer.SAVED);
      cluster.kill(0, 1);
      cluster.shell.run("mv", "c/node0", "late").ok();
      cluster.shell.run("rm", "-r", "c/node1").ok();
      cluster.startWithoutAMajority();

      assertThat(cluster.evbuf("cluster salvage --yes --timeout 20s").ok().out())
          .contains("MAY BE GONE");
      cluster.start();
      cluster.evbuf("cluster wait").ok();
      for (String account : List.of("run show 1", "run summary 1", "run ledger 1 --to 0")) {
        assertThat(cluster.evbuf(account).ok().out()).contains("MAY BE GONE");
      }

      cluster.kill(0);
      cluster.shell.run("rm", "-r", "c/node0").ok();
      cluster.shell.run("mv", "late", "c/node0").ok();
      cluster.startWithANodeThatIsShutOut();
      await()
          .atMost(Shell.PATIENCE)
          .until(() -> cluster.evbuf("status").out().contains("won't rejoin"));

      cluster.shell.evbuf("cluster stop --dir c").ok();
      cluster.shell.mark("dumped");
      assertThat(cluster.shell.evbuf("dump c/node0 --out dumped").ok().out()).contains("to 1 file");
      cluster.shell.run("rm", "-r", "c/node0").ok();
      cluster.start();
      cluster.evbuf("cluster wait").ok();
      cluster.evbuf("run open 9001 --subdetectors 1").ok();
      cluster.evbuf("replay 9001 dumped/run-1").ok();
      assertThat(client.get(9001, 0, 0).join()).contains(new byte[9]);
    }
  }

  private static long eventsHeld(EvbufClient client, String address) {
    return client.admin().describe(address).join().replicas().stream()
        .mapToLong(NodeReport.Replica::heldEvents)
        .sum();
  }

  private static boolean hasThreeCopies(ClusterMap map) {
    return map.groups().stream().allMatch(group -> group.settled() && group.target().size() == 3);
  }
}
