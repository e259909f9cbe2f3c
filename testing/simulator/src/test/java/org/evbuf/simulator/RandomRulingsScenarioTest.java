package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Role;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.SeededRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Groups are salvaged from replicas that have missed rulings, and their old majorities return.
 * Meanwhile readouts go back to old ranges. Events may be lost, but no range gets two holders.
 */
@Tag("slow")
class RandomRulingsScenarioTest {
  private static final int WIDTH = 32;

  private SeededRandom random;
  private Scenario scenario;
  private List<CheckedClient> readouts;
  private int lastEvent = WIDTH;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("evbuf.salvageSeeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noSalvageSplitsARange(long seed) {
    random = new SeededRandom(seed);
    Simulation simulation = new Simulation(seed, Layout.of(random.between(7, 9), 1), null);
    scenario = new Scenario(simulation, JudgedSlot.SETTINGS.withRangeWidth(WIDTH));
    readouts = Stream.generate(() -> simulation.newClient(Role.READOUT, 2_000)).limit(4).toList();
    scenario.cluster.allowTwoHistories();
    simulation.network().distort(new FalseConditions(random.fork()));
    simulation.network().setWeather(new Network.Weather(0.02, 100, 0.02));

    putFor(1_000);
    for (int turn = 0; turn < 4; turn++) {
      int[] groups = scenario.cluster.groupsOf(RUN);
      salvageBehindItsBack(groups[random.between(0, groups.length - 1)]);
    }
    assertThat(simulation.coverage().reached())
        .contains(CoverageMark.SALVAGED, CoverageMark.AWAY_FROM_UNFIT);
  }

  private void salvageBehindItsBack(int group) {
    List<SimNode> members = scenario.cluster.holdersOf(group);
    SimNode heir = random.pick(members);
    Runnable heal = scenario.simulation.network().isolate(List.of(heir.host()));
    putFor(random.between(100, 2_000));
    members.stream().filter(node -> node != heir).forEach(SimNode::kill);
    heal.run();
    putFor(4_000);
    SalvageScenarioTest.salvage(scenario, group, heir);
    putFor(random.between(100, 2_000));
    members.forEach(SimNode::start);
    putFor(random.between(100, 2_000));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Only what the groups log is checked.
  private void putFor(int durationMs) {
    for (int leftMs = durationMs; leftMs > 0; leftMs -= 20) {
      lastEvent += 4;
      int event = lastEvent - random.spread(1, lastEvent);
      random.pick(readouts).unchecked().put(RUN, event, 0, new byte[0]);
      scenario.pass(20);
    }
  }
}
