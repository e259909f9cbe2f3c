package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Counts and simulated times, which don't depend on the machine. */
class OverloadModelTest {
  @Test
  void atTwiceTheCapacityWholeEventsAreSavedAndFinishedAtNearlyTheFullRate() {
    // An overload is chaotic, and any change to the nodes deals the seeds anew.
    List<OverloadModel.Result> results =
        LongStream.rangeClosed(1, 6)
            .parallel()
            .mapToObj(seed -> OverloadModel.run(seed, OverloadModel.CASES.get("twice")))
            .toList();
    assertThat(results)
        .allMatch(result -> result.unsavedPuts() > 0 && result.wholePerS() > 1_200)
        .anyMatch(
            result ->
                result.inWholePercent() > 85
                    && result.wholePerS() > 1_700
                    && result.finishedPerS() > 1_600);
  }
}
