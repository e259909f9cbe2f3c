package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.protocol.net.KeyExchangeTurns.MAX_UNDER_WAY;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.protocol.net.KeyExchangeTurns.Turn;
import org.junit.jupiter.api.Test;

class KeyExchangeTurnsTest {
  private final KeyExchangeTurns turns = new KeyExchangeTurns();
  private final List<Integer> begun = new ArrayList<>();

  private List<Turn> dial(String address, int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(link -> turns.await(address, () -> begun.add(link)))
        .toList();
  }

  @Test
  void aFewBeginAndThenTheNewestThatHasNotEnded() {
    List<Turn> links = dial("a", 0, 1_000);
    assertThat(begun).hasSize(MAX_UNDER_WAY);
    begun.clear();

    turns.end(links.get(999));
    turns.end(links.get(0));
    turns.end(links.get(0));
    turns.end(links.get(1));

    assertThat(begun).containsExactly(998, 997);
  }

  @Test
  void aFrozenNodeHoldsUpNoOther() {
    dial("frozen", 0, 1_000);
    begun.clear();

    List<Turn> links = dial("well", 1_000, 1_003);
    turns.end(links.get(0));
    turns.end(links.get(2));

    assertThat(begun).containsExactly(1_000, 1_002, 1_001);
  }
}
