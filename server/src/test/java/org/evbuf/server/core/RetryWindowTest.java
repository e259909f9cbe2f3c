package org.evbuf.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.server.fuzz.LoneNode;
import org.junit.jupiter.api.Test;

/** The node has memory for 340 deleted events. Of its two groups, only one gets any. */
class RetryWindowTest {
  private static final int GROUP = 1;
  private static final int WIDTH = 1 << 20;
  private static final RunSettings SETTINGS = RunSettings.of(1000).withRangeWidth(WIDTH);

  private final LoneNode node = LoneNode.formed((1 << 20) + (64 << 10), SETTINGS);

  @Test
  void aGroupMayUseTheMemoryThatOthersDoNot() {
    Action first = finish(1, 0);
    finishMany(1, 300);
    assertThat(answerTo(first)).isEqualTo(Answer.OK);
  }

  @Test
  void pastTheCapTheOldestGoFirstWhicheverTheirRun() {
    node.call(new Request.OpenRun(2, SETTINGS));
    Action oldest = finish(1, 0);
    finishMany(1, 330);
    Action recent = finish(2, 0);
    finishMany(330, 360);
    assertThat(answerTo(oldest)).isEqualTo(Answer.STALE_TOKEN);
    assertThat(answerTo(recent)).isEqualTo(Answer.OK);
  }

  private void finishMany(int from, int to) {
    for (int nth = from; nth < to; nth++) {
      finish(1, nth);
    }
  }

  /** Puts, claims and deletes the group's nth event of the run, and returns the delete. */
  private Action finish(long run, int nth) {
    RunRecord record = node.map().run(run).orElseThrow();
    boolean firstRange =
        node.map().deckOf(record)[node.map().placementOf(record).seatOf(0)] == GROUP;
    long event = (firstRange ? 0L : WIDTH) + nth;
    ByteBuf table = Unpooled.buffer();
    for (int subdetector = 0; subdetector < SETTINGS.subdetectors(); subdetector++) {
      FragmentTable.addRow(table, event, subdetector, 0, FragmentHasher.hash(new byte[0], 0, 0));
    }
    node.call(
        new Request.Put(
            GROUP, run, new Fragments(ByteBufUtil.getBytes(table), Unpooled.EMPTY_BUFFER)));
    Reply claimed = node.call(new Request.Claim(Queue.READY, 1, 10_000, 1, Selection.ALL));
    long token = ((Reply.Claimed) claimed).grants().get(0).token();
    Action delete = new Action(Action.Kind.DELETE, run, event, token, "");
    assertThat(answerTo(delete)).isEqualTo(Answer.OK);
    node.tick();
    return delete;
  }

  private Answer answerTo(Action action) {
    return Answer.of(
        ((Reply.Answers) node.call(new Request.Act(GROUP, List.of(action)))).codes()[0]);
  }
}
