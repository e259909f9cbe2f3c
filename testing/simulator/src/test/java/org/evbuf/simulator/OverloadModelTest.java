package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Counts and simulated times, which don't depend on the machine. */
@Tag("slow")
class OverloadModelTest {
  @ParameterizedTest
  @CsvSource({"twice, 3", "slight, 2"})
  void whileThereIsRoomEverySeedSavesWholeEventsAtTheCapacity(String load, int seeds) {
    for (long seed = 1; seed <= seeds; seed++) {
      OverloadModel.Result result =
          OverloadModel.run(seed, OverloadModel.CASES.get(load).withRoom());

      assertThat(result.unsavedPuts()).isPositive();
      assertThat(result.inWholePercent()).isGreaterThan(90);
      assertThat(result.wholePerS()).isGreaterThan(OverloadModel.CAPACITY);
    }
  }

  /** The limits leave some room, since any change to the nodes deals the seeds anew. */
  @ExpectedToFail(
      value = "journal/bugs/full-buffer-in-an-overload-finishes-less.md",
      withExceptions = AssertionError.class)
  @Test
  void everySeedFinishesWholeEventsAtNearlyTheCapacity() {
    assertThatSeedsFinish("slight", 1, 2, 88);
    assertThatSeedsFinish("twice", 1, 6, 82);
  }

  private static void assertThatSeedsFinish(String load, int first, int last, int percent) {
    long leastPerS = (long) OverloadModel.CAPACITY * percent / 100;

    assertThat(
            LongStream.rangeClosed(first, last)
                .parallel()
                .mapToObj(seed -> OverloadModel.run(seed, OverloadModel.CASES.get(load))))
        .allMatch(
            result ->
                result.unsavedPuts() > 0
                    && result.inWholePercent() > 90
                    && result.wholePerS() > leastPerS
                    && result.finishedPerS() > leastPerS);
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
}
