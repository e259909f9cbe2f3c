package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.SalvageScenarioTest.replicaAt;
import static org.evbuf.simulator.SalvageScenarioTest.salvage;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.SalvageState;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What clients get from the only survivor of three nodes. */
@Tag("slow")
class AfterSalvageScenarioTest {
  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(4096));

  @Test
  void itGivesTheBusySignalBesideANewNode() {
    scenario.pass(3_000);
    salvageAllAt(scenario.ownerOf(0));
    scenario.cluster.addNodes(1);

    assertIsNotBusy();
  }

  @Test
  void alsoAlone() {
    scenario.pass(3_000);
    salvageAllAt(scenario.ownerOf(0));

    assertIsNotBusy();
  }

  @Test
  void besideADeadMemberItSaysWhyItRefusesPutsUntilThatIsDeclaredLost() {
    scenario.pass(10_000);
    SimNode heir = scenario.ownerOf(0);
    NodeReport dead = scenario.followersOf(0).get(0).report();
    scenario.followersOf(0).forEach(SimNode::kill);
    scenario.pass(3_000);
    SalvageScenarioTest.salvageControllerWith(scenario, heir, List.of(dead));
    SalvageScenarioTest.salvageAllStopped(scenario, List.of(heir));

    var refusal = scenario.await(scenario.readout.unchecked().put(Scenario.RUN, 0, 0, new byte[1]));

    assertThat(refusal.answer()).isEqualTo(Answer.NO_MAJORITY);
    assertThat(refusal.message()).contains("too few copies");
    assertThat(replicaAt(heir, scenario.groupOf(0)))
        .allMatch(replica -> replica.salvage().stage() == SalvageState.Stage.UNCOPIED);
    scenario.await(
        scenario.simulation.operator().unchecked().admin().declareLost(List.of(dead.id())));
    assertIsNotBusy();
  }

  @Test
  void itGetsNewCopiesOnceAClaimOnALostPayloadHasEnded() {
    assertThat(votersAfterRenewingFor(0)).isEqualTo(3);
  }

  @Test
  void alsoWhileItLasts() {
    assertThat(votersAfterRenewingFor(60)).isEqualTo(3);
  }

  private int votersAfterRenewingFor(int seconds) {
    scenario.pass(3_000);
    scenario.save(0);
    Claim claim = scenario.claimOne();
    scenario.pass(450);
    int group = scenario.groupOf(0);
    SimNode spare =
        scenario.followersOf(0).stream()
            .filter(node -> replicaAt(node, group).allMatch(each -> each.storedBytes() == 0))
            .findAny()
            .orElseThrow();
    salvageAllAt(spare);
    scenario.cluster.addNodes(2);
    for (int second = 0; second < 60; second++) {
      if (second < seconds) {
        scenario.act(claim, Action.Kind.RENEW);
      }
      scenario.pass(1_000);
    }
    return replicaAt(spare, group).findAny().orElseThrow().members().voters().size();
  }

  private void salvageAllAt(SimNode heir) {
    scenario.cluster.nodes().stream().filter(node -> node != heir).forEach(SimNode::kill);
    scenario.pass(3_000);
    for (ClusterMap.Group group : heir.map().groups()) {
      assertThat(salvage(scenario, group.id(), heir)).isEqualTo(Answer.OK);
    }
  }

  private void assertIsNotBusy() {
    scenario.pass(20_000);
    scenario.save(0);
    CompletableFuture<BusySignal> signal = scenario.worker.unchecked().busy();
    scenario.awaitThat("the call ends", signal::isDone);
    assertThat(signal).isCompletedWithValueMatching(given -> !given.busy());
  }
}
