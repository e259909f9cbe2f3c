package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.key;

import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Violation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica returns with a full disk, and then its group needs it, because another has died. */
@Tag("slow")
class ReturningFullScenarioTest {
  private static final byte[] LARGE = new byte[15_000];
  private static final int WIDE = 4096;

  private Scenario scenario;
  private PrimitiveIterator.OfLong events = LongStream.range(0, WIDE).iterator();

  @ParameterizedTest
  @CsvSource({"40, 230", "40, 575", "41, 598", "42, 613"})
  void itGivesUpWhatWasDeletedMeanwhileToMakeRoomForALargerIndex(
      int segments, int halfBuiltEvents) {
    Layout usual = Layout.of(3, 1);
    // The larger index nearly fills these disks.
    Layout layout = new Layout(usual.shape(), 1, segments, usual.sizes(), usual.indexBytes());
    scenario =
        new Scenario(new Simulation(1, layout, null), RunSettings.of(1).withRangeWidth(WIDE));
    scenario.simulation.insist(
        () -> scenario.simulation.operator().openRun(8, RunSettings.of(40).withRangeWidth(WIDE)));
    fill();
    SimNode returning = scenario.cluster.nodes().get(2);
    returning.kill();
    scenario.pass(2_000);
    scenario.drain();
    // The log goes round the disk, so that the entries which it missed are gone.
    for (int i = 0; i < 300; i++) {
      Key key = key(events.nextLong(), 0);
      scenario.simulation.insist(() -> scenario.readout.put(key, LARGE));
      scenario.drain();
    }
    long first = 0;
    while (scenario.cluster.groupOf(8, first) != scenario.groupOf(0)) {
      first += WIDE;
    }
    for (int i = 0; i < halfBuiltEvents; i++) {
      Key key = new Key(8, first + i, 0);
      scenario.simulation.insist(() -> scenario.readout.put(key, new byte[100]));
    }

    returning.start();
    scenario.pass(20_000);
    scenario.cluster.nodes().get(0).cutPower();

    Key saved = new Key(8, first, 0);
    assertThat(scenario.simulation.insist(() -> scenario.worker.get(saved)).value()).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "The reserves leave room for only about 580 of them",
      withExceptions = Violation.class)
  void alsoWith613HalfBuiltEventsOn40Segments() {
    itGivesUpWhatWasDeletedMeanwhileToMakeRoomForALargerIndex(40, 613);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 40", "3, 1", "3, 40"})
  void itTakesThePutsThatWereAdmittedWhileItWasAway(int groups, int putsEach) {
    Layout usual = Layout.of(3, 3);
    Simulation simulation =
        new Simulation(
            1, new Layout(usual.shape(), 1, 256, usual.sizes(), usual.indexBytes()), null);
    simulation.cluster().sizeNextDisk(2600 << 10);
    scenario = new Scenario(simulation, RunSettings.of(1).withRangeWidth(1));
    SimNode small = scenario.cluster.nodes().get(0);
    // Only groups that will all be blocked hold anything, so no other can free room.
    SimNode owner = scenario.cluster.nodes().get(2);
    scenario.pass(10_000);
    List<Integer> used =
        owner.report().replicas().stream()
            .filter(replica -> replica.owner() && replica.group() != ClusterMap.CONTROLLER)
            .map(NodeReport.Replica::group)
            .limit(groups)
            .toList();
    assertThat(used).hasSize(groups);
    events =
        LongStream.range(0, 100_000).filter(e -> used.contains(scenario.groupOf(e))).iterator();
    fill();
    // More is saved without it, and it fetches as much of that as it can.
    Runnable reconnect = isolate(small);
    for (int i = 0; i < 40; i++) {
      assertThat(scenario.put(events.nextLong(), 0, LARGE)).isEqualTo(Answer.SAVED);
    }
    reconnect.run();
    scenario.pass(3_000);
    reconnect = isolate(small);

    scenario.cluster.nodes().get(1).cutPower();
    for (int i = 0; i < groups * putsEach; i++) {
      scenario.simulation.newClient(Role.READOUT).put(key(events.nextLong(), 0), LARGE);
    }
    scenario.pass(500);
    reconnect.run();
    scenario.pass(10_000);

    scenario.drain();
  }

  private Runnable isolate(SimNode node) {
    Runnable reconnect = scenario.simulation.network().isolate(List.of(node.host()));
    scenario.pass(2_000);
    return reconnect;
  }

  /** Goes on until the late copies have been made. */
  private void fill() {
    Answer answer;
    do {
      answer = scenario.put(events.nextLong(), 0, LARGE);
    } while (answer == Answer.SAVED);
    scenario.pass(15_000);
  }
}
