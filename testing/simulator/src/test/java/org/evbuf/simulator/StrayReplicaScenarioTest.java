package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;

/**
 * An owner logs a change of members that never commits, further on in its log than all the changes
 * by which its successor then removes it. So no map is ever newer than its own members.
 */
class StrayReplicaScenarioTest {
  private final Scenario scenario =
      new Scenario(new Simulation(1, Layout.of(5, 1), null), RunSettings.of(50).withRangeWidth(1));

  /** After a reboot it takes the new owner's term from its witnesses. */
  @Test
  void aRemovedOwnerThatRebootsFreesItsCopy() {
    scenario.pass(5_000);
    SimNode controller = scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    long event = scenario.eventHeldAwayFrom(List.of(controller));
    int group = scenario.groupOf(event);
    scenario.save(event);
    SimNode stray = scenario.ownerOf(event);
    long id = stray.report().id();

    Runnable mend = Sickness.DATA_LINKS_FROM.afflict(stray, scenario.simulation.network());
    for (int subdetector = 1; subdetector < 50; subdetector++) {
      scenario.readout.put(Scenario.key(event, subdetector), new byte[1]);
      scenario.pass(20);
    }
    scenario.readout.host().kill();
    scenario.simulation.operator().admin("drain", admin -> admin.drain(id, true));
    scenario.awaitThat("it logs a learner", () -> !membersAt(stray, group).learners().isEmpty());
    scenario.pass(100);
    long strayIndex = membersAt(stray, group).index();
    stray.cutPower();
    mend.run();
    scenario.awaitThat("it is removed", () -> !membersInMap(group).includes(id));
    assertThat(membersInMap(group).index()).isLessThan(strayIndex);

    stray.start();
    assertThat(membersAt(stray, group).index()).isEqualTo(strayIndex);
    scenario.awaitThat("it holds nothing", () -> stray.replicas().isEmpty());
  }

  private Membership membersInMap(int group) {
    return scenario.cluster.map().groups().get(group).members();
  }

  private static Membership membersAt(SimNode node, int group) {
    return node.replicas().stream()
        .filter(replica -> replica.group == group)
        .findAny()
        .orElseThrow()
        .members();
  }
}
