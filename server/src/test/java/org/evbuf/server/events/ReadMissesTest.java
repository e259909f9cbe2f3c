package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evbuf.protocol.Limits;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The order of fetches. Payloads are told apart by their subdetector alone. */
class ReadMissesTest extends GroupFixture {
  private final Set<Integer> arrived = new HashSet<>();
  private final ReadMisses misses = new ReadMisses(key -> !arrived.contains(key.subdetector()));

  @BeforeEach
  void beginAnEvent() {
    put(0, 0);
  }

  @Test
  void everyReadGetsOnePayloadAndTheShortestGetsTheRest() {
    miss(0, 10);
    miss(20, 23);
    miss(30, 35);

    assertThat(fetch(6)).containsExactly(0, 20, 30, 21, 22, 31);
  }

  @Test
  void readThatWasPassedOverGoesFirstNextTime() {
    miss(0, 10);
    miss(20, 30);
    miss(40, 50);

    assertThat(fetch(2)).containsExactly(0, 20);
    assertThat(fetch(2)).containsExactly(40, 1);
  }

  @Test
  void repeatedReadAsksForNothingTwiceOrThatHasArrived() {
    miss(0, 4);
    miss(0, 4);
    arrived.add(1);

    assertThat(fetch(10)).containsExactly(0, 2, 3);
    assertThat(misses.any()).isFalse();
  }

  @Test
  void wideReadsCannotCrowdOutANarrowOne() {
    int wide = Limits.MAX_BATCH_FRAGMENTS;
    miss(0, wide);
    miss(wide, 2 * wide);
    miss(9 * wide, 9 * wide + 1);
    miss(2 * wide, 3 * wide);

    assertThat(fetch(Integer.MAX_VALUE))
        .contains(9 * wide)
        .hasSizeLessThanOrEqualTo(ReadMisses.MAX_KEYS);
  }

  private void miss(int from, int to) {
    misses.add(
        IntStream.range(from, to).mapToObj(each -> new PayloadCache.Key(event(0), each)).toList());
  }

  private List<Integer> fetch(int count) {
    List<Integer> asked = new ArrayList<>();
    Predicate<PayloadCache.Key> take = key -> asked.size() < count && asked.add(key.subdetector());
    misses.offer(take, take);
    return asked;
  }
}
