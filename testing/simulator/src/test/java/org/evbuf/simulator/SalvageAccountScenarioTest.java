package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.client.Admin;
import org.evbuf.client.NodeSurvey;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a salvage says that it has cost. */
class SalvageAccountScenarioTest {
  private static final int BLOCK = 4;

  private final Scenario scenario =
      new Scenario(3, RunSettings.of(1).withRangeWidth(4096).withBlockSize(BLOCK));
  private final Admin admin = scenario.simulation.newClient(Role.OPERATOR).unchecked().admin();
  private final SimNode heir = scenario.cluster.nodes().get(2);

  @Test
  void itListsTheGapsOfEveryRun() {
    List<Long> runs = LongStream.range(RUN, RUN + 25).boxed().toList();
    runs.stream().skip(1).forEach(run -> scenario.await(admin.openRun(run, RunSettings.of(1))));
    stopTheHeir();

    assertThat(salvage()).map(gap -> gap.placement().run()).containsAll(runs);
  }

  @Test
  void ofManyClosedRunsItListsTheHighestAndEachLedgerHasItsOwn() {
    stopTheHeir();
    long last = RUN + Gap.LISTED_CLOSED_RUNS + 3;
    for (long run = RUN + 1; run <= last; run++) {
      scenario.await(admin.openRun(run, RunSettings.of(1)));
      scenario.await(admin.closeRun(run));
    }
    scenario.pass(10_000);
    cutOffTheHeirAndLoseOne();

    assertThat(salvageAtTheHeir().stream().map(gap -> gap.placement().run()).distinct())
        .hasSize(1 + Gap.LISTED_CLOSED_RUNS)
        .contains(RUN, last);
    assertThat(scenario.await(admin.gaps(RUN + 1, 0, -1))).isNotEmpty();
  }

  @Test
  void andOfOneThatTheHeirHasYetToHearOf() {
    stopTheHeir();
    scenario.await(admin.openRun(RUN + 1, RunSettings.of(1)));

    scenario.pass(3_000);
    cutOffTheHeirAndLoseOne();

    assertThat(salvageAtTheHeir()).map(gap -> gap.placement().run()).contains(RUN + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockThatHasLostOnlyVerdictsSaysSo(boolean closed) {
    LongStream.range(0, BLOCK).forEach(scenario::save);
    if (closed) {
      scenario.await(admin.closeRun(RUN));
    }
    stopTheHeir();
    scenario.drain();
    assertThat(scenario.await(admin.blockLedger(RUN, 0)).salvaged()).isFalse();

    assertThat(salvage().isEmpty()).as("no event may be gone").isEqualTo(closed);
    heir.cutPower();
    heir.start();
    scenario.pass(10_000);

    assertThat(scenario.await(admin.blockLedger(RUN, 0))).matches(BlockLedger::salvaged);
  }

  private void cutOffTheHeirAndLoseOne() {
    scenario
        .simulation
        .network()
        .cut(
            (from, to) -> isNode(from) && isNode(to) && (from == heir.host() || to == heir.host()));
    scenario.cluster.nodes().get(0).kill();
  }

  private void stopTheHeir() {
    scenario.pass(10_000);
    heir.kill();
    scenario.pass(3_000);
  }

  private List<Gap> salvage() {
    scenario.cluster.upNodes().forEach(SimNode::kill);
    return salvageAtTheHeir();
  }

  private boolean isNode(Host host) {
    return !scenario.simulation.clientHosts().contains(host);
  }

  private List<Gap> salvageAtTheHeir() {
    heir.start();
    scenario.pass(5_000);
    scenario.simulation.checker().onSalvage();
    NodeSurvey survey = scenario.await(admin.survey());
    List<Gap> gaps = new ArrayList<>();
    assertThat(SalvageScenarioTest.salvage(scenario, ClusterMap.CONTROLLER, heir))
        .isIn(Answer.OK, Answer.UNKNOWN);
    for (int group = 1; group < heir.map().groups().size(); group++) {
      gaps.addAll(scenario.await(admin.salvage(heir.host().address(), group, List.of(), survey)));
    }
    return gaps;
  }
}
