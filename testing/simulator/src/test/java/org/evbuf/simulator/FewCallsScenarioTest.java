package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.CpuCost;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Nodes that pay for each message are far behind. Their clients must not ask them ever more. */
@Tag("slow")
class FewCallsScenarioTest {
  private static final int NODES = 9;
  private static final int READOUTS = 40;
  private static final int SECONDS = 4;

  @Test
  void aBacklogDrawsFewQuestions() {
    BurstModel model =
        new BurstModel(
            NODES, RunSettings.of(READOUTS).withRangeWidth(16), 125, new CpuCost(700, 0.11));
    model.trigger(200, 2_000);
    model.nodes.forEach(SimNode::kill);
    model.trigger(200, 4_000);
    model.nodes.forEach(SimNode::start);
    model.trigger(200, 2_000);
    Map<Class<?>, Integer> calls = new HashMap<>();
    model
        .simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (message instanceof Call call) {
                calls.merge(call.request().getClass(), 1, Integer::sum);
              }
            });

    assertThat(model.trigger(200, SECONDS * 1_000).longestPutMs()).isGreaterThan(2_000);
    int linkSeconds = NODES * READOUTS * SECONDS;
    assertThat(calls.getOrDefault(Request.AwaitOwner.class, 0)).isLessThan(linkSeconds / 10);
    assertThat(calls.getOrDefault(Request.Locate.class, 0)).isLessThan(linkSeconds / 2);
    assertThat(calls.getOrDefault(Request.Compare.class, 0)).isLessThan(linkSeconds / 2);
  }
}
