package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.CpuCost;
import org.evbuf.simulator.world.Program;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** No put is refused that the cluster might still save by its deadline. */
@Tag("slow")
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

  /** Whether any put gets that late depends on the seed, so seeds are added until one does. */
  private static void assertThatLatePutsGetTheirTime(
      OverloadModel.Case load, Consumer<OverloadModel> trouble) {
    Predicate<OverloadModel.Result> hadLatePut = result -> result.longestPutMs() > LATE_MS;
    List<OverloadModel.Result> results = new ArrayList<>();
    for (long seed = 1;
        seed <= 3 || (seed <= 20 && results.stream().noneMatch(hadLatePut));
        seed++) {
      results.add(OverloadModel.run(seed, load, trouble));
    }
    assertThat(results)
        .anyMatch(hadLatePut)
        .allMatch(result -> result.quickestRefusalMs() >= HOPELESS_MS);
  }
}
