package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** For a while no copy of one payload can be read, though all are intact. Nothing is lost. */
@Tag("slow")
class PassingReadErrorScenarioTest {
  private static final int SEGMENTS = 40;
  private static final int VALUE_BYTES = 12 << 10;
  private static final int LONG_ERROR_MS = 120_000;

  /** In the middle of the value, so that its block holds nothing else. */
  private static final byte[] MARK = Scenario.bytes("here");

  private final List<Runnable> repairs = new ArrayList<>();
  private Scenario scenario;
  private long nextEvent = 1;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void itIsServedOnceTheErrorHasPassed(int replicas) {
    failEveryCopy(3, replicas);

    assertThatItIsServedAfterTheError();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void itOutlastsCheckpointsCompactionAndRestarts(int replicas) {
    failEveryCopy(3, replicas);

    goRoundTheFile();
    scenario.cluster.nodes().forEach(SimNode::kill);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(5_000);
    goRoundTheFile();

    assertThat(scenario.simulation.coverage().count(CoverageMark.SEGMENT_FREED))
        .isGreaterThan(SEGMENTS);
    assertThatItIsServedAfterTheError();
  }

  @Test
  void aFollowerKeepsItsCopyWhenItTakesTheOwnersState() {
    failEveryCopy(3, 3);
    SimNode follower = scenario.followersOf(0).get(0);
    follower.kill();
    goRoundTheFile();
    long installed = scenario.simulation.coverage().count(CoverageMark.STATE_INSTALLED);
    follower.start();
    scenario.pass(10_000);
    assertThat(scenario.simulation.coverage().count(CoverageMark.STATE_INSTALLED))
        .isGreaterThan(installed);

    mend(follower);

    assertThat(read()).isEqualTo(Answer.OK);
  }

  @Test
  void anOnlyReplicaIsNotMovedWithoutIt() {
    assertThatItSurvivesADrain(30_000);
  }

  @Test
  void anOnlyReplicaIsNotDrainedWithoutItHoweverLongTheErrorLasts() {
    assertThatItSurvivesADrain(LONG_ERROR_MS);
  }

  @Test
  void aDrainKeepsTheOneOfThreeCopiesOnWhichTheErrorPasses() {
    failEveryCopy(4, 3);
    SimNode leaver = scenario.ownerOf(0);
    drain(leaver, true);
    scenario.pass(LONG_ERROR_MS);

    assertThatItIsDrainedOnceMended(leaver);
  }

  @Test
  void aDrainKeepsACopyWhileItsNodeIsStoppedToBeMended() {
    failEveryCopy(4, 3);
    SimNode leaver = scenario.ownerOf(0);
    drain(leaver, true);
    scenario.pass(30_000);
    leaver.kill();
    scenario.pass(LONG_ERROR_MS);
    leaver.start();

    assertThatItIsDrainedOnceMended(leaver);
  }

  @Test
  void aDrainEndsOnceAnotherCopyCanBeRead() {
    failEveryCopy(4, 3);
    SimNode leaver = scenario.ownerOf(0);
    SimNode other = scenario.followersOf(0).get(0);
    drain(leaver, true);
    scenario.pass(30_000);

    mend(other);

    scenario.awaitThat("it is drained", () -> !holders().contains(leaver));
    assertThat(read()).isEqualTo(Answer.OK);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void repairsOneAfterAnotherKeepEveryCopy(int mended) {
    failEveryCopy(6, 3);
    scenario.pass(30_000);
    List<SimNode> first = holders();
    for (SimNode holder : first) {
      long id = holder.report().id();
      holder.kill();
      scenario.pass(LONG_ERROR_MS);
      assertThat(members().voters()).hasSize(3).doesNotContain(id);
    }

    mend(first.get(mended));
    first.get(mended).start();
    scenario.pass(30_000);

    assertThat(read()).isEqualTo(Answer.OK);
    assertThat(members().learners()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void votesInOneZoneAreMovedApartAndEveryCopyIsKept(int moved) {
    failEveryCopy(5, 3);
    List<SimNode> first = holders();
    first.get(moved).kill();
    first.get(moved).setZone(first.get((moved + 1) % 3).zone());
    first.get(moved).start();
    scenario.pass(LONG_ERROR_MS);

    List<SimNode> voters =
        holders().stream().filter(node -> members().voters().contains(node.report().id())).toList();
    assertThat(voters).extracting(SimNode::zone).hasSize(3).doesNotHaveDuplicates();
    assertThat(holders()).containsAll(first);

    first.stream().filter(node -> !voters.contains(node)).forEach(this::mend);
    scenario.pass(30_000);

    assertThat(read()).isEqualTo(Answer.OK);
    assertThat(members().learners()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0", "1, 2"})
  void aSwapWhoseJoinerOwnsTheGroupHoldsUpNoRepair(int leaving, int dying) {
    saveTheValue(6, 3);
    SimNode leaver = holders().get(leaving);
    SimNode dead = holders().get(dying);
    long deadId = dead.report().id();

    failEveryCopyInASwap(leaver, dead);
    scenario.pass(LONG_ERROR_MS);

    assertThat(members().voters()).hasSize(3).doesNotContain(deadId);
    assertThatItIsDrainedOnceMended(leaver);
  }

  @Test
  void aSwapThatIsTakenBackEndsAndKeepsTheJoinersCopy() {
    saveTheValue(4, 3);
    SimNode leaver = holders().get(1);
    SimNode dead = holders().get(2);
    SimNode joiner = failEveryCopyInASwap(leaver, dead);

    drain(leaver, false);
    // The swap ends once this voter catches up, so that must wait until it has been taken back.
    Host owner = scenario.ownerOf(0).host();
    Runnable heal =
        scenario.simulation.network().cut((from, to) -> from == owner && to == dead.host());
    dead.start();
    drain(joiner, true);
    scenario.passUntil(() -> !target().contains(joiner.report().id()));
    assertThat(scenario.ownerOf(0)).matches(this::seesSwap);
    heal.run();
    scenario.pass(LONG_ERROR_MS);

    assertThat(members().voters()).hasSize(3).contains(leaver.report().id());
    assertThatItIsDrainedOnceMended(joiner);
  }

  /** A voter dies as the swap begins. Returns the joiner, which has been elected. */
  private SimNode failEveryCopyInASwap(SimNode leaver, SimNode dead) {
    List<SimNode> first = holders();
    List<SimNode> others =
        scenario.cluster.nodes().stream().filter(node -> !first.contains(node)).toList();
    drain(leaver, true);
    scenario.passUntil(() -> others.stream().anyMatch(this::seesSwap));
    SimNode joiner = others.stream().filter(this::seesSwap).findAny().orElseThrow();
    dead.kill();
    scenario.pass(20);
    List<Host> rivals = first.stream().map(SimNode::host).toList();
    Runnable heal =
        scenario.simulation.network().cut((from, to) -> rivals.containsAll(List.of(from, to)));
    List<SimNode> running = scenario.cluster.upNodes();
    running.forEach(SimNode::kill);
    running.forEach(SimNode::start);
    failReads();
    scenario.passUntil(() -> scenario.cluster.ownerOf(scenario.groupOf(0)).isPresent());
    assertThat(scenario.ownerOf(0)).isSameAs(joiner).matches(this::seesSwap);
    heal.run();
    assertThat(read()).isEqualTo(Answer.DAMAGED);
    return joiner;
  }

  private boolean seesSwap(SimNode node) {
    return node.replicas().stream()
        .anyMatch(each -> each.group == scenario.groupOf(0) && each.members().swapping());
  }

  /** Its node gets every group, and must then give two back. */
  @Test
  void balancingLeavesAnOnlyReplicaThatItCannotRead() {
    failEveryCopy(3, 1);
    SimNode owner = scenario.ownerOf(0);
    List<SimNode> others = scenario.cluster.nodes().stream().filter(node -> node != owner).toList();
    others.forEach(node -> drain(node, true));
    scenario.pass(LONG_ERROR_MS);

    others.forEach(node -> drain(node, false));
    scenario.pass(LONG_ERROR_MS);

    assertThatItIsServedAfterTheError();
    assertThat(scenario.cluster.map().groups().stream().skip(1).map(ClusterMap.Group::target))
        .doesNotHaveDuplicates();
  }

  @Test
  void aMoveThatNoDrainNeedsAnyLongerIsCalledOff() {
    failEveryCopy(3, 1);
    SimNode owner = scenario.ownerOf(0);
    drain(owner, true);
    scenario.awaitThat("the move has begun", () -> holders().size() == 2);

    drain(owner, false);
    scenario.pass(LONG_ERROR_MS);

    assertThat(holders()).containsExactly(owner);
    assertThatItIsServedAfterTheError();
  }

  private void assertThatItSurvivesADrain(int errorMs) {
    failEveryCopy(3, 1);
    SimNode owner = scenario.ownerOf(0);
    drain(owner, true);
    scenario.pass(errorMs);

    repairs.forEach(Runnable::run);

    scenario.awaitThat("it is drained", () -> !holders().contains(owner));
    assertThat(read()).isEqualTo(Answer.OK);
  }

  private void assertThatItIsDrainedOnceMended(SimNode leaver) {
    mend(leaver);

    scenario.awaitThat("it is drained", () -> !holders().contains(leaver));
    assertThat(read()).isEqualTo(Answer.OK);
  }

  private void mend(SimNode node) {
    repairs.get(scenario.cluster.nodes().indexOf(node)).run();
  }

  private void drain(SimNode node, boolean draining) {
    long id = node.report().id();
    scenario.simulation.insist(
        () -> scenario.simulation.operator().admin("drain", admin -> admin.drain(id, draining)));
  }

  private void saveTheValue(int nodes, int replicas) {
    Layout usual = Layout.of(nodes, 1);
    Layout layout =
        new Layout(
            new ClusterMap.Shape(nodes, replicas, 1),
            1,
            SEGMENTS,
            usual.sizes(),
            usual.indexBytes());
    scenario =
        new Scenario(new Simulation(1, layout, null), RunSettings.of(2).withRangeWidth(1 << 16));
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, (byte) 7);
    System.arraycopy(MARK, 0, value, VALUE_BYTES / 2, MARK.length);
    assertThat(scenario.put(0, 0, value)).isEqualTo(Answer.SAVED);
    scenario.pass(10_000);
  }

  private void failReads() {
    scenario.cluster.nodes().forEach(node -> repairs.add(node.disk().failReadsOf(MARK)));
    scenario.cluster.allowTwoHistories();
  }

  private void failEveryCopy(int nodes, int replicas) {
    saveTheValue(nodes, replicas);
    // A checkpoint has it by now, and a restart takes it out of memory.
    scenario.cluster.nodes().forEach(SimNode::kill);
    failReads();
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.awaitThat(
        "every copy has failed",
        () ->
            holders().size() == replicas
                && holders().stream()
                    .allMatch(node -> node.report().counters().damagedFragments() > 0));
    assertThat(read()).isEqualTo(Answer.DAMAGED);
  }

  private void assertThatItIsServedAfterTheError() {
    assertThat(read()).isEqualTo(Answer.DAMAGED);

    repairs.forEach(Runnable::run);

    assertThat(read()).isEqualTo(Answer.OK);
    scenario.simulation.awaitFullCopies();
  }

  /** Puts and deletes twice what a file holds, while event 0 stays half built. */
  private void goRoundTheFile() {
    long events = (long) SEGMENTS * Layout.of(3, 1).sizes().segmentBytes() / VALUE_BYTES;
    for (long end = nextEvent + events; nextEvent < end; nextEvent++) {
      for (int subdetector = 0; subdetector < 2; subdetector++) {
        int own = subdetector;
        scenario.simulation.insist(
            () -> scenario.readout.put(Scenario.key(nextEvent, own), new byte[VALUE_BYTES]));
      }
      for (Claim claim : scenario.claim(Scenario.options(Queue.READY))) {
        scenario.act(claim, Action.Kind.DELETE);
      }
    }
  }

  private Answer read() {
    return scenario.simulation.await(scenario.worker.get(Scenario.key(0, 0))).answer();
  }

  private List<Long> target() {
    return scenario.cluster.map().groups().get(scenario.groupOf(0)).target();
  }

  private Membership members() {
    return scenario.cluster.map().groups().get(scenario.groupOf(0)).members();
  }

  private List<SimNode> holders() {
    return scenario.cluster.holdersOf(scenario.groupOf(0));
  }
}
