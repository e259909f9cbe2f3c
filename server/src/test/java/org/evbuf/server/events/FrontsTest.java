package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.protocol.Action;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which new events get a loan in a group that has room on disk, but none in the heap. */
class FrontsTest extends GroupFixture {
  private final Fronts fronts = new Fronts(machine, 1024);
  private long heapBytes;

  @ParameterizedTest
  @ValueSource(longs = {Reserve.EXHAUSTED, Reserve.OVERDRAWN})
  void aLoanThatWasPutOffWaitsWhileTheNodeLendsNoHeap(long noHeap) {
    assertThat(offer(1, 2)).containsExactly(1L, 2L);
    put(1, 1);

    heapBytes = noHeap;
    assertThat(offer(1, 2)).containsExactly(1L);
    heapBytes = 0;
    assertThat(offer(2)).containsExactly(2L);
  }

  @Test
  void aLoanThatIsRepaidGoesToTheLowestEventThatWaits() {
    assertThat(offer(1, 2, 3, 4, 5, 6, 7)).containsExactly(1L, 2L, 3L, 4L);
    fill(1);
    claim(1, 1).forEach(event -> act(event, Action.Kind.DELETE));

    assertThat(offer(7, 6, 5)).containsExactly(5L);
  }

  @Test
  void higherEventsThatBorrowedFirstDontKeepTheLowestOut() {
    offer(11, 12, 13, 14).forEach(event -> put(event, 0));
    assertThat(offer(1, 15)).isEmpty();
    pass(2_000);

    assertThat(offer(1, 15)).containsExactly(1L);
  }

  /** Returns those that are admitted, each in a put of its own. Nothing is stored. */
  private List<Long> offer(long... events) {
    Reserve reserve =
        new Reserve(false, 1 << 30, heapBytes, List.of(new Command.Key(RUN, 1_000)), List.of());
    return LongStream.of(events)
        .filter(
            event ->
                fronts
                    .admit(RUN, fragment(event, 0, "").rows(), row -> true, reserve)
                    .contains(event))
        .boxed()
        .toList();
  }
}
