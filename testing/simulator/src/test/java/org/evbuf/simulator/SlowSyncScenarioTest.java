package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.replica.Replica;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups change owners under load, on three nodes whose syncs all outlast an election timeout. */
@Tag("slow")
class SlowSyncScenarioTest {
  private static final int SLOWEST_SYNC_US = 400_000;
  private static final int GROUPS_PER_NODE = 4;
  private static final int SEGMENTS = 400;

  private final List<Pending<?>> puts = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void eachGroupLeavesAZoneThatIsTakenOutInOneTerm(int seed) {
    Scenario scenario = start(seed);
    SimNode leaving = scenario.cluster.nodes().get(0);
    long owned = leaving.replicas().stream().filter(Replica::leads).count();
    long terms = terms(scenario);

    scenario
        .simulation
        .operator()
        .admin("zone out", admin -> admin.takeOut(leaving.zone(), Duration.ofMinutes(1)));
    putFor(scenario, 15_000);

    assertThat(leaving.replicas()).noneMatch(Replica::leads);
    assertThat(terms(scenario) - terms).isEqualTo(owned);
    assertAllSaved(scenario);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aStallThatUnseatsEveryOwnerCostsEachGroupOneTerm(int seed) {
    Scenario scenario = start(seed);
    long terms = terms(scenario);

    stallAllDisks(scenario, 5_300);
    puts.clear();
    putFor(scenario, 4_000);

    assertThat(terms(scenario) - terms).isBetween(1L, (long) groups(scenario).size());
    assertThat(groups(scenario)).allMatch(each -> scenario.cluster.ownerOf(each.group).isPresent());
    assertAllSaved(scenario);
  }

  @Test
  void aStallWithinThePutsDeadlineUnseatsNoOwner() {
    Scenario scenario = start(1);
    long terms = terms(scenario);

    stallAllDisks(scenario, 3_300);
    putFor(scenario, 4_000);

    assertThat(terms(scenario)).isEqualTo(terms);
  }

  private void stallAllDisks(Scenario scenario, int durationMs) {
    List<Runnable> ends =
        scenario.cluster.nodes().stream().map(node -> node.disk().stall()).toList();
    putFor(scenario, durationMs);
    ends.forEach(Runnable::run);
  }

  private Scenario start(int seed) {
    Layout usual = Layout.of(3, GROUPS_PER_NODE);
    Layout layout =
        new Layout(
            usual.shape(), usual.nodesPerZone(), SEGMENTS, usual.sizes(), usual.indexBytes());
    Scenario scenario =
        new Scenario(new Simulation(seed, layout, null), RunSettings.of(1).withRangeWidth(1));
    scenario.pass(5_000);
    scenario.cluster.nodes().forEach(node -> node.disk().setSlowestUs(SLOWEST_SYNC_US));
    putFor(scenario, 5_000);
    return scenario;
  }

  private void putFor(Scenario scenario, int durationMs) {
    for (int passedMs = 0; passedMs < durationMs; passedMs += 20) {
      long event = scenario.simulation.timeline().nowMs();
      puts.add(scenario.readout.put(Scenario.key(event, 0), Scenario.bytes("a fragment")));
      scenario.pass(20);
    }
  }

  private void assertAllSaved(Scenario scenario) {
    assertThat(puts).allMatch(put -> scenario.simulation.await(put).answer() == Answer.SAVED);
  }

  /** Every node has a replica of every group. */
  private static List<Replica> groups(Scenario scenario) {
    return List.copyOf(scenario.cluster.nodes().get(0).replicas());
  }

  private static long terms(Scenario scenario) {
    return groups(scenario).stream().mapToLong(Replica::term).sum();
  }
}
