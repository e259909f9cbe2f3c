package org.evbuf.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.net.MemoryBudget;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.support.ByteLimits;
import org.junit.jupiter.api.Test;

/** When the rest of a put goes back to its client, which then sends its payload a second time. */
class PutRestsTest {
  private static final long NOW_MS = 100_000;
  private static final int LONG_MS = 4 * PutQueue.STUCK_MS;

  private static boolean goesBack(int queuedMs, int vainBeforeMs) {
    ByteBuf table = Unpooled.buffer();
    FragmentTable.addRow(table, 0, 0, 1, 0);
    Fragments one = new Fragments(ByteBufUtil.getBytes(table), Unpooled.wrappedBuffer(new byte[1]));
    List<Reply> replies = new ArrayList<>();
    ArrivedPut rest =
        new ArrivedPut(
            new ClientSession(null, null),
            new Request.Put(1, 1, one),
            replies::add,
            NOW_MS - queuedMs);
    rest.progressMs = rest.arrivedMs - vainBeforeMs;
    PutRests rests =
        new PutRests(
            new MemoryBudget(ByteLimits.DEFAULT.budgetBytes()),
            new SaveRate(ByteLimits.DEFAULT, () -> 0),
            () -> NOW_MS,
            (queue, put) -> {});
    byte[] codes = {Reply.Answers.AGAIN};

    rests.keepRestOf(null, rest, codes, false);
    rest.reply(new Reply.Answers(codes, 0, ""));

    assertThat(rests.anyWaitOf(1)).isEqualTo(replies.isEmpty());
    return !replies.isEmpty();
  }

  @Test
  void itGoesBackOnceItsTriesHaveLongGotNowhere() {
    assertThat(goesBack(0, LONG_MS)).isTrue();
    assertThat(goesBack(LONG_MS, LONG_MS)).isTrue();
  }

  @Test
  void butNotForOneLongWaitInTheQueue() {
    assertThat(goesBack(LONG_MS, 1)).isFalse();
  }
}
