package org.evbuf.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GapTest {
  /** Also across the sign, and at the very end of the numbers. */
  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE - 50, -100})
  void itNamesJustTheEventsOfItsSlot(long base) {
    Random random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      Placement placement = new Placement(trial, 1 + random.nextInt(9), 1 + random.nextInt(6));
      int slot = random.nextInt(placement.slots());
      int from = random.nextInt(100);
      int through = trial % 2 == 0 ? 99 : random.nextInt(from, 100);
      List<Long> own =
          LongStream.rangeClosed(from, through)
              .map(offset -> base + offset)
              .filter(event -> placement.slotOf(event) == slot)
              .boxed()
              .toList();
      Gap gap = new Gap(1, 0, 0, base + from, placement, slot);

      assertThat(gap.ranges(base, base + through, 100)).flatMap(GapTest::eventsOf).isEqualTo(own);
      assertThat(gap.mayHaveLost(base + from, base + through)).isEqualTo(!own.isEmpty());
    }
  }

  @Test
  void onlyWhatWasBuiltWithoutAHoleIsSafe() {
    Gap gap = new Gap(1, 0, 2, 5, new Placement(7, 1, 1), 0);

    assertThat(LongStream.range(0, 7).filter(event -> gap.mayHaveLost(event, event)))
        .containsExactly(0L, 1L, 5L, 6L);
  }

  private static List<Long> eventsOf(Gap.Range range) {
    return LongStream.rangeClosed(0, range.lastEvent() - range.firstEvent())
        .mapToObj(offset -> range.firstEvent() + offset)
        .toList();
  }
}
