package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.List;
import org.evbuf.client.Admin;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A salvaged group has a half-built event, and refuses its rest for lack of copies. */
@Tag("slow")
class UncopiedHeirScenarioTest {
  private static final int TIMEOUT_MS = 5_000;

  private final Scenario scenario =
      new Scenario(3, RunSettings.of(2).withRangeWidth(4096).withIncompleteAfterMs(TIMEOUT_MS));
  private final Admin admin = scenario.simulation.operator().unchecked().admin();

  @Test
  void theEventWaitsUntilPutsGetIn() {
    refuseForLong();

    assertThat(putTheRest()).isEqualTo(Answer.SAVED);
    assertThat(scenario.await(admin.ledger(RUN)).incomplete()).isZero();
  }

  @Test
  void alsoIfTheOwnerChangesJustThen() {
    refuseForLong();
    SimNode heir = scenario.ownerOf(0);
    heir.kill();
    heir.start();
    scenario.passUntil(() -> scenario.cluster.ownerOf(scenario.groupOf(0)).isPresent());
    scenario.pass(TIMEOUT_MS - 1_000);

    assertThat(putTheRest()).isEqualTo(Answer.SAVED);
  }

  @Test
  void thenItTimesOut() {
    refuseForLong();
    assertThat(scenario.await(admin.ledger(RUN)).filling()).isEqualTo(1);

    scenario.pass(TIMEOUT_MS + 1_000);

    assertThat(scenario.claimOne().grant().incomplete()).isEqualTo(Incomplete.TIMED_OUT);
  }

  private void refuseForLong() {
    scenario.pass(10_000);
    scenario.save(0);
    SimNode heir = scenario.ownerOf(0);
    NodeReport dead = scenario.followersOf(0).get(0).report();
    scenario.followersOf(0).forEach(SimNode::kill);
    scenario.pass(3_000);
    SalvageScenarioTest.salvageControllerWith(scenario, heir, List.of(dead));
    SalvageScenarioTest.salvageAllStopped(scenario, List.of(heir));
    assertThat(putTheRest()).isEqualTo(Answer.NO_MAJORITY);
    scenario.pass(60_000);
    scenario.await(admin.declareLost(List.of(dead.id())));
  }

  private Answer putTheRest() {
    return scenario.await(scenario.readout.unchecked().put(RUN, 0, 1, new byte[8])).answer();
  }
}
