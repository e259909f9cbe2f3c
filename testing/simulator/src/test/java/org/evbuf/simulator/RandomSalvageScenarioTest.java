package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.SalvageState.Stage;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Nodes take turns to miss puts, and then most are lost. The rest crash at any moment after the
 * salvage, and the lost return with their disks or without.
 */
@Tag("slow")
class RandomSalvageScenarioTest {
  private final Map<Key, byte[]> saved = new LinkedHashMap<>();
  private Random random;
  private Scenario scenario;
  private long nextEvent;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("evbuf.salvageSeeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatASurvivorHadIsKeptAndTheRestIsAccountedFor(long seed) {
    form(seed);
    for (int turn = 0; turn < 3; turn++) {
      SimNode away = anyOf(scenario.cluster.nodes());
      away.kill();
      putSome();
      away.start();
      scenario.pass(random.nextInt(1 << random.nextInt(13)));
    }
    List<SimNode> nodes = new ArrayList<>(scenario.cluster.nodes());
    // A new client needs a seed that runs.
    Collections.swap(nodes, 0, random.nextInt(3));
    Collections.shuffle(nodes.subList(1, nodes.size()), random);
    List<SimNode> survivors = nodes.subList(0, (nodes.size() - 1) / 2);
    List<SimNode> lost = nodes.subList(survivors.size(), nodes.size());
    lost.forEach(SimNode::cutPower);
    scenario.pass(5_000);
    List<Key> owed = new ArrayList<>(saved.keySet());
    owed.removeIf(
        key -> Collections.disjoint(scenario.simulation.majorityRule().holdersOf(key), survivors));

    scenario
        .cluster
        .map()
        .groups()
        .forEach(group -> SalvageScenarioTest.salvageIfStopped(scenario, group.id(), survivors));
    for (int crash = random.nextInt(4); crash > 0; crash--) {
      scenario.pass(random.nextInt(1 << random.nextInt(12)));
      SimNode victim = anyOf(survivors);
      victim.kill();
      victim.start();
    }
    bringBack(lost);

    saved.forEach((key, value) -> assertKeptOrAccountedFor(key, value, owed.contains(key)));
  }

  private void form(long seed) {
    random = new Random(new Random(seed).nextLong());
    int replicas = random.nextBoolean() ? 3 : 5;
    int nodes = replicas + random.nextInt(3);
    Layout usual = Layout.of(nodes, 1);
    Layout layout =
        new Layout(
            new ClusterMap.Shape(nodes, replicas, 1), 1, 40, usual.sizes(), usual.indexBytes());
    scenario =
        new Scenario(new Simulation(seed, layout, null), RunSettings.of(2).withRangeWidth(2));
    scenario.pass(3_000);
  }

  private void putSome() {
    for (int left = 1 + random.nextInt(20); left > 0; left--, nextEvent++) {
      for (int subdetector = random.nextInt(2); subdetector < 2; subdetector++) {
        byte[] value = new byte[1 + random.nextInt(8_000)];
        random.nextBytes(value);
        if (scenario.put(nextEvent, subdetector, value) == Answer.SAVED) {
          saved.put(Scenario.key(nextEvent, subdetector), value);
        }
      }
    }
  }

  /** One at a time, as a majority of them could serve the old generation. */
  private void bringBack(List<SimNode> lost) {
    scenario.pass(8_000);
    for (SimNode node : lost) {
      if (random.nextBoolean()) {
        node.disk().wipe();
      }
      node.start();
      scenario.pass(8_000);
    }
    scenario.pass(40_000);
    ShutOutNodes.dumpAndEmpty(
        scenario,
        lost.stream()
            .filter(node -> scenario.cluster.map().node(node.report().id()).orElseThrow().lost())
            .toList());
    for (SimNode node : scenario.cluster.nodes()) {
      if (node.report().replicas().stream()
          .anyMatch(each -> each.salvage().stage() == Stage.SET_ASIDE)) {
        node.kill();
        node.releaseByDump();
        node.start();
      }
    }
    scenario.simulation.awaitFullCopies();
    scenario.awaitThat(
        "nothing is left of the salvage",
        () ->
            scenario.cluster.reports().stream()
                .flatMap(node -> node.replicas().stream())
                .allMatch(
                    each ->
                        each.salvage().stage() == Stage.NONE
                            && each.members().learners().isEmpty()));
  }

  private void assertKeptOrAccountedFor(Key key, byte[] value, boolean owed) {
    long event = key.event();
    Optional<byte[]> read =
        scenario.await(scenario.worker.unchecked().get(RUN, event, key.subdetector()));
    if (owed || read.isPresent()) {
      assertThat(read).as("%s", key).contains(value);
    } else if (SalvageScenarioTest.gapsOf(scenario, event, event).isEmpty()) {
      Claim claim =
          scenario
              .await(scenario.worker.unchecked().claim(RUN, event, Scenario.options(Queue.READY)))
              .orElseThrow();
      assertThat(claim.grant().incomplete()).as("%s", key).isEqualTo(Incomplete.SALVAGED);
      scenario.await(claim.release());
    }
  }

  private SimNode anyOf(List<SimNode> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }
}
