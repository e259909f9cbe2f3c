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
  void everyEventOfARangeHasTheSameValidSeat(
      @ForAll long run,
      @ForAll @IntRange(min = 1, max = 1 << 20) int width,
      @ForAll @IntRange(min = 1, max = Limits.MAX_GROUPS) int seats,
      @ForAll long event) {
    Placement placement = new Placement(run, width, seats);
    long firstOfRange = event - Long.remainderUnsigned(event, width);
    assertThat(placement.seatOf(event))
        .isBetween(0, seats - 1)
        .isEqualTo(placement.seatOf(firstOfRange));
  }

  @Property(seed = "2", tries = 200)
  void aRoundGivesEverySeatOneRange(
      @ForAll long run, @ForAll @IntRange(min = 1, max = 300) int seats, @ForAll int round) {
    Placement placement = new Placement(run, 64, seats);
    long first = Integer.toUnsignedLong(round) * seats;
    assertThat(IntStream.range(0, seats).map(i -> placement.seatOfRange(first + i)).distinct())
        .hasSize(seats);
  }

  @Property(seed = "3", tries = 200)
  void aSeatsEventsAreNumberedWithoutGaps(
      @ForAll long run,
      @ForAll @IntRange(min = 1, max = 9) int width,
      @ForAll @IntRange(min = 1, max = 9) int seats) {
    Placement placement = new Placement(run, width, seats);
    long[] ordinals =
        LongStream.range(0, 5L * width * seats)
            .filter(event -> placement.seatOf(event) == 0)
            .map(placement::ordinalInSeat)
            .toArray();
    assertThat(ordinals).containsExactly(LongStream.range(0, 5L * width).toArray());
  }

  @Example
  void noStrideFavoursASeat() {
    Placement placement = new Placement(7, 64, 40);
    for (long stride : new long[] {1, 40, 64, 64 * 40, 64 * 20, 3564, 1L << 32}) {
      int[] events = new int[40];
      LongStream.range(0, 200_000).forEach(i -> events[placement.seatOf(i * stride)]++);
      assertThat(Arrays.stream(events).max().orElseThrow())
          .as("stride %d", stride)
          .isLessThan(5_500);
    }
  }

  /** Worked out apart from this code, from the formula. Stored data depends on them. */
  @Example
  void seatsNeverChangeBetweenVersions() {
    Placement placement = new Placement(7, 64, 4000);
    assertThat(LongStream.of(0, 64, 1L << 40, -1).mapToInt(placement::seatOf))
        .containsExactly(1221, 1222, 3754, 441);
  }
}
