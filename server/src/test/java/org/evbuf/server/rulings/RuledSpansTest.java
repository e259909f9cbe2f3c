package org.evbuf.server.rulings;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RuledSpansTest {
  @Test
  void eachRangeKeepsItsFirstRulingInAsFewSpansAsCanBe() {
    Random random = new Random(1);
    for (int trial = 0; trial < 200; trial++) {
      Ruling[] first = new Ruling[48];
      RuledSpans spans = new RuledSpans();
      for (int fills = random.nextInt(20); fills > 0; fills--) {
        int from = random.nextInt(40);
        int to = from + random.nextInt(8);
        Ruling ruling = random.nextBoolean() ? Ruling.HOME : Ruling.AWAY;
        spans.fill(new RuledSpan(new Rounds(from, to), ruling));
        IntStream.rangeClosed(from, to)
            .filter(round -> first[round] == null)
            .forEach(round -> first[round] = ruling);
      }
      assertThat(IntStream.range(0, first.length).mapToObj(spans::at)).containsExactly(first);
      assertThat(IntStream.range(0, first.length))
          .filteredOn(at -> first[at] != null && (at == 0 || first[at - 1] != first[at]))
          .hasSize(spans.size());
    }
  }

  @Test
  void theWidestSpanLeavesNoGap() {
    long lastRound = Long.divideUnsigned(-1, 3);
    RuledSpans spans = new RuledSpans();
    spans.fill(new RuledSpan(Rounds.around(lastRound, Long.MAX_VALUE), Ruling.HOME));
    assertThat(spans.gaps(Rounds.ALL)).isEmpty();
    assertThat(spans.at(lastRound)).isEqualTo(Ruling.HOME);
  }
}
