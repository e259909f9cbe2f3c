package org.evbuf.server.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.stream.IntStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.server.fuzz.LoneNode;
import org.evbuf.server.support.Ticks;
import org.junit.jupiter.api.Test;

/** Puts that the client library would have refused itself. */
class InvalidFragmentTest {
  private static final byte[] VALUE = "the one that rots".getBytes(UTF_8);

  private final LoneNode node =
      LoneNode.formed(64 << 10, RunSettings.of(1).withRangeWidth(1 << 20));
  private final int group = node.put(0, 1, 0).group();

  @Test
  void aFullGroupUnderRepairRefusesASubdetectorThatTheRunLacks() {
    assertThat(put(0, 0, VALUE)).isEqualTo(Answer.SAVED);
    long event = 1;
    while (put(event, 0, new byte[8_000]) == Answer.SAVED) {
      event++;
    }
    node.rot(VALUE);
    // Until the scrub has found it.
    IntStream.range(0, 40_000 / Ticks.TICK_MS).forEach(tick -> node.tick());
    assertThat(node.call(new Request.Read(group, 1, 0, 0, 0, 0, Selection.of(0), 0, 1 << 20)))
        .isNotInstanceOf(Reply.Page.class);
    assertThat(put(event, 0, VALUE)).isEqualTo(Answer.FULL);

    assertThat(put(0, 100, VALUE)).isEqualTo(Answer.INVALID);
  }

  private Answer put(long event, int subdetector, byte[] value) {
    ByteBuf table = Unpooled.buffer();
    FragmentTable.addRow(
        table, event, subdetector, value.length, FragmentHasher.hash(value, 0, value.length));
    Fragments fragments = new Fragments(ByteBufUtil.getBytes(table), Unpooled.wrappedBuffer(value));
    while (true) {
      byte code = ((Reply.Answers) node.call(new Request.Put(group, 1, fragments))).codes()[0];
      if (code != Reply.Answers.AGAIN) {
        return Answer.of(code);
      }
      node.tick();
    }
  }
}
