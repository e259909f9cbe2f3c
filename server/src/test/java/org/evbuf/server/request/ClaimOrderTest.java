package org.evbuf.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.server.admission.WorkerQueue;
import org.evbuf.server.fuzz.LoneNode;
import org.evbuf.server.scheduler.Load;
import org.evbuf.server.support.Ticks;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node whose oldest events have left its memory. */
class ClaimOrderTest {
  private static final int BACKLOG = 100;
  private static final int LENGTH = 8_000;

  private final LoneNode node =
      LoneNode.formed(64 << 10, RunSettings.of(1).withRangeWidth(1 << 20));
  private long nextEvent;

  @BeforeEach
  void fill() {
    for (; nextEvent < BACKLOG; nextEvent++) {
      node.call(node.put(nextEvent, 1, LENGTH));
      node.tick();
    }
  }

  private long claim() {
    Request claim = new Request.Claim(Queue.READY, 1, 60_000, 1, Selection.ALL);
    return ((Reply.Claimed) node.call(claim)).grants().get(0).event();
  }

  /** Puts have waited so long that it has no time to spare, but it still serves workers. */
  private void beBusyFor(int ms) {
    node.call(putSentNow());
    for (int passedMs = 0; passedMs < ms; passedMs += 2 * Load.FULL_MS) {
      List<Request> puts = Stream.generate(this::putSentNow).limit(100).toList();
      node.freeze(2 * Load.FULL_MS);
      node.callTogether(puts);
    }
  }

  private Request putSentNow() {
    Request.Put put = node.put(nextEvent++, 1, 1);
    Request.Age age = new Request.Age(0, 5_000, node.nowMs());
    return new Request.Put(put.group(), put.run(), put.fragments(), age, List.of());
  }

  @Test
  void withTimeToSpareItServesTheOldestFirst() {
    assertThat(IntStream.range(0, 5).mapToLong(each -> claim()))
        .containsExactly(0L, 1L, 2L, 3L, 4L);
  }

  @Test
  void withoutItServesWhatIsInMemoryButTheOldestOnceASecond() {
    for (long oldest = 0; oldest < 3; oldest++) {
      beBusyFor(WorkerQueue.SLOWEST_GAP_MS + Ticks.TICK_MS);

      assertThat(claim()).isEqualTo(oldest);
      assertThat(claim()).isGreaterThan(BACKLOG / 2);
    }
  }
}
