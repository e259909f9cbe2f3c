package org.evbuf.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.server.fuzz.LoneNode;
import org.junit.jupiter.api.Test;

/** A worker's lease is running, so the read of its event must not wait behind new claims. */
class ClaimedReadTest {
  private static final int LENGTH = 1 << 19;

  private final LoneNode node = LoneNode.formed(8 << 20, RunSettings.of(1).withRangeWidth(1 << 20));

  /** Null while the read waits. */
  private Reply read(long token) {
    int group = node.put(0, 1, 0).group();
    Request read = new Request.Read(group, 1, 0, 0, 0, 0, Selection.ALL, token, LENGTH);
    return node.ask(node.connect(), read).get();
  }

  @Test
  void aReadByTokenNeverWaitsForRoom() {
    node.call(node.put(0, 1, LENGTH));
    Request claim = new Request.Claim(Queue.READY, 1, 10_000, 1, Selection.of());
    long token = ((Reply.Claimed) node.call(claim)).grants().get(0).token();
    assertThat(read(0)).isInstanceOf(Reply.Page.class);
    node.stallDisk(true);
    for (int event = 1; event <= 40; event++) {
      node.ask(node.connect(), node.put(event, 1, LENGTH));
    }

    for (int i = 0; i < 100; i++) {
      assertThat(read(token)).as("read %d by token", i).isInstanceOf(Reply.Page.class);
    }
    assertThat(read(0)).as("a read without a claim").isNull();
  }
}
