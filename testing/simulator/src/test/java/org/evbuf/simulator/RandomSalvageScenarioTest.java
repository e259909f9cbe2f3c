package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.SalvageState.Stage;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Nodes take turns to miss puts, and the cluster may grow while a few are down. Then all but those
 * are lost. The survivors crash at any moment after the salvage, get new peers, and take a new run.
 * They may be lost in turn, and a node that missed it all be salvaged. At last all the absent
 * return at once, with their disks or without, while puts go on.
 */
@Tag("slow")
class RandomSalvageScenarioTest {
  private static final RunSettings SETTINGS = RunSettings.of(2).withRangeWidth(2);

  private final Map<Key, byte[]> saved = new LinkedHashMap<>();

  /** What the last salvage's survivors had, and all that was saved since. */
  private final Set<Key> owed = new HashSet<>();

  private final Set<SimNode> absent = new LinkedHashSet<>();
  private final Map<Key, byte[]> dumped = new HashMap<>();
  private Random random;
  private Scenario scenario;
  private long nextRun = RUN + 1;
  private long nextEvent;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("evbuf.salvageSeeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatASurvivorHadIsKeptAndTheRestIsAccountedFor(long seed) {
    form(seed);
    for (int turn = 0; turn < 3; turn++) {
      SimNode away = anyOf(scenario.cluster.nodes());
      away.kill();
      putSome(RUN);
      away.start();
      scenario.pass(random.nextInt(1 << random.nextInt(13)));
    }
    List<SimNode> nodes = new ArrayList<>(scenario.cluster.nodes());
    List<SimNode> seeds = List.copyOf(nodes.subList(0, 3));
    // A new client needs a seed that runs.
    Collections.swap(nodes, 0, random.nextInt(3));
    Collections.shuffle(nodes.subList(1, nodes.size()), random);
    List<SimNode> survivors = nodes.subList(0, 1 + random.nextInt((nodes.size() - 1) / 2));
    if (random.nextBoolean()) {
      growWithout(survivors);
    }

    salvageAt(survivors);
    List<SimNode> latecomers = seeds.stream().filter(absent::contains).toList();
    if (random.nextInt(3) == 0 && !latecomers.isEmpty()) {
      salvageAt(List.of(anyOf(latecomers)));
    }
    Set<Key> rescuable = bringAllBack();

    EvbufClient worker = scenario.simulation.newClient(Role.WORKER).unchecked();
    saved.keySet().forEach(key -> assertKeptOrAccountedFor(worker, key, rescuable.contains(key)));
  }

  private void form(long seed) {
    random = new Random(new Random(seed).nextLong());
    int replicas = random.nextBoolean() ? 3 : 5;
    int nodes = replicas + random.nextInt(3);
    Layout usual = Layout.of(nodes, 1);
    Layout layout =
        new Layout(
            new ClusterMap.Shape(nodes, replicas, 1), 1, 40, usual.sizes(), usual.indexBytes());
    scenario = new Scenario(new Simulation(seed, layout, null), SETTINGS);
    scenario.pass(3_000);
  }

  private void growWithout(List<SimNode> down) {
    down.forEach(SimNode::kill);
    scenario.cluster.addNodes(1 + random.nextInt(2));
    scenario.pass(30_000);
    putSome(openRun());
  }

  /** Returns the first run, if no other can be opened. */
  private long openRun() {
    long run = nextRun++;
    var call = scenario.simulation.newClient(Role.OPERATOR).openRun(run, SETTINGS);
    return scenario.simulation.await(call).answer() == Answer.OK ? run : RUN;
  }

  private List<Key> putSome(long run) {
    CheckedClient readout = scenario.simulation.newClient(Role.READOUT);
    List<Key> keys = new ArrayList<>();
    for (int left = 1 + random.nextInt(20); left > 0; left--, nextEvent++) {
      for (int subdetector = random.nextInt(2); subdetector < 2; subdetector++) {
        Key key = new Key(run, nextEvent, subdetector);
        byte[] value = new byte[1 + random.nextInt(8_000)];
        random.nextBytes(value);
        if (scenario.simulation.await(readout.put(key, value)).answer() == Answer.SAVED) {
          saved.put(key, value);
          keys.add(key);
        }
      }
    }
    owed.addAll(keys);
    return keys;
  }

  private void salvageAt(List<SimNode> survivors) {
    for (SimNode node : scenario.cluster.nodes()) {
      if (!survivors.contains(node) && absent.add(node) && node.up()) {
        if (random.nextBoolean()) {
          node.cutPower();
        } else {
          node.host().program().pause();
        }
      }
    }
    scenario.pass(1_000);
    survivors.stream().filter(node -> absent.remove(node) || !node.up()).forEach(this::restart);
    scenario.pass(5_000);
    owed.clear();
    saved.keySet().stream()
        .filter(key -> !Collections.disjoint(holdersOf(key), survivors))
        .forEach(owed::add);

    SalvageScenarioTest.salvageAllStopped(scenario, survivors);
    for (int crash = random.nextInt(4); crash > 0; crash--) {
      scenario.pass(random.nextInt(1 << random.nextInt(12)));
      restart(anyOf(survivors));
    }
    int replicas = scenario.cluster.layout().shape().replicas();
    scenario.cluster.addNodes(replicas - 1);
    scenario.passUntil(
        () ->
            scenario.cluster.nodes().stream()
                .filter(node -> !absent.contains(node))
                .allMatch(node -> node.map().node(node.report().id()).isPresent()));
    scenario.pass(random.nextInt(1 << random.nextInt(16)));
    assertThat(putSome(openRun())).allMatch(key -> holdersOf(key).size() > replicas / 2);
  }

  private void restart(SimNode node) {
    node.kill();
    node.start();
  }

  private List<SimNode> holdersOf(Key key) {
    return scenario.simulation.majorityRule().holdersOf(key);
  }

  /** Returns the fragments that some disk still has. */
  private Set<Key> bringAllBack() {
    scenario.pass(8_000);
    for (SimNode node : absent) {
      if (random.nextInt(3) == 0) {
        node.kill();
        node.disk().wipe();
      }
    }
    Set<Key> rescuable = new HashSet<>(saved.keySet());
    rescuable.removeIf(key -> holdersOf(key).isEmpty());
    for (SimNode node : absent) {
      if (node.up()) {
        node.host().program().resume();
      } else {
        node.start();
      }
    }
    putSome(RUN);
    scenario.pass(40_000);
    ClusterMap map = scenario.cluster.map();
    dumped.putAll(
        ShutOutNodes.dumpAndEmpty(
            scenario,
            absent.stream()
                .filter(node -> map.node(node.report().id()).orElseThrow().lost())
                .toList()));
    for (SimNode node : scenario.cluster.nodes()) {
      if (node.report().replicas().stream()
          .anyMatch(each -> each.salvage().stage() == Stage.SET_ASIDE)) {
        node.kill();
        dumped.putAll(ShutOutNodes.dump(scenario, node));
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
    return rescuable;
  }

  private void assertKeptOrAccountedFor(EvbufClient worker, Key key, boolean rescuable) {
    long event = key.event();
    boolean known = scenario.cluster.map().run(key.run()).isPresent();
    Optional<byte[]> read =
        known ? scenario.await(worker.get(key.run(), event, key.subdetector())) : Optional.empty();
    if (owed.contains(key) || read.isPresent()) {
      assertThat(read).as("%s", key).contains(saved.get(key));
      return;
    } else if (rescuable) {
      assertThat(dumped.get(key)).as("the dump of %s", key).isEqualTo(saved.get(key));
    }
    if (known && scenario.await(worker.admin().gaps(key.run(), event, event)).isEmpty()) {
      Claim claim =
          scenario
              .await(worker.claim(key.run(), event, Scenario.options(Queue.READY)))
              .orElseThrow();
      assertThat(claim.grant().incomplete()).as("%s", key).isEqualTo(Incomplete.SALVAGED);
      scenario.await(claim.release());
    }
  }

  private SimNode anyOf(List<SimNode> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }
}
