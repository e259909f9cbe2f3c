package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evbuf.simulator.SalvageScenarioTest.replicaAt;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.SalvageState;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.SimDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A salvage's heir lacks payloads that another running node holds. */
@Tag("slow")
public class SurvivorsScenarioTest {
  private static final int EVENTS = 40;
  private static final int BYTES = 12_000;
  private static final int UNREADABLE_EVENT = 20;

  private Scenario scenario;
  private int group;
  private SimNode heir;
  private SimNode holder;

  @Test
  void aLearnerWhoseMoveWasCalledOffIsAsked() {
    Runnable rejoin = leaveToALearner(true);
    rejoin.run();
    scenario.pass(5_000);
    assertThat(replicaAt(holder, group)).anyMatch(each -> each.storedBytes() == EVENTS * BYTES);

    assertThat(salvage()).isEqualTo(Answer.OK);

    assertKept(EVENTS);
  }

  @Test
  void aHolderThatIsSlowToAnswerDeniesNothing() {
    Runnable rejoin = leaveToALearner(false);
    Runnable mend = scenario.simulation.network().cutDataLinks((from, to) -> from == holder.host());
    rejoin.run();
    scenario.pass(5_000);
    salvageAndAwaitTheHolder();

    mend.run();
    scenario.pass(10_000);

    assertKept(EVENTS);
  }

  @Test
  public void norDoesOneThatOnlyTheOperatorReaches() {
    Runnable rejoin = leaveToALearner(false);
    Runnable mend = cutHolderFromHeir();
    rejoin.run();
    salvageAndAwaitTheHolder();
    List.of(heir, holder).forEach(SimNode::cutPower);
    List.of(heir, holder).forEach(SimNode::start);
    scenario.pass(20_000);

    mend.run();
    scenario.pass(10_000);

    assertKept(EVENTS);
  }

  @Test
  void aPutThatIsSavedMeanwhileIsOnTwoDisks() {
    Runnable rejoin = leaveToALearner(false);
    cutHolderFromHeir();
    rejoin.run();
    salvageAndAwaitTheHolder();
    salvageTheOtherGroups();
    scenario.cluster.addNodes(2);
    scenario.pass(10_000);

    Answer answer = scenario.put(EVENTS + 1, 0, new byte[8]);

    assertThat(answer).isIn(Answer.SAVED, Answer.NO_MAJORITY, Answer.UNKNOWN);
    if (answer == Answer.SAVED) {
      assertThat(scenario.simulation.majorityRule().holdersOf(Scenario.key(EVENTS + 1, 0)))
          .hasSizeGreaterThan(1);
    }
  }

  @Test
  void theTriggerIsHeldUntilThen() {
    Runnable rejoin = leaveToALearner(false);
    Runnable mend = cutHolderFromHeir();
    rejoin.run();
    salvageAndAwaitTheHolder();
    salvageTheOtherGroups();
    scenario.pass(10_000);
    assertThat(scenario.put(EVENTS + 1, 0, new byte[8])).isEqualTo(Answer.NO_MAJORITY);
    assertThat(scenario.await(scenario.worker.unchecked().busy()).busy()).isTrue();

    mend.run();
    scenario.pass(20_000);

    assertThat(scenario.await(scenario.worker.unchecked().busy()).busy()).isFalse();
    assertThat(scenario.put(EVENTS + 1, 0, new byte[8])).isEqualTo(Answer.SAVED);
    assertThat(scenario.simulation.majorityRule().holdersOf(Scenario.key(EVENTS + 1, 0)))
        .containsExactlyInAnyOrder(heir, holder);
  }

  @Test
  void aHolderIsGivenUpByDeclaringItLost() {
    Runnable rejoin = leaveToALearner(false);
    cutHolderFromHeir();
    rejoin.run();
    salvageAndAwaitTheHolder();
    List<Long> lost = List.of(holder.report().id());
    holder.kill();
    salvageTheOtherGroups();

    scenario.pass(5_000);
    scenario.simulation.insist(
        () -> scenario.simulation.operator().admin("lost", admin -> admin.declareLost(lost)));

    scenario.awaitThat(
        "it lacks nothing",
        () -> replicaAt(heir, group).allMatch(each -> each.lackingBytes() == 0));
    assertThat(
            scenario
                .await(scenario.simulation.operator().unchecked().admin().ledger(RUN))
                .incomplete())
        .isPositive();
  }

  /** It had taken the heir's state, so it is of the heir's generation when it returns. */
  @ParameterizedTest
  @CsvSource({"2, false", "1, false", "1, true"})
  void aHolderThatWasTakenForReplacedSetsItsCopiesAside(int newNodes, boolean mapIsLate) {
    Runnable rejoin = leaveToALearner(false);
    scenario.pass(10_000);
    Runnable mend = scenario.simulation.network().cutDataLinks((from, to) -> from == holder.host());
    rejoin.run();
    scenario.pass(5_000);
    salvageAndAwaitTheHolder();
    assertThat(replicaAt(holder, group)).allMatch(each -> each.members().voters().size() == 1);
    // With these the controller outlasts the holder, which is so not shut out.
    scenario.cluster.addNodes(newNodes);
    scenario.pass(10_000);
    holder.cutPower();
    mend.run();
    salvageTheOtherGroups();
    SimDisk.Backup unmounted = holder.disk().backUp();
    holder.disk().wipe();
    holder.start();
    scenario.passUntil(() -> replicaAt(heir, group).allMatch(each -> each.lackingBytes() == 0));
    scenario.pass(10_000);

    holder.cutPower();
    holder.restore(unmounted);
    // Without the map it never hears that it was dropped, and is offered a state as a member.
    Runnable undo =
        scenario.simulation.network().cutDataLinks((from, to) -> mapIsLate && to == holder.host());
    holder.start();
    scenario.pass(15_000);
    undo.run();
    scenario.pass(70_000);

    assertThat(replicaAt(holder, group))
        .singleElement()
        .satisfies(
            each -> {
              assertThat(each.storedBytes()).isEqualTo(EVENTS * BYTES);
              assertThat(each.salvage().stage()).isEqualTo(SalvageState.Stage.SET_ASIDE);
            });
  }

  private void salvageTheOtherGroups() {
    scenario.pass(5_000);
    for (int other = 1; other < scenario.cluster.map().groups().size(); other++) {
      SalvageScenarioTest.salvage(scenario, other, heir);
    }
  }

  /** Meanwhile no read or claim is told that a payload is missing or damaged. */
  private void salvageAndAwaitTheHolder() {
    assertThat(salvage()).isEqualTo(Answer.OK);
    scenario.pass(70_000);
    assertThat(replicaAt(heir, group))
        .flatMap(each -> each.salvage().silent())
        .containsExactly(holder.report().id());
    assertThatThrownBy(() -> assertKept(EVENTS)).hasMessageContaining("NO_MAJORITY");
  }

  private Runnable cutHolderFromHeir() {
    return scenario
        .simulation
        .network()
        .cut((from, to) -> from == holder.host() && to == heir.host());
  }

  @Test
  void aCopyThatItsHolderCannotReadJustNowIsKept() {
    Runnable mend = failAReadOfTheHolder();

    assertThat(salvage()).isEqualTo(Answer.OK);
    scenario.pass(10_000);
    mend.run();
    scenario.pass(10_000);

    assertKept(EVENTS);
  }

  @Test
  void aDiskThatNeverReadsAgainCostsOnlyWhatItCannotRead() {
    failAReadOfTheHolder();

    assertThat(salvage()).isEqualTo(Answer.OK);
    scenario.pass(10_000);

    assertThatThrownBy(() -> assertKept(IntStream.of(UNREADABLE_EVENT)))
        .hasMessageContaining("DAMAGED");

    assertKept(IntStream.range(0, EVENTS).filter(event -> Math.abs(event - UNREADABLE_EVENT) > 1));
  }

  /** The blocks of one payload fail. They also hold the ends of its two neighbours. */
  private Runnable failAReadOfTheHolder() {
    Runnable rejoin = leaveToALearner(false);
    scenario.pass(10_000);
    holder.kill();
    Runnable mend = holder.disk().failReadsOf(Arrays.copyOf(valueOf(UNREADABLE_EVENT), 64));
    holder.start();
    rejoin.run();
    scenario.pass(10_000);
    return mend;
  }

  @Test
  void aPayloadInAHoldersUnappliedEntryIsKept() {
    leaveToAnUnappliedEntry();

    assertThat(salvage()).isEqualTo(Answer.OK);

    assertKept(1);
  }

  @Test
  void anUnappliedEntryThatCannotBeReadJustNowIsKept() {
    leaveToAnUnappliedEntry();
    Runnable mend = holder.disk().failReadsOf(Arrays.copyOf(valueOf(0), 64));

    assertThat(salvage()).isEqualTo(Answer.OK);
    scenario.pass(10_000);
    mend.run();
    scenario.pass(10_000);

    assertKept(1);
  }

  @Test
  void aCopyThatRottedAtTheOtherSurvivorCostsNothing() {
    salvageAfterRotAt(() -> holder);
  }

  @Test
  public void norDoesOneThatRottedUnnoticedAtTheHeir() {
    salvageAfterRotAt(() -> heir);
  }

  /** The controller has no place for the holder, and the heir doesn't know of its rot. */
  @Test
  public void aSurvivorStaysUntilTheGroupHasAllItsVoters() {
    saveOnFive();
    scenario.cluster.addNodes(1);
    SimNode newcomer = scenario.cluster.nodes().get(5);
    scenario.passUntil(() -> scenario.cluster.map().nodes().size() == 6);
    scenario.simulation.network().cutDataLinks((from, to) -> to == newcomer.host());
    drain(holder.report().id(), true);
    scenario.pass(3_000);
    assertThat(heir.map().groups().get(group).target()).doesNotContain(holder.report().id());
    killTheOthers();
    scenario.pass(3_000);
    assertThat(salvage()).isEqualTo(Answer.OK);
    scenario.pass(30_000);

    heir.kill();
    assertThat(heir.disk().rot(Arrays.copyOf(valueOf(UNREADABLE_EVENT), 64))).isPositive();
    heir.start();
    scenario.pass(10_000);

    assertKept(EVENTS);
  }

  private void saveOnFive() {
    formFive();
    heir = scenario.followersOf(0).get(0);
    holder = scenario.followersOf(0).get(1);
    for (int event = 0; event < EVENTS; event++) {
      assertThat(scenario.put(event, 0, valueOf(event))).isEqualTo(Answer.SAVED);
    }
    scenario.pass(10_000);
  }

  /** Of five, two survive with all their copies. */
  private void salvageAfterRotAt(Supplier<SimNode> survivor) {
    saveOnFive();
    killTheOthers();
    scenario.pass(3_000);
    SimNode rotten = survivor.get();
    assertThat(rotten.disk().rot(Arrays.copyOf(valueOf(UNREADABLE_EVENT), 64))).isPositive();

    assertThat(salvage()).isEqualTo(Answer.OK);

    rotten.kill(); // Its memory has a good copy.
    rotten.start();
    scenario.pass(10_000);
    assertKept(EVENTS);
  }

  /** Of five, a spare survives, and a holder that never heard that the put was committed. */
  private void leaveToAnUnappliedEntry() {
    formFive();
    List<SimNode> followers = scenario.followersOf(0);
    assertThat(scenario.put(0, 0, valueOf(0))).isEqualTo(Answer.SAVED);
    List<SimNode> holders = scenario.simulation.majorityRule().holdersOf(Scenario.key(0, 0));
    holder = followers.stream().filter(holders::contains).findAny().orElseThrow();
    heir = followers.stream().filter(node -> !holders.contains(node)).findAny().orElseThrow();
    Runnable rejoin = isolate(holder);
    scenario.passUntil(() -> replicaAt(heir, group).anyMatch(each -> each.lackingBytes() > 0));
    killTheOthers();
    holder.kill();
    rejoin.run();
    holder.start();
    scenario.pass(3_000);
    assertThat(hasUnapplied(holder)).isTrue();
  }

  private void killTheOthers() {
    scenario.cluster.nodes().stream()
        .filter(node -> node != heir && node != holder)
        .forEach(SimNode::kill);
  }

  private boolean hasUnapplied(SimNode node) {
    return node.replicas().stream()
        .anyMatch(each -> each.group == group && !each.unapplied().isEmpty());
  }

  private void formFive() {
    Layout usual = Layout.of(5, 1);
    form(new Layout(new ClusterMap.Shape(5, 5, 1), 1, 40, usual.sizes(), usual.indexBytes()));
  }

  private void form(Layout layout) {
    scenario =
        new Scenario(new Simulation(1, layout, null), RunSettings.of(1).withRangeWidth(4096));
    scenario.pass(3_000);
    group = scenario.groupOf(0);
  }

  /**
   * The last voter has the log, and only a learner the payloads. That is cut off until the result
   * is run.
   */
  private Runnable leaveToALearner(boolean callOff) {
    form(Layout.of(4, 1));
    List<SimNode> voters = scenario.cluster.holdersOf(group);
    heir = scenario.followersOf(0).get(0);
    holder =
        scenario.cluster.nodes().stream()
            .filter(node -> !voters.contains(node))
            .findAny()
            .orElseThrow();
    long learner = holder.report().id();
    long leaver = scenario.followersOf(0).get(1).report().id();
    Runnable rejoin = isolate(heir);
    for (int event = 0; event < EVENTS; event++) {
      assertThat(scenario.put(event, 0, valueOf(event))).isEqualTo(Answer.SAVED);
    }
    heir.kill();
    rejoin.run();
    drain(leaver, true);
    scenario.passUntil(
        () -> replicaAt(holder, group).anyMatch(each -> each.storedBytes() == EVENTS * BYTES));
    rejoin = isolate(holder);
    assertThat(scenario.put(EVENTS, 0, new byte[0])).isEqualTo(Answer.SAVED);
    List<SimNode> doomed = voters.stream().filter(node -> node != heir).toList();
    heir.start();
    scenario.passUntil(() -> replicaAt(heir, group).anyMatch(each -> each.heldEvents() > EVENTS));
    if (callOff) {
      doomed.forEach(node -> node.disk().stallReads());
      drain(leaver, false);
      drain(learner, true);
      scenario.passUntil(
          () -> replicaAt(heir, group).noneMatch(each -> each.members().includes(learner)));
    }
    doomed.forEach(SimNode::kill);
    scenario.pass(3_000);
    assertThat(replicaAt(heir, group))
        .anyMatch(each -> each.lackingBytes() > 0 && each.members().includes(learner) != callOff);
    List<Host> pair = List.of(heir.host(), holder.host());
    Runnable mend =
        scenario.simulation.network().cut((from, to) -> pair.containsAll(List.of(from, to)));
    rejoin.run();
    SalvageScenarioTest.salvageControllerWith(scenario, heir, List.of());
    return mend;
  }

  private Runnable isolate(SimNode node) {
    return scenario.simulation.network().isolate(List.of(node.host()));
  }

  private void drain(long node, boolean draining) {
    scenario.simulation.insist(
        () -> scenario.simulation.operator().admin("drain", admin -> admin.drain(node, draining)));
  }

  private Answer salvage() {
    return SalvageScenarioTest.salvage(scenario, group, heir);
  }

  private void assertKept(int events) {
    assertKept(IntStream.range(0, events));
  }

  private void assertKept(IntStream events) {
    events.forEach(
        event ->
            assertThat(scenario.await(scenario.worker.unchecked().get(RUN, event, 0)))
                .hasValueSatisfying(value -> assertThat(value).isEqualTo(valueOf(event))));
  }

  private static byte[] valueOf(int event) {
    byte[] value = new byte[BYTES];
    Arrays.fill(value, (byte) (event + 1));
    return value;
  }
}
