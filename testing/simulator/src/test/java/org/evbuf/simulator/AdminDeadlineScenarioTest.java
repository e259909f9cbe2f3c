package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.evbuf.client.Admin;
import org.evbuf.client.NodeSurvey;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;

/** A call gets its first map just before its deadline, and then finds no majority. */
class AdminDeadlineScenarioTest {
  private static final int DEADLINE_MS = 5_000;

  private final Scenario scenario = new Scenario(3, RunSettings.of(1));

  @Test
  void aDiscardEndsAtItsDeadline() {
    assertEndsAtDeadline(admin -> admin.discardRun(Scenario.RUN));
  }

  @Test
  void aCallForTheMapEndsAtItsDeadline() {
    assertEndsAtDeadline(Admin::map);
  }

  @Test
  void aCallForTheGroupsThatNeedAZoneEndsAtItsDeadline() {
    assertEndsAtDeadline(admin -> admin.groupsNeeding("zone0"));
  }

  @Test
  void aStatusEndsAtItsDeadline() {
    assertEndsAtDeadline(Admin::status);
  }

  @Test
  void aSurveyWaitsForSilentNodesOnlyUntilItsDeadline() {
    scenario.pass(2_000);
    scenario.cluster.nodes().subList(1, 3).forEach(SimNode::cutPower);
    scenario.pass(3_000);

    CompletableFuture<NodeSurvey> survey = newAdmin().survey();
    scenario.pass(DEADLINE_MS + 200);

    assertThat(survey).isCompletedWithValueMatching(found -> found.reports().size() == 1);
  }

  private Admin newAdmin() {
    return scenario.simulation.newClient(Role.OPERATOR, DEADLINE_MS).unchecked().admin();
  }

  private void assertEndsAtDeadline(Function<Admin, CompletableFuture<?>> call) {
    List<SimNode> nodes = scenario.cluster.nodes();
    scenario.pass(2_000);
    nodes.forEach(SimNode::kill);
    scenario.simulation.timeline().afterMs(DEADLINE_MS - 700, nodes.get(0)::start);

    CompletableFuture<?> result = call.apply(newAdmin());
    scenario.pass(DEADLINE_MS + 200);

    assertThat(result).isDone();
  }
}
