package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.bytes;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.SimDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A witness is never outvoted, and only an operator gives one up. No peer remembers a mark here
 * that would give the older disk away.
 */
@Tag("slow")
public class WitnessScenarioTest {
  private static final int WAIT_MS = 60_000;

  /** Who would win an unguarded election is a matter of chance. */
  private static final int SEEDS = 4;

  /** One group on all the nodes, with event 0 on every disk. */
  private static class Group {
    final Scenario scenario;
    final List<SimNode> nodes;
    final SimNode witness;

    Group(long seed, int replicas) {
      Layout small = Layout.of(replicas, 1);
      Layout layout =
          new Layout(
              new ClusterMap.Shape(replicas, replicas, 1),
              1,
              small.segments(),
              small.sizes(),
              small.indexBytes());
      scenario =
          new Scenario(new Simulation(seed, layout, null), RunSettings.of(2).withRangeWidth(4096));
      nodes = scenario.cluster.nodes();
      scenario.pass(3_000);
      scenario.save(0);
      scenario.pass(5_000);
      // After a pause the readout would wait for silent seeds, and its next put would miss the
      // fault.
      scenario.save(0);
      witness = scenario.ownerOf(0);
    }

    Runnable cut(SimNode one, SimNode other) {
      return scenario
          .simulation
          .network()
          .cut(
              (from, to) ->
                  (from == one.host() && to == other.host())
                      || (from == other.host() && to == one.host()));
    }

    void declareLost(SimNode node) {
      scenario.simulation.insist(() -> orderLost(node));
    }

    Pending<?> orderLost(SimNode node) {
      List<Long> ids = List.of(node.report().id());
      return scenario.simulation.operator().admin("lost", admin -> admin.declareLost(ids));
    }

    int fragments() {
      return scenario.simulation.insist(scenario::scanAll).value().size();
    }
  }

  /** The holders of event 1 lose power as it is acknowledged, and one loses its last sync. */
  private static final class LostSync extends Group {
    final SimNode older;
    final List<SimNode> otherHolders = new ArrayList<>();
    final List<SimNode> spares;

    LostSync(long seed, int replicas, boolean sparesStayUp) {
      super(seed, replicas);
      spares = scenario.followersOf(0).subList(0, replicas / 2);
      Map<SimNode, SimDisk.Backup> backups = new HashMap<>();
      Runnable heal =
          scenario.simulation.network().isolate(spares.stream().map(SimNode::host).toList());
      nodes.forEach(node -> backups.put(node, node.disk().backUp()));
      scenario.save(1);
      nodes.stream()
          .filter(node -> !sparesStayUp || !spares.contains(node))
          .forEach(SimNode::cutPower);
      otherHolders.addAll(scenario.simulation.majorityRule().holdersOf(Scenario.key(1, 0)));
      assertThat(otherHolders).hasSize(replicas / 2 + 1).doesNotContainAnyElementsOf(spares);
      otherHolders.remove(witness);
      older = otherHolders.remove(0);
      scenario.simulation.rollBack(older, backups.get(older));
      heal.run();
    }

    void startAllBut(List<SimNode> absent) {
      nodes.stream().filter(node -> !absent.contains(node)).forEach(SimNode::start);
    }
  }

  /** The witness alone has synced a put, and all have heard that from it since they restarted. */
  private static final class UncommittedTail extends Group {
    final Runnable unstall;

    UncommittedTail(int replicas, Consumer<SimNode> stop) {
      super(1, replicas);
      List<SimNode> others = scenario.followersOf(0);
      others.forEach(stop);
      assertThat(scenario.put(1, 0, bytes("in doubt"))).isEqualTo(Answer.UNKNOWN);
      // With its disk stalled it answers, but can't win an election.
      unstall = witness.disk().stall();
      others.forEach(SimNode::start);
    }
  }

  @Test
  public void witnessBehindACutLinkIsHeardThroughAnotherVoterAtOnce() {
    for (long seed = 1; seed <= SEEDS; seed++) {
      LostSync fault = new LostSync(seed, 3, false);
      fault.cut(fault.witness, fault.older);
      fault.startAllBut(List.of());
      fault.scenario.pass(3_000);

      assertThat(fault.scenario.cluster.ownerOf(fault.scenario.groupOf(0))).isPresent();
      assertThat(fault.fragments()).isEqualTo(2);
    }
  }

  @Test
  public void witnessIsNotOutvotedWithTheHelpOfASpareThatNeverRestarted() {
    for (long seed = 1; seed <= SEEDS; seed++) {
      LostSync fault = new LostSync(seed, 3, true);
      fault.cut(fault.witness, fault.older);
      fault.older.start();
      fault.scenario.pass(3_000);
      fault.witness.start();

      assertThat(fault.fragments()).isEqualTo(2);
    }
  }

  @Test
  public void noLengthOfSilenceGivesAWitnessUp() {
    for (long seed = 1; seed <= SEEDS; seed++) {
      LostSync fault = new LostSync(seed, 3, false);
      Runnable heal = fault.scenario.simulation.network().cut((from, to) -> true);
      fault.startAllBut(List.of(fault.witness));
      fault.scenario.pass(WAIT_MS + 5_000);
      heal.run();
      fault.scenario.pass(WAIT_MS + 20_000);
      fault.witness.start();

      assertThat(fault.fragments()).isEqualTo(2);
    }
  }

  @Test
  public void givingUpOnOneVoterKeepsWhatTheOthersHaveSaid() {
    for (long seed = 1; seed <= SEEDS; seed++) {
      LostSync fault = new LostSync(seed, 5, false);
      fault.startAllBut(List.of(fault.witness, fault.otherHolders.get(0)));
      fault.scenario.pass(3_000);
      fault.witness.start();
      fault.scenario.pass(3_000);
      fault.declareLost(fault.otherHolders.get(0));

      assertThat(fault.fragments()).isEqualTo(2);
    }
  }

  /** Any pattern of cut links in which the witness is at most a step away from every majority. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void noCutLinksAndLateStartsOutvoteAWitnessThatEveryMajorityReaches(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    LostSync fault = new LostSync(seed, 5, random.nextBoolean());
    List<SimNode> others = new ArrayList<>(fault.spares);
    others.add(fault.older);
    List<Runnable> heals = new ArrayList<>();
    // The other holder is dead, so the only majority without the witness is these three.
    SimNode inTouch = others.get(random.nextInt(others.size()));
    for (SimNode one : others) {
      if (one != inTouch && random.nextInt(4) > 0) {
        heals.add(fault.cut(one, fault.witness));
      }
      if (random.nextInt(6) == 0) {
        heals.add(fault.cut(one, others.get((others.indexOf(one) + 1) % others.size())));
      }
      fault.scenario.simulation.timeline().afterMs(random.nextInt(20_000), one::start);
    }
    fault.scenario.simulation.timeline().afterMs(random.nextInt(50_000), fault.witness::start);
    // The dead holder is given up while the links are still cut, wherever the order gets through.
    fault.scenario.pass(WAIT_MS);
    for (int order = 0; order < 9; order++) {
      fault.orderLost(fault.otherHolders.get(0));
      fault.scenario.pass(10_000);
    }
    heals.forEach(Runnable::run);
    fault.declareLost(fault.otherHolders.get(0));

    assertThat(fault.fragments()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void wordBindsAfterARebootUntilItsWitnessIsDeclaredLost(int replicas) {
    UncommittedTail fault = new UncommittedTail(replicas, SimNode::cutPower);
    Scenario scenario = fault.scenario;
    scenario.pass(WAIT_MS + 20_000);
    assertThat(scenario.scanAll().answer()).isEqualTo(Answer.NO_MAJORITY);
    assertThat(scenario.awaited()).containsExactly(fault.witness.report().id());

    fault.witness.cutPower();
    scenario.pass(2 * WAIT_MS);
    assertThat(scenario.cluster.ownerOf(scenario.groupOf(0))).isEmpty();
    assertThat(scenario.awaited()).containsExactly(fault.witness.report().id());

    fault.declareLost(fault.witness);
    assertThat(scenario.scanAll().value()).hasSize(1);
  }

  /** The damage hides the change of term, and what was committed after it is still readable. */
  @Test
  void aDiskThatFollowedTheForkAndIsDamagedBeforeItRejoinsEmpty() {
    Group group = new Group(1, 5);
    Scenario scenario = group.scenario;
    List<SimNode> followers = scenario.followersOf(0);
    // It stays up, and all that follows lies between two of its checkpoints.
    SimNode damaged = followers.get(0);
    long witnessId = group.witness.report().id();
    List<SimNode> rebooted = followers.subList(1, followers.size());
    scenario.pass(12_000);
    // Its values are empty, since fetching a late copy would call for a checkpoint.
    assertThat(scenario.put(1, 0, new byte[0])).isEqualTo(Answer.SAVED);
    scenario.pass(100);
    RunSettings marked = RunSettings.of(1).withStages(List.of("before-the-fork"));
    scenario.simulation.insist(
        () -> scenario.simulation.operator().openRun(Scenario.RUN + 1, marked));
    group.witness.cutPower();
    rebooted.forEach(SimNode::cutPower);
    rebooted.forEach(SimNode::start);
    scenario.passUntil(() -> !scenario.awaited().isEmpty());
    for (SimNode node : followers) {
      node.replicas().forEach(replica -> replica.rollbackGuard().giveUpOn(witnessId));
    }
    scenario.passUntil(() -> scenario.cluster.ownerOf(scenario.groupOf(0)).isPresent());
    for (long event = 2; event < 4; event++) {
      assertThat(scenario.put(event, 0, new byte[0])).isEqualTo(Answer.SAVED);
    }
    scenario.pass(100);
    long identity = damaged.report().id();

    damaged.kill();
    damaged.disk().rot(bytes("before-the-fork"));
    damaged.start();
    assertThat(damaged.report().replicas()).as("it distrusts its disk").isEmpty();
    scenario.pass(WAIT_MS);

    assertThat(damaged.report().id()).as("its identity").isNotEqualTo(identity);
  }

  @Test
  void aWitnessThatLosesItsDiskHoldsUpNoneWhoseProcessesMerelyRestarted() {
    UncommittedTail fault = new UncommittedTail(3, SimNode::kill);
    fault.witness.cutPower();
    fault.unstall.run();
    fault.witness.disk().wipe();
    fault.witness.start();
    fault.scenario.pass(5_000);

    assertThat(fault.scenario.scanAll().value()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aNodeThatCannotBeElectedHoldsUpNoneWhoseProcessesMerelyRestarted(int replicas) {
    UncommittedTail fault = new UncommittedTail(replicas, SimNode::kill);
    fault.scenario.pass(3_000);

    assertThat(fault.scenario.scanAll().value()).hasSize(1);
  }
}
