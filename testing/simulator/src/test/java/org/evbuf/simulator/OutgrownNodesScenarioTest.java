package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.load.CheckedClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The records of closed runs stay for good. */
@Tag("slow")
class OutgrownNodesScenarioTest {
  @Test
  void closedRunsAreRefusedByNameBeforeTheyTakeTheRoomOfEvents() {
    Simulation simulation = new Simulation(1, Layout.of(3, 1), null);
    Scenario scenario = new Scenario(simulation, RunSettings.of(1));
    CheckedClient operator = simulation.operator();
    long run = 100;
    Answer answer;
    while ((answer = simulation.await(operator.openRun(run, RunSettings.of(1))).answer())
        == Answer.OK) {
      LongStream.range(run, run + 100)
          .mapToObj(
              each ->
                  operator.admin(
                      "open and close",
                      admin ->
                          admin
                              .openRun(each, RunSettings.of(1))
                              .thenCompose(open -> admin.closeRun(each))))
          .toList()
          .forEach(simulation::await);
      run += 100;
    }

    assertThat(answer).isEqualTo(Answer.INVALID);
    assertThat(run).isGreaterThan(2_000);
    assertThat(scenario.put(0, 0, new byte[10_000])).isEqualTo(Answer.SAVED);
  }
}
