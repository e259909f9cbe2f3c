package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.SeenEvents;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpacingGaugeTest {
  private static final int GROUPS = 24;
  private static final int EVENTS = 20_000;

  @ParameterizedTest
  @CsvSource({
    "1, 64",
    "1, 1",
    "1, 1000000000",
    "400, 64",
    "400, 25600",
    "64, 64",
    "10000, 64",
    "10000, 640000",
    "1000000000, 64000000000"
  })
  void itFindsTheSpacingWhateverTheWidth(long spacing, long width) {
    assertNear(spacing, seen(width, 7, event -> event + spacing));
  }

  @ParameterizedTest
  @CsvSource({"64", "640000", "1000000000000"})
  void aRandomTriggersTimesHaveTheirMeanSpacing(long width) {
    Random random = new Random(1);
    long nowNs = 1_800_000_000_000_000_000L;
    assertNear(
        10_000,
        seen(width, nowNs, event -> event + 1 + (long) (10_000 * random.nextExponential())));
  }

  @Test
  void jumpsAndTheSignBitAreLeftOut() {
    long first = Long.MAX_VALUE - 1000;
    assertThat(seen(64, first, event -> event + (event % 1000 == 0 ? 1_000_000_001 : 1)))
        .isEqualTo(1);
  }

  @Test
  void aFewEventsTellNothing() {
    SpacingGauge gauge = new SpacingGauge();
    IntStream.range(0, 16).forEach(gauge::onBegun);
    assertThat(gauge.estimate(new Placement(1, 64, 1), 16)).isEqualTo(SeenEvents.NONE);
  }

  private static void assertNear(long spacing, long seen) {
    assertThat((double) seen).isBetween(0.9 * spacing, 1.1 * spacing);
  }

  private static long seen(long width, long first, LongUnaryOperator next) {
    Placement placement = new Placement(1, width, GROUPS);
    SpacingGauge[] gauges =
        Stream.generate(SpacingGauge::new).limit(GROUPS).toArray(SpacingGauge[]::new);
    long[] begun = new long[GROUPS];
    long event = first;
    for (int i = 0; i < EVENTS; i++, event = next.applyAsLong(event)) {
      gauges[placement.slotOf(event)].onBegun(event);
      begun[placement.slotOf(event)]++;
    }
    return IntStream.range(0, GROUPS)
        .mapToObj(slot -> gauges[slot].estimate(placement, begun[slot]))
        .reduce(SeenEvents.NONE, SeenEvents::plus)
        .roundedSpacing();
  }
}
