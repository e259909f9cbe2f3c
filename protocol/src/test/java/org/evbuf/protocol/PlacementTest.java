package org.evbuf.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PlacementTest {
  @Property(seed = "1")
  void everyEventOfARangeHasTheSameValidSlot(
      @ForAll long run,
      @ForAll @IntRange(min = 1, max = 1 << 20) int width,
      @ForAll @IntRange(min = 1, max = Limits.MAX_GROUPS) int slots,
      @ForAll long event) {
    Placement placement = new Placement(run, width, slots);
    long firstOfRange = event - Long.remainderUnsigned(event, width);
    assertThat(placement.slotOf(event))
        .isBetween(0, slots - 1)
        .isEqualTo(placement.slotOf(firstOfRange));
  }

  @Property(seed = "2", tries = 200)
  void aRoundGivesEverySlotOneRange(
      @ForAll long run, @ForAll @IntRange(min = 1, max = 300) int slots, @ForAll int round) {
    Placement placement = new Placement(run, 64, slots);
    long first = Integer.toUnsignedLong(round) * slots;
    assertThat(IntStream.range(0, slots).map(i -> placement.slotOfRange(first + i)).distinct())
        .hasSize(slots);
  }

  @Property(seed = "3", tries = 200)
  void aSlotsEventsAreNumberedWithoutGaps(
      @ForAll long run,
      @ForAll @IntRange(min = 1, max = 9) int width,
      @ForAll @IntRange(min = 1, max = 9) int slots) {
    Placement placement = new Placement(run, width, slots);
    long[] ordinals =
        LongStream.range(0, 5L * width * slots)
            .filter(event -> placement.slotOf(event) == 0)
            .map(placement::ordinalInSlot)
            .toArray();
    assertThat(ordinals).containsExactly(LongStream.range(0, 5L * width).toArray());
  }

  @Example
  void noStrideFavoursASeat() {
    Placement placement = new Placement(7, 64, 40);
    for (long stride : new long[] {1, 40, 64, 64 * 40, 64 * 20, 3564, 1L << 32}) {
      int[] events = new int[40];
      LongStream.range(0, 200_000).forEach(i -> events[placement.slotOf(i * stride)]++);
      assertThat(Arrays.stream(events).max().orElseThrow())
          .as("stride %d", stride)
          .isLessThan(5_500);
    }
  }

  /** Worked out apart from this code, from the formula. Stored data depends on them. */
  @Example
  void slotsNeverChangeBetweenVersions() {
    Placement placement = new Placement(7, 64, 4000);
    assertThat(LongStream.of(0, 64, 1L << 40, -1).mapToInt(placement::slotOf))
        .containsExactly(1221, 1222, 3754, 441);
  }
}
