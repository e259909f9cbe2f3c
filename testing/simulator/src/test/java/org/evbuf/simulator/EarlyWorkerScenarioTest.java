package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.world.SimDisk;
import org.junit.jupiter.api.Test;

/** A worker got its map while the cluster was forming, so it knows only the founder. */
class EarlyWorkerScenarioTest {
  @Test
  void itFindsTheOtherNodesThoughTheFounderAnswersAndServesNothing() {
    Layout usual = Layout.of(3, 1);
    Layout layout =
        new Layout(
            new ClusterMap.Shape(3, 1, 1), 1, usual.segments(), usual.sizes(), usual.indexBytes());
    Simulation simulation = new Simulation(1, layout, null);
    simulation.found();
    CheckedClient worker = simulation.newClient(Role.WORKER);
    simulation.await(worker.claim(Scenario.options(Queue.READY).withWait(Duration.ZERO)));
    simulation.awaitFullCopies();
    SimNode founder = simulation.cluster().nodes().get(0);
    SimDisk.Backup backup = founder.disk().backUp();
    simulation.insist(
        () -> simulation.operator().openRun(Scenario.RUN, RunSettings.of(1).withRangeWidth(1)));
    long event =
        LongStream.range(0, 100)
            .filter(
                each ->
                    !simulation
                        .cluster()
                        .holdersOf(simulation.cluster().groupOf(Scenario.RUN, each))
                        .contains(founder))
            .findFirst()
            .orElseThrow();
    CheckedClient readout = simulation.newClient(Role.READOUT);
    assertThat(simulation.await(readout.put(Scenario.key(event, 0), new byte[1])).answer())
        .isEqualTo(Answer.SAVED);
    simulation.timeline().runFor(2_000);
    founder.kill();
    simulation.rollBack(founder, backup);
    founder.start();
    simulation.timeline().runFor(2_000);
    // The worker's new link makes it ask for the map once, in vain.
    Runnable mend =
        simulation.network().cut((from, to) -> from == worker.host() && to != founder.host());
    for (int calls = 0; calls < 4; calls++) {
      assertThat(simulation.await(worker.claim(Scenario.options(Queue.READY))).answer())
          .isEqualTo(Answer.NO_MAJORITY);
    }
    mend.run();

    assertThat(simulation.insist(() -> worker.claim(Scenario.options(Queue.READY))).value())
        .hasSize(1);
  }
}
