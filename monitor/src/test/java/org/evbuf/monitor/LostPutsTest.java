package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On real nodes, puts that a run's summary counts as unsaved lead the sentence. */
@Timeout(180)
@Tag("slow")
class LostPutsTest {
  private static final String LOSS =
      "(Data is not flowing, and )?[\\d,]+ puts? failed in the last .*";

  @TempDir Path folder;
  private long nextEvent;

  private static Summary await(EvbufClient client, Runnable puts, Predicate<Summary> wanted)
      throws InterruptedException {
    Monitor monitor = new Monitor(client);
    Summary summary = monitor.next();
    for (int tries = 0; tries < 200 && !wanted.test(summary); tries++) {
      puts.run();
      Thread.sleep(200);
      summary = monitor.next();
    }
    assertThat(wanted.test(summary)).as(summary.sentence()).isTrue();
    return summary;
  }

  private static Predicate<Summary> lossBy(String cause) {
    return summary ->
        summary.losing() && summary.sentence().matches(LOSS) && summary.sentence().contains(cause);
  }

  @Test
  void putsForAClosedBlockOrRunAreALoss() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(folder, 3);
        EvbufClient client = EvbufClient.connect(ClientOptions.of(cluster.addresses()))) {
      Runnable put = () -> client.put(7, nextEvent++, 0, new byte[1]).join();
      client.admin().openRun(7, RunSettings.of(1).withBlockSize(1000)).get();
      client.admin().closeBlock(7, 40).get();
      await(client, put, lossBy("refused for good (its blocks before 41 are closed)"));
      client.admin().closeRun(7).get();
      await(client, put, lossBy("refused for good, as it is closed"));
      Summary calm = await(client, () -> {}, summary -> summary.state() == Summary.State.IDLE);
      assertThat(calm.facts().putsRefusedForGood())
          .isEqualTo(nextEvent)
          .isEqualTo(client.admin().summary(7).get().refused().closed());
    }
  }

  @Test
  void theyAreALossWhileTheControllerIsDownToo() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(folder, 5);
        EvbufClient client =
            EvbufClient.connect(
                ClientOptions.of(cluster.addresses()).withDeadline(Duration.ofSeconds(2)))) {
      client.admin().openRun(7, RunSettings.of(1)).get();
      client.admin().closeRun(7).get();
      ClusterMap map = client.admin().map().get();
      List<Long> voters = map.groups().get(ClusterMap.CONTROLLER).members().voters();
      for (long voter : voters.subList(0, voters.size() / 2 + 1)) {
        cluster.stop(cluster.addresses().indexOf(map.node(voter).orElseThrow().address()));
      }

      Runnable put = () -> client.put(7, nextEvent++, 0, new byte[1]).join();
      await(
          client,
          put,
          summary -> summary.sentence().matches(LOSS) && summary.facts().controller().isEmpty());
    }
  }

  @Test
  void putsForRangesInStoppedGroupsAreALossThoughStandInsTakeTheNewOnes() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(folder, 7);
        EvbufClient client = EvbufClient.connect(ClientOptions.of(cluster.addresses()));
        EvbufClient readout =
            EvbufClient.connect(
                ClientOptions.of(cluster.addresses()).withDeadline(Duration.ofSeconds(1)))) {
      client
          .admin()
          .openRun(7, RunSettings.of(2).withRangeWidth(1).withMaxStoppedPercent(100))
          .get();
      ClusterMap map = client.admin().map().get();
      int events = 4 * map.groups().size();
      for (int event = 0; event < events; event++) {
        client.put(7, event, 0, new byte[1]).get();
      }
      pairThatStopsGroupsButNotTheController(cluster, map).forEach(cluster::stop);
      Runnable secondHalves =
          () ->
              IntStream.range(0, events)
                  .forEach(
                      event ->
                          readout.relay().put("crate", 7, event, 1, new byte[1], result -> {}));
      await(client, secondHalves, lossBy(" a majority"));
    }
  }

  private static List<Integer> pairThatStopsGroupsButNotTheController(
      LocalCluster cluster, ClusterMap map) {
    List<Long> controller = map.groups().get(ClusterMap.CONTROLLER).members().voters();
    List<Long> pair =
        map.groups().stream()
            .map(group -> group.members().voters().subList(0, 2))
            .filter(
                two -> 2 * two.stream().filter(controller::contains).count() < controller.size())
            .findFirst()
            .orElseThrow();
    return pair.stream()
        .map(id -> cluster.addresses().indexOf(map.node(id).orElseThrow().address()))
        .toList();
  }
}
