package org.evbuf.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.server.fuzz.LoneNode;
import org.junit.jupiter.api.Test;

/** Small calls that ask for a great deal of memory, all in one turn. */
class BurstTest {
  private static final int SEGMENT_BYTES = (1 << 20) + (64 << 10);

  private static LoneNode node(int subdetectors) {
    return LoneNode.formed(SEGMENT_BYTES, RunSettings.of(subdetectors).withRangeWidth(1 << 20));
  }

  /** Subdetector 0 of consecutive events. */
  private static Request put(LoneNode node, long firstEvent, int events, int length) {
    ByteBuf table = Unpooled.buffer();
    long hash = FragmentHasher.hash(new byte[length], 0, length);
    for (int i = 0; i < events; i++) {
      FragmentTable.addRow(table, firstEvent + i, 0, length, hash);
    }
    RunRecord run = node.map().run(1).orElseThrow();
    return new Request.Put(
        node.map().deckOf(run)[node.map().placementOf(run).seatOf(firstEvent)],
        1,
        new Fragments(
            ByteBufUtil.getBytes(table), Unpooled.wrappedBuffer(new byte[events * length])));
  }

  @Test
  void claimsThatCommitTogetherAllStandButOnlySomeCarryTheirBacklog() {
    int events = 50;
    LoneNode node = node(1);
    for (int event = 0; event < events; event++) {
      assertThat(((Reply.Answers) node.call(put(node, event, 1, 1 << 20))).codes())
          .containsOnly(Answer.SAVED.code());
    }
    Request claim = new Request.Claim(Queue.READY, 1, 10_000, 1, Selection.ALL);
    List<Reply.Claimed> replies =
        node.callTogether(Collections.nCopies(events, claim)).stream()
            .map(Reply.Claimed.class::cast)
            .toList();
    assertThat(replies).allMatch(reply -> reply.grants().size() == 1);
    assertThat(replies.stream().filter(reply -> reply.grants().get(0).inline()).count())
        .as("megabytes read from disk at once")
        .isBetween(1L, 40L);
  }

  @Test
  void aClaimLeavesABunchOfMuchYoungerEventsForTheirTurnButTakesStragglers() {
    LoneNode node = node(1);
    for (int[] span : new int[][] {{0, 3}, {3, 2}, {5, 20}}) {
      node.call(put(node, span[0], span[1], 1));
      IntStream.range(0, 1_000 / NodeCore.TICK_MS).forEach(tick -> node.tick());
    }
    Request claim = new Request.Claim(Queue.READY, 64, 10_000, 1, Selection.ALL);

    assertThat(((Reply.Claimed) node.call(claim)).grants()).hasSize(5);
    assertThat(((Reply.Claimed) node.call(claim)).grants()).hasSize(20);
  }

  @Test
  void aRetryIsAnsweredEvenIfTheRestOfItsBatchMustWaitForCredit() {
    int length = 1 << 19;
    LoneNode node = node(1);
    node.call(put(node, 0, 1, length));
    List<Request> puts = new ArrayList<>();
    for (int event = 100; event < 150; event++) {
      puts.add(put(node, event, 1, length));
    }
    puts.add(put(node, 0, 2, length));
    List<Reply> replies = node.callTogether(puts);
    assertThat(replies.get(49)).isEqualTo(Refusals.NO_ROOM);
    assertThat(((Reply.Answers) replies.get(50)).codes())
        .containsExactly(Answer.SAVED.code(), Reply.Answers.AGAIN);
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
    byte[] codes = ((Reply.Answers) node.call(put(node, 0, Limits.MAX_BATCH_FRAGMENTS, 1))).codes();
    assertThat(codes).startsWith(Answer.SAVED.code()).endsWith(Reply.Answers.AGAIN);
    // At 80 KB an event, 16 MB of index hold about 200.
    assertThat(codes[200]).isEqualTo(Reply.Answers.AGAIN);
  }
}
