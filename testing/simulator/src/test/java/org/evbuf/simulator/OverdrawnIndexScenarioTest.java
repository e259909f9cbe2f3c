package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.replica.Replica;
import org.evbuf.simulator.cluster.Layout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Deleted events fill the index, and the disks are nearly empty. One stray fragment has a high
 * number, so every new event comes before a half-built one.
 */
class OverdrawnIndexScenarioTest {
  private static final long INDEX_BYTES = 64 << 10;
  private static final int WINDOW_MS = 200_000;
  private static final long STRAY = 1_000_000;

  private final Scenario scenario =
      new Scenario(
          new Simulation(1, layout(), null),
          RunSettings.of(2).withRangeWidth(1).withRetryWindowMs(WINDOW_MS));
  private long next;

  private static Layout layout() {
    Layout usual = Layout.of(3, 1);
    return new Layout(usual.shape(), 1, usual.segments(), usual.sizes(), INDEX_BYTES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eventsThatAreFinishedAtOnceAreGrantedNoMoreThanTheHeapHolds(boolean offersBoth) {
    assertThat(put(STRAY, 0)).isEqualTo(Answer.SAVED);
    for (int attempt = 0; attempt < 500; attempt++) {
      if (!buildAndFinishNext(offersBoth)) {
        scenario.pass(100);
      }
    }
    assertThat(scenario.cluster.upNodes())
        .extracting(node -> node.replicas().stream().mapToLong(Replica::indexBytes).sum())
        .allSatisfy(bytes -> assertThat(bytes).isBetween(INDEX_BYTES / 4, INDEX_BYTES));

    scenario.pass(WINDOW_MS);
    assertThat(put(STRAY + 1, 0)).isEqualTo(Answer.SAVED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHalfBuiltEventIsKeptWhileItsReadoutWaitsForDeletedOnesToBeForgotten(boolean offersBoth) {
    assertThat(put(STRAY, 0)).isEqualTo(Answer.SAVED);
    for (int refusals = 0; refusals < WINDOW_MS / 2 / 1_000; ) {
      if (!buildAndFinishNext(offersBoth)) {
        refusals++;
        scenario.pass(1_000);
      }
    }

    assertThat(put(STRAY, 1)).isEqualTo(Answer.SAVED);
  }

  private boolean buildAndFinishNext(boolean offersBoth) {
    if (put(next, 0) == Answer.FULL) {
      if (offersBoth) {
        put(next, 1);
      }
      return false;
    }
    assertThat(put(next++, 1)).isEqualTo(Answer.SAVED);
    scenario
        .claim(Scenario.options(Queue.READY))
        .forEach(claim -> scenario.act(claim, Action.Kind.DELETE));
    return true;
  }

  private Answer put(long event, int subdetector) {
    return scenario
        .simulation
        .await(scenario.readout.put(Scenario.key(event, subdetector), new byte[10]))
        .answer();
  }
}
