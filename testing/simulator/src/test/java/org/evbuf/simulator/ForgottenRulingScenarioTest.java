package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Role;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.SimDisk;
import org.evbuf.simulator.world.Violation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Of the two disks that have a referee's ruling, one is rolled back and one is declared lost. */
class ForgottenRulingScenarioTest {
  private final JudgedSlot slot = new JudgedSlot();
  private final Scenario scenario = slot.scenario;
  private final Simulation simulation = scenario.simulation;

  @Test
  @ExpectedToFail(
      value = "journal/bugs/one-range-has-two-holders.md",
      withExceptions = {AssertionError.class, Violation.class})
  void aSavedFragmentStillTakesNoSecondValue() {
    // The checks would stop at the lost entries, before any client is harmed.
    scenario.cluster.allowTwoHistories();
    simulation.checker().onSalvage();
    long event = slot.event(1_000);
    SimNode owner = slot.ownerOf(slot.referee);
    SimNode restored = slot.followersOf(slot.referee).get(0);
    SimNode behind = slot.followersOf(slot.referee).get(1);
    Runnable mendHome = separate(scenario.cluster.holdersOf(slot.home));
    Runnable mendBehind = separate(List.of(owner, behind));
    List<Runnable> mendRestored =
        scenario.cluster.nodes().stream()
            .filter(node -> node != owner && node != restored)
            .map(node -> separate(List.of(node, restored)))
            .toList();
    scenario.pass(3_000);
    SimDisk.Backup backup = restored.disk().backUp();
    assertThat(put(event, "first")).isEqualTo(Answer.SAVED);

    List<Long> lost = List.of(owner.report().id());
    List.of(owner, restored).forEach(SimNode::cutPower);
    simulation.rollBack(restored, backup);
    mendBehind.run();
    mendRestored.forEach(Runnable::run);
    mendHome.run();
    restored.start();
    scenario.pass(5_000);
    simulation.insist(() -> simulation.operator().admin("lost", admin -> admin.declareLost(lost)));
    scenario.pass(10_000);
    separate(scenario.cluster.holdersOf(slot.standIn));
    scenario.pass(2_000);

    assertThat(put(event, "second")).isNotEqualTo(Answer.SAVED);
  }

  private Answer put(long event, String value) {
    var readout = simulation.newClient(Role.READOUT).unchecked();
    return scenario.await(readout.put(Scenario.RUN, event, 0, Scenario.bytes(value))).answer();
  }

  private Runnable separate(List<SimNode> nodes) {
    List<Host> hosts = nodes.stream().map(SimNode::host).toList();
    return simulation.network().cut((from, to) -> hosts.contains(from) && hosts.contains(to));
  }
}
