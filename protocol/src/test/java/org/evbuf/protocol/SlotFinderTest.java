package org.evbuf.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotFinderTest {
  /** The highest range may be cut short, and the lowest numbers must not pass for its rest. */
  @ParameterizedTest
  @ValueSource(longs = {1, 7, 64, 100, Limits.MAX_RANGE_WIDTH - 1})
  void itAgreesWithThePlacementAtBothEndsOfTheNumbers(long width) {
    Placement placement = new Placement(3, width, 24);
    SlotFinder finder = new SlotFinder(placement);
    new Random(1)
        .longs(5_000, -150, 150)
        .forEach(event -> assertThat(finder.slotOf(event)).isEqualTo(placement.slotOf(event)));
  }
}
