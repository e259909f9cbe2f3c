package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Counts and simulated times, which don't depend on the machine. */
@Tag("slow")
class OverloadModelTest {
  /** An overload is chaotic, and any change to the nodes deals the seeds anew. */
  private static List<OverloadModel.Result> results;

  @BeforeAll
  static void runAtTwiceTheCapacity() {
    results =
        LongStream.rangeClosed(1, 6)
            .parallel()
            .mapToObj(seed -> OverloadModel.run(seed, OverloadModel.CASES.get("twice")))
            .toList();
  }

  @Test
  void wholeEventsCanBeSavedAndFinishedAtNearlyTheFullRate() {
    assertThat(results)
        .allMatch(result -> result.unsavedPuts() > 0 && result.wholePerS() > 1_200)
        .anyMatch(OverloadModelTest::isNearlyTheFullRate);
  }

  @Test
  @ExpectedToFail(
      value = "About every second overload costs more than the puts that are shed",
      withExceptions = AssertionError.class)
  void theyAlwaysAre() {
    assertThat(results).allMatch(OverloadModelTest::isNearlyTheFullRate);
  }

  /** The farm takes 1,000 events a second, once it has let the buffer fill. */
  @Test
  void aFullBufferRefusesTheSameEventsToReadoutsThatLag() {
    OverloadModel.Result result =
        OverloadModel.run(
            1,
            new OverloadModel.Case(1_300, 30_000, 0.02, 2, false),
            model -> {
              model.lagMs = 500;
              model.filterMs = 10_000;
              model.timeline.afterMs(8_000, () -> model.filterMs = 2_000);
            });

    assertThat(result.unsavedPuts()).isPositive();
    assertThat(result.inWholePercent()).isGreaterThan(98);
    assertThat(result.wholePerS()).isGreaterThan(900);
  }

  private static boolean isNearlyTheFullRate(OverloadModel.Result result) {
    return result.inWholePercent() > 85
        && result.wholePerS() > 1_700
        && result.finishedPerS() > 1_600;
  }
}
