package org.evbuf.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.server.fuzz.LoneNode;
import org.evbuf.server.support.Refusals;
import org.evbuf.server.support.Ticks;
import org.junit.jupiter.api.Test;

/** Small calls that ask for a great deal of memory, all in one turn. */
class BurstTest {
  private static final int SEGMENT_BYTES = (1 << 20) + (64 << 10);

  private static LoneNode node(int subdetectors) {
    return LoneNode.formed(SEGMENT_BYTES, RunSettings.of(subdetectors).withRangeWidth(1 << 20));
  }

  @Test
  void onlySomeOfTheClaimsThatComeTogetherAreServedAtOnce() {
    int events = 50;
    LoneNode node = node(1);
    for (int event = 0; event < events; event++) {
      assertThat(((Reply.Answers) node.call(node.put(event, 1, 1 << 20))).codes())
          .containsOnly(Answer.SAVED.code());
    }
    Request claim = new Request.Claim(Queue.READY, 1, 10_000, 1, Selection.ALL);
    node.stallDisk(true);
    List<Supplier<Reply>> calls =
        Stream.generate(() -> node.ask(node.connect(), claim)).limit(events).toList();
    for (int ms = 0; ms < 300; ms += Ticks.TICK_MS) {
      node.tick();
    }
    node.stallDisk(false);

    List<Reply> served =
        calls.stream()
            .map(Supplier::get)
            .filter(reply -> !reply.equals(Refusals.OVERLOADED))
            .toList();
    assertThat(served)
        .as("megabytes read from disk at once")
        .hasSizeBetween(1, 40)
        .allMatch(reply -> ((Reply.Claimed) reply).grants().get(0).inline());
  }

  @Test
  void aClaimLeavesABunchOfMuchYoungerEventsForTheirTurnButTakesStragglers() {
    LoneNode node = node(1);
    for (int[] span : new int[][] {{0, 3}, {3, 2}, {5, 20}}) {
      node.call(node.put(span[0], span[1], 1));
      IntStream.range(0, 1_000 / Ticks.TICK_MS).forEach(tick -> node.tick());
    }
    Request claim = new Request.Claim(Queue.READY, 64, 10_000, 1, Selection.ALL);

    assertThat(((Reply.Claimed) node.call(claim)).grants()).hasSize(5);
    assertThat(((Reply.Claimed) node.call(claim)).grants()).hasSize(20);
  }

  @Test
  void actionsThatHaveYetToCommitAreBounded() {
    LoneNode node = node(1);
    Request act = new Request.Act(1, List.of(new Action(Action.Kind.RENEW, 1, 0, 1, "")));
    node.call(act);
    List<Reply> replies = node.callTogether(Collections.nCopies(3_000, act));
    assertThat(replies.get(0)).isInstanceOf(Reply.Answers.class);
    assertThat(replies.get(2_999)).isInstanceOf(Reply.Busy.class);
    assertThat(node.call(act)).isInstanceOf(Reply.Answers.class);
  }

  @Test
  void onePutBeginsNoMoreEventsThanTheIndexHasRoomFor() {
    LoneNode node = node(Limits.MAX_SUBDETECTORS);
    byte[] codes = ((Reply.Answers) node.call(node.put(0, Limits.MAX_BATCH_FRAGMENTS, 1))).codes();
    assertThat(codes).startsWith(Answer.SAVED.code()).endsWith(Answer.FULL.code());
    // At 80 KB an event, 16 MB of index hold about 200.
    assertThat(codes[200]).isEqualTo(Answer.FULL.code());
  }
}
