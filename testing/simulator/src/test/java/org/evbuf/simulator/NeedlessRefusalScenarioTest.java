package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.CpuCost;
import org.evbuf.simulator.world.Program;
import org.junit.jupiter.api.Test;

/** No put is refused that the cluster might still save by its deadline. */
class NeedlessRefusalScenarioTest {
  /** From this age, a client asks about a put, and a node may shed it. */
  private static final int LATE_MS = 3_000;

  /** Nine tenths of the deadline, less the time that a batch gathers. */
  private static final int HOPELESS_MS = 4_400;

  @Test
  void ofAReadoutThatIsSlowWhileItsCodeIsCold() {
    assertThatLatePutsGetTheirTime(
        new OverloadModel.Case(1_100, 8_000, 0.05, 2, false),
        model -> {
          Program heaviest = model.readoutHosts().get(0).program();
          heaviest.setCost(new CpuCost(20, 0.5));
          model.timeline.afterMs(5_000, () -> heaviest.setCost(CpuCost.FREE));
        });
  }

  @Test
  void ofABurstThatHasEndedWhenTheBusySignalRises() {
    assertThatLatePutsGetTheirTime(
        new OverloadModel.Case(13_500, 1_000, 0.05, 2, true), model -> {});
  }

  @Test
  void inARollingRestartThatWaitsForNothing() {
    BurstModel model =
        new BurstModel(4, RunSettings.of(4).withRangeWidth(4), 100, new CpuCost(50, 0.07));
    long unsaved = 0;
    for (int round = 0; round < 3; round++) {
      for (SimNode node : model.nodes) {
        node.kill();
        unsaved += model.trigger(200, 300 + 700 * round).unsavedPuts();
        node.start();
        unsaved += model.trigger(200, 500).unsavedPuts();
      }
    }

    assertThat(unsaved + model.trigger(200, 6_000).unsavedPuts()).isZero();
  }

  private static void assertThatLatePutsGetTheirTime(
      OverloadModel.Case load, Consumer<OverloadModel> trouble) {
    assertThat(
            LongStream.rangeClosed(1, 3).mapToObj(seed -> OverloadModel.run(seed, load, trouble)))
        .anyMatch(result -> result.longestPutMs() > LATE_MS)
        .allMatch(result -> result.quickestRefusalMs() >= HOPELESS_MS);
  }
}
