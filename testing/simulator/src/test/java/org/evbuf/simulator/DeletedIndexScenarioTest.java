package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The farm keeps up, and the events that it has deleted fill the index for their 15 s. */
class DeletedIndexScenarioTest {
  private static final int STEP_MS = 20;

  /** How many steps the trigger takes to obey the signal. */
  private static final int REACTION_STEPS = 10;

  /** In the first case the heap runs out first, and in the second the disk. */
  @ParameterizedTest
  @CsvSource({"1000000, 200", "64000000, 40"})
  void aTriggerThatObeysTheBusySignalIsNeverRefused(long indexBytes, int segments) {
    Layout usual = Layout.of(3, 2);
    Layout layout = new Layout(usual.shape(), 1, segments, usual.sizes(), indexBytes);
    Scenario scenario = new Scenario(new Simulation(1, layout, null), RunSettings.of(1));
    scenario
        .worker
        .unchecked()
        .workAsync(
            WorkOptions.of(Queue.READY, 256).withLease(Duration.ofSeconds(5)),
            claim -> CompletableFuture.completedFuture(Verdict.DELETE));
    EvbufClient trigger = scenario.readout.unchecked();
    Map<Answer, Integer> answers = new EnumMap<>(Answer.class);

    long event = 0;
    int pausedSteps = 0;
    boolean busy = false;
    CompletableFuture<BusySignal> asked = trigger.busy();
    for (int step = 0; step < 40_000 / STEP_MS; step++) {
      if (step % REACTION_STEPS == 0) {
        asked = trigger.busy();
      }
      busy = asked.isDone() ? asked.join().busy() : busy;
      pausedSteps += busy ? 1 : 0;
      for (int i = 0; i < 16 && !busy; i++) {
        trigger.put(
            RUN, event++, 0, new byte[1], put -> answers.merge(put.answer(), 1, Integer::sum));
      }
      scenario.pass(STEP_MS);
    }

    assertThat(answers).containsOnlyKeys(Answer.SAVED);
    assertThat(pausedSteps).isPositive();
    assertThat(event).isGreaterThan(6_000);
  }
}
