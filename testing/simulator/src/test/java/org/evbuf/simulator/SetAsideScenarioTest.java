package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.SalvageScenarioTest.gapsOf;
import static org.evbuf.simulator.SalvageScenarioTest.replicaAt;
import static org.evbuf.simulator.SalvageScenarioTest.salvage;

import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.client.Admin;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.SalvageState;
import org.evbuf.protocol.SalvageState.Stage;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.SimDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that was away at a salvage returns with its disk. */
@Tag("slow")
public class SetAsideScenarioTest {
  private static final int KNOWN = 5;
  private static final int SAVED = 9;

  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(4096));
  private final int group;
  private final SimNode heir;
  private final SimNode late;
  private final SimNode lost;
  private final NodeReport heirBefore;
  private final NodeReport lateBefore;

  public SetAsideScenarioTest() {
    scenario.pass(3_000);
    group = scenario.groupOf(0);
    heir = scenario.followersOf(0).get(0);
    late = scenario.followersOf(0).get(1);
    lost = scenario.ownerOf(0);
    LongStream.range(0, KNOWN).forEach(scenario::save);
    scenario.pass(10_000);
    heirBefore = heir.report();
    lateBefore = late.report();
  }

  @Test
  void theGroupAccountsForTheEventsThatItsHeirNeverHeardOf() {
    salvageAtAnOlderLog();
    restart(heir);

    assertThat(gapsOf(scenario, 0, 4095))
        .flatMap(gap -> gap.ranges(0, 4095, 9))
        .containsExactly(new Gap.Range(KNOWN, 4095));
    assertThat(gapsOf(scenario, 0, KNOWN - 1)).isEmpty();
  }

  @Test
  void alsoForOneBelowItsHighestThatBeginsAnew() {
    scenario.save(SAVED);
    scenario.pass(10_000);
    salvageAtAnOlderLog();
    replaceTheLostDisk();

    scenario.save(KNOWN);

    assertThat(gapsOf(scenario, KNOWN, KNOWN)).hasSize(1);
  }

  /** It has yet to hear that its last put was committed. */
  @Test
  public void itKeepsWhatTheGroupLacksUntilItIsDumped() {
    salvageAtAnOlderLog();
    lost.disk().wipe();
    List.of(late, lost).forEach(SimNode::start);
    scenario.pass(70_000);
    restart(late);

    assertIsSetAside(late, SAVED);
    assertThat(scenario.simulation.majorityRule().holdersOf(Scenario.key(SAVED - 1, 0)))
        .containsExactly(late);
    assertThat(replicaOf(heir).members().voters()).doesNotContain(late.report().id());

    late.kill();
    late.releaseByDump();
    late.start();
    scenario.simulation.awaitFullCopies();
    assertThat(replicaOf(late).heldEvents()).isEqualTo(KNOWN);
  }

  @Test
  void aNodeThatIsNoMemberKeepsItsEventsThroughOtherGroupsTraffic() {
    salvageAtAnOlderLog();
    scenario.cluster.addNodes(2);
    scenario.simulation.awaitFullCopies();
    late.start();
    scenario.pass(40_000);

    for (long event = SAVED; event < 3_000; event++) {
      assertThat(scenario.put(event * 64, 0, new byte[8_000])).isEqualTo(Answer.SAVED);
      scenario.act(scenario.claimOne(), Action.Kind.DELETE);
    }

    assertIsSetAside(late, SAVED);
    assertThat(late.report().counters().writtenBytes()).isGreaterThan(late.disk().sizeBytes());
    assertThat(scenario.simulation.majorityRule().holdersOf(Scenario.key(KNOWN, 0))).contains(late);
  }

  @Test
  void anOlderDumpFreesNothing() {
    late.kill();
    late.releaseByDump();
    late.start();
    scenario.pass(3_000);
    salvageAtAnOlderLog();

    restart(late);

    assertIsSetAside(late, SAVED);
  }

  /** The dump has just what the replica holds, but nobody knew then that it would matter. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneFromBeforeItWasSetAside(boolean ranSince) {
    heir.kill();
    LongStream.range(KNOWN, SAVED).forEach(scenario::save);
    late.kill();
    late.releaseByDump();
    if (ranSince) {
      restart(late);
    }
    List.of(late, lost).forEach(SimNode::kill);
    restart(heir);
    salvageAllAt(heir);

    restart(late);

    assertIsSetAside(late, SAVED);
  }

  @Test
  void itCanBeReleasedAsSoonAsItIsReported() {
    salvageAtAnOlderLog();
    replaceTheLostDisk();
    late.start();
    scenario.passUntil(() -> replicaOf(late).salvage().stage() == Stage.SET_ASIDE);

    late.cutPower();
    late.releaseByDump();
    late.start();

    scenario.simulation.awaitFullCopies();
    assertThat(replicaOf(late).heldEvents()).isEqualTo(KNOWN);
  }

  @Test
  void theStatusNamesItThoughItWasDeclaredLost() {
    long id = late.report().id();
    salvageAtAnOlderLog();
    replaceTheLostDisk();
    scenario.await(scenario.simulation.operator().unchecked().admin().declareLost(List.of(id)));

    restart(late);

    assertIsNamedAsKept(late);
  }

  private void assertIsNamedAsKept(SimNode node) {
    assertThat(
            scenario.await(scenario.simulation.operator().unchecked().admin().status()).unheard())
        .filteredOn(unheard -> unheard.address().equals(node.host().address()))
        .anyMatch(unheard -> unheard.reason().contains(SalvageState.DISK_KEPT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedDiskIsNotEmptied(boolean setAsideBefore) {
    salvageAtAnOlderLog();
    replaceTheLostDisk();
    if (setAsideBefore) {
      restart(late);
      late.kill();
    }
    long id = late.report().id();

    Runnable mend = startOnAnUnreadableMap(late);

    assertThat(late.report().id()).as("its identity").isEqualTo(id);
    assertIsNamedAsKept(late);
    mend.run();
    restart(late);
    assertIsSetAside(late, SAVED);
  }

  @Test
  public void norIsOneThatWaitsWhileItsGroupIsSalvaged() {
    leaveAnOlderLog();
    long id = late.report().id();
    Runnable mend = startOnAnUnreadableMap(late);

    salvageAllAt(heir);
    scenario.pass(20_000);

    assertThat(late.report().id()).as("its identity").isEqualTo(id);
    mend.run();
    restart(late);
    assertIsSetAside(late, SAVED);
  }

  @Test
  void aRestoredDiskIsNotEmptiedEvenOnceItIsDumped() {
    salvageAtAnOlderLog();
    replaceTheLostDisk();
    long id = late.report().id();
    SimDisk.Backup backup = late.disk().backUp();
    restart(late);
    late.kill();
    late.restore(backup);

    restart(late);
    scenario.pass(20_000);

    assertThat(late.report().id()).as("its identity").isEqualTo(id);
    late.kill();
    late.releaseByDump();
    restart(late);
    scenario.pass(20_000);
    assertThat(late.report().id()).as("its identity").isEqualTo(id);
    assertIsNamedAsKept(late);
  }

  @Test
  void aDiskThatIsDamagedOnceTheSalvageIsOverRejoinsUnaided() {
    salvageAtAnOlderLog();
    replaceTheLostDisk();
    restart(late);
    late.kill();
    late.releaseByDump();
    late.start();
    scenario.simulation.awaitFullCopies();
    late.kill();
    long id = late.report().id();

    late.disk().rot(Scenario.bytes(heir.host().address()));
    late.start();

    scenario.passUntil(() -> late.report().id() != id);
  }

  private void replaceTheLostDisk() {
    lost.disk().wipe();
    restart(lost);
  }

  private Runnable startOnAnUnreadableMap(SimNode node) {
    Runnable mend = node.disk().failReadsOf(Scenario.bytes(heir.host().address()));
    node.start();
    assertThat(node.report().replicas()).as("it distrusts its disk").isEmpty();
    scenario.pass(20_000);
    return mend;
  }

  @Test
  void itCanCarryTheGroupOnIfTheHeirIsLostToo() {
    salvageAtAnOlderLog();
    restart(late);
    heir.kill();
    scenario.pass(3_000);

    salvageAllAt(late);

    assertThat(scenario.scanAll().value()).hasSize(SAVED);
  }

  /** The first heir obeyed, and stopped before anyone heard of it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSalvageThatIsRepeatedElsewhereOutranksTheFirst(boolean swapped) {
    SimNode first = swapped ? heir : late;
    SimNode second = swapped ? late : heir;
    lost.kill();
    Runnable mend =
        scenario
            .simulation
            .network()
            .cut((from, to) -> List.of(first.host(), second.host()).containsAll(List.of(from, to)));
    scenario.pass(5_000);
    SalvageScenarioTest.salvageControllerWith(scenario, first, List.of());
    assertThat(salvage(scenario, group, first)).isEqualTo(Answer.OK);
    first.kill();
    mend.run();

    salvageAllAt(second);
    scenario.cluster.addNodes(1);
    scenario.pass(10_000);
    scenario.save(KNOWN);
    List.of(first, lost).forEach(SimNode::start);
    ShutOutNodes.dumpAndEmpty(scenario, List.of(first, lost));

    scenario.simulation.awaitFullCopies();
    assertThat(scenario.scanAll().value()).map(Fragment::event).contains(0L, (long) KNOWN);
  }

  /** Neither ran at the other's salvage. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofTwoHeirsTheEarlierIsShutOut(boolean swapped) {
    List<SimNode> heirs = swapped ? List.of(heir, late) : List.of(late, heir);
    List.of(heir, late, lost).forEach(SimNode::kill);
    for (SimNode each : heirs) {
      restart(each);
      // A node's clock dates from its start, and may be far out.
      each.host().program().shiftClock(each == heirs.get(0) ? 86_400_000 : 0);
      scenario.pass(5_000);
      assertThat(each.map().groups())
          .map(group -> salvage(scenario, group.id(), each))
          .containsOnly(Answer.OK);
      scenario.save(KNOWN + heirs.indexOf(each));
      assertThat(scenario.await(scenario.readout.unchecked().admin().map()).lineage())
          .as("though the other heir's map may have a higher version")
          .isEqualTo(each.map().lineage());
      each.kill();
    }

    heirs.forEach(this::restart);
    scenario.pass(40_000);

    assertThat(replicaOf(heirs.get(1)).salvage().stage()).isEqualTo(Stage.NONE);
    assertThat(replicaOf(heirs.get(1)).heldEvents()).isEqualTo(KNOWN + 1);
    assertThat(ShutOutNodes.dumpAndEmpty(scenario, heirs.subList(0, 1)))
        .hasSize(KNOWN + 1)
        .containsKey(Scenario.key(KNOWN, 0));
  }

  @Test
  void aRunThatIsDiscardedAndRetiredFreesNothing() {
    salvageAtAnOlderLog();
    replaceTheLostDisk();
    restart(late);

    Admin admin = scenario.simulation.operator().unchecked().admin();
    scenario.await(admin.closeRun(Scenario.RUN));
    LongStream.range(0, KNOWN)
        .forEach(event -> scenario.simulation.majorityRule().onDeleted(Scenario.key(event, 0)));
    scenario.await(admin.discardRun(Scenario.RUN));
    scenario.pass(300_000);
    restart(late);

    assertThat(replicaOf(heir).heldEvents()).isZero();
    assertIsSetAside(late, SAVED);
  }

  private void salvageAtAnOlderLog() {
    leaveAnOlderLog();
    salvageAllAt(heir);
  }

  private void leaveAnOlderLog() {
    heir.kill();
    LongStream.range(KNOWN, SAVED).forEach(scenario::save);
    List.of(late, lost).forEach(SimNode::kill);
    restart(heir);
  }

  /** The other of the two still counts as a survivor of the controller, so it is not shut out. */
  private void salvageAllAt(SimNode node) {
    SalvageScenarioTest.salvageControllerWith(
        scenario, node, List.of(node == heir ? lateBefore : heirBefore));
    for (int each = 1; each < scenario.cluster.map().groups().size(); each++) {
      assertThat(salvage(scenario, each, node)).isEqualTo(Answer.OK);
    }
    scenario.pass(3_000);
  }

  private void restart(SimNode node) {
    node.cutPower();
    node.start();
    scenario.pass(10_000);
  }

  private void assertIsSetAside(SimNode node, int events) {
    assertThat(replicaOf(node).salvage().stage()).isEqualTo(Stage.SET_ASIDE);
    assertThat(replicaOf(node).heldEvents()).isEqualTo(events);
  }

  private NodeReport.Replica replicaOf(SimNode node) {
    return replicaAt(node, group).findAny().orElseThrow();
  }
}
