package org.evbuf.bench.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalDouble;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.evbuf.bench.record.Waits;
import org.junit.jupiter.api.Test;

class PipelineLimitTest {
  private static final int ANSWERED = 400;

  /** Of four seconds, in which events have one byte. */
  private static PipelineLimit.Step step(long puts, long bytes, long readBytes, long... waitsMs) {
    List<byte[]> waits =
        LongStream.of(waitsMs)
            .mapToObj(
                ms -> {
                  Histogram part = new Histogram(2);
                  part.recordValueWithCount(1000 * ms, ANSWERED / Flowed.PARTS);
                  return Waits.encode(part);
                })
            .toList();
    return PipelineLimit.Step.of(List.of(new Flowed(puts, bytes, readBytes, waits)), 1, 4000, 2000);
  }

  @Test
  void aRateIsHeldOnlyIfWaitsAreBoundedAndNoBacklogGrows() {
    assertThat(step(ANSWERED, 100, 100, 100, 500, 500, 500).held()).isTrue();
    assertThat(step(ANSWERED, 100, 100, 100, 200, 300, 400).held()).as("growing").isFalse();
    assertThat(step(ANSWERED, 100, 100, 2500, 500, 500, 500).held()).as("late").isFalse();
    assertThat(step(ANSWERED + 10, 100, 100, 9, 9, 9, 9).held()).as("unanswered").isFalse();
    assertThat(step(ANSWERED, 100, 90, 9, 9, 9, 9).held()).as("unread").isFalse();
  }

  @Test
  void theSearchEndsJustBelowTheLimitFromEitherSide() {
    for (double first : new double[] {1000, 9000}) {
      PipelineLimit limit = PipelineLimit.UNTRIED;
      for (OptionalDouble next = OptionalDouble.of(first); next.isPresent(); ) {
        long bytes = Math.round(4 * next.getAsDouble());
        limit = limit.with(step(ANSWERED, bytes, Math.min(bytes, 4 * 3000), 9, 9, 9, 9));
        next = limit.after(next.getAsDouble());
      }
      assertThat(limit.found()).isTrue();
      assertThat(limit.limitPerS()).isBetween(3000 / 1.15, 3000 / 0.95);
    }
  }
}
