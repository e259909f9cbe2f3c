package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.key;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Test;

/** The only node with room for everything dies, and each survivor is full of a different part. */
class FullSurvivorsScenarioTest {
  private static final int FRAGMENT_BYTES = 17_000;

  @Test
  void eventsThatNeitherSurvivorHasWholeAreReadAndFinished() {
    Simulation simulation = new Simulation(1, Layout.of(3, 1), null);
    simulation.cluster().sizeNextDisk(16 << 20);
    Scenario scenario = new Scenario(simulation, RunSettings.of(2).withRangeWidth(4096));
    SimNode large = scenario.cluster.nodes().get(0);
    SimNode first = scenario.cluster.nodes().get(1);
    SimNode second = scenario.cluster.nodes().get(2);

    Runnable reconnect = simulation.network().isolate(List.of(second.host()));
    int events = 0;
    while (scenario.put(events, 0, new byte[FRAGMENT_BYTES]) == Answer.SAVED) {
      events++;
    }
    // After so long, what the absent node lacks is a repair, whose room last fragments may take.
    scenario.pass(70_000);
    // The other node fills up with second fragments before it has fetched all the first.
    Runnable endLag = simulation.network().lag(second.host(), 40);
    Runnable reconnectFirst = simulation.network().isolate(List.of(first.host()));
    scenario.pass(2_000);
    reconnect.run();
    int complete = 0;
    for (int event = 0; event == complete && event + 3 <= events; event += 3) {
      for (Pending<?> put :
          IntStream.range(event, event + 3)
              .mapToObj(each -> scenario.readout.put(key(each, 1), new byte[FRAGMENT_BYTES]))
              .toList()) {
        complete += simulation.await(put).answer() == Answer.SAVED ? 1 : 0;
      }
    }
    endLag.run();
    scenario.pass(2_000);
    large.cutPower();
    reconnectFirst.run();
    scenario.pass(10_000);
    assertThat(List.of(first, second))
        .as(scenario.cluster::describe)
        .allMatch(node -> lackingBytes(node) > 10 * FRAGMENT_BYTES);

    for (int event = 0; event < events; event++) {
      assertThat(simulation.await(scenario.worker.get(key(event, 0))).value()).hasSize(1);
    }
    // No delete makes room until every event has been claimed.
    ClaimOptions patient =
        Scenario.options(Queue.READY)
            .withLease(Duration.ofMinutes(5))
            .withWait(Duration.ofSeconds(30));
    List<Claim> claims = new ArrayList<>();
    while (claims.size() < complete) {
      List<Claim> next = scenario.claim(patient);
      assertThat(next).hasSize(1).allMatch(claim -> claim.grant().inline());
      claims.addAll(next);
    }
    assertThat(claims).allMatch(claim -> scenario.act(claim, Action.Kind.DELETE) == Answer.OK);
  }

  private static long lackingBytes(SimNode node) {
    return node.report().replicas().stream().mapToLong(replica -> replica.lackingBytes()).sum();
  }
}
