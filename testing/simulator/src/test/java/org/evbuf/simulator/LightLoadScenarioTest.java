package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A trickle of tiny events, whose puts take half their deadline because links and disks are slow.
 * That raises the busy signal, which the trigger ignores. But refusing some would speed up none.
 */
class LightLoadScenarioTest {
  private static final int READOUTS = 4;
  private static final int DEADLINE_MS = 1_000;
  private static final int GAP_MS = 10;

  private final Simulation simulation = Models.start(1, 3, 1, RunSettings.of(1).withRangeWidth(1));
  private final List<EvbufClient> readouts = new ArrayList<>();
  private long nextEvent;

  @ParameterizedTest
  @CsvSource({"140, 80", "180, 30", "180, 80"})
  void oneLateBatchStartsNoLastingShedding(int lagMs, int slowestSyncMs) {
    while (readouts.size() < READOUTS) {
      readouts.add(simulation.newClient(Role.READOUT, DEADLINE_MS).unchecked());
    }
    trigger(1_000);
    simulation.cluster().nodes().forEach(node -> node.disk().setSlowestUs(1_000 * slowestSyncMs));
    List<Host> clients = simulation.clientHosts();
    clients.forEach(host -> simulation.network().lag(host, lagMs));
    trigger(3_000);
    Host late = clients.get(clients.size() - 1);
    simulation.network().lag(late, 700);
    trigger(500);
    simulation.network().lag(late, lagMs);
    trigger(2_000);

    Map<Answer, Integer> answers = trigger(10_000);
    simulation.timeline().runFor(2 * DEADLINE_MS);
    assertThat(answers).isEqualTo(Map.of(Answer.SAVED, READOUTS * 10_000 / GAP_MS));
  }

  /** The counts rise as the answers come. */
  private Map<Answer, Integer> trigger(int durationMs) {
    Map<Answer, Integer> answers = new EnumMap<>(Answer.class);
    for (int ms = 0; ms < durationMs; ms += GAP_MS) {
      for (EvbufClient readout : readouts) {
        readout.put(
            Models.RUN,
            nextEvent++,
            0,
            new byte[8],
            result -> answers.merge(result.answer(), 1, Integer::sum));
      }
      simulation.timeline().runFor(GAP_MS);
    }
    return answers;
  }
}
