package org.evbuf.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.server.fuzz.LoneNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class JoinedPutsTest {
  private static final byte SAVED = Answer.SAVED.code();

  private final LoneNode node = LoneNode.formed(1 << 20, RunSettings.of(1).withRangeWidth(1 << 20));
  private final int group = node.put(0, 1, 0).group();

  @BeforeEach
  void beginTheRun() {
    assertThat(codesOf(node.call(node.put(1000, 1, 1)))).containsExactly(SAVED);
  }

  @Test
  void aRoundsFurtherPutsShareAnEntry() {
    long before = lastIndex();
    List<Request> puts = new ArrayList<>();
    for (int event = 0; event < 20; event++) {
      puts.add(node.put(event, 1, 100));
    }

    assertThat(node.callTogether(puts)).allMatch(reply -> codesOf(reply)[0] == SAVED);
    assertThat(lastIndex() - before).isEqualTo(2);
  }

  @Test
  void eachGetsItsOwnAnswers() {
    List<Reply> replies =
        node.callTogether(
            List.of(
                node.put(0, 1, 10), node.put(1, 2, 10), node.put(2, 3, 11), node.put(4, 1, 11)));

    assertThat(replies.stream().map(JoinedPutsTest::codesOf))
        .containsExactly(
            new byte[] {SAVED},
            new byte[] {SAVED, SAVED},
            new byte[] {Answer.CONFLICT.code(), SAVED, SAVED},
            new byte[] {SAVED});
  }

  /** Some are too large to join, and the others fill several entries. */
  @Test
  void valuesOfAnySizeKeepTheirKeys() {
    Random random = new Random(1);
    List<byte[]> values = new ArrayList<>();
    List<Request> puts = new ArrayList<>();
    for (int event = 0; event < 60; event++) {
      byte[] value = new byte[event % 25 == 7 ? 200_000 : random.nextInt(40_000)];
      random.nextBytes(value);
      values.add(value);
      puts.add(put(event, value));
    }
    assertThat(node.callTogether(puts)).allMatch(reply -> codesOf(reply)[0] == SAVED);

    for (int event = 0; event < values.size(); event++) {
      assertThat(read(event)).isEqualTo(values.get(event));
    }
  }

  private Request.Put put(long event, byte[] value) {
    byte[] table = new byte[FragmentTable.ROW_BYTES];
    FragmentTable.setRow(
        table, 0, event, 0, value.length, FragmentHasher.hash(value, 0, value.length));
    return new Request.Put(group, 1, new Fragments(table, Unpooled.wrappedBuffer(value)));
  }

  private byte[] read(long event) {
    Request.Read read = new Request.Read(group, 1, event, 0, event, 0, Selection.ALL, 0, 1 << 20);
    return ByteBufUtil.getBytes(((Reply.Page) node.call(read)).fragments().values());
  }

  private long lastIndex() {
    return ((Reply.Description) node.call(new Request.Describe()))
        .report().replicas().stream()
            .filter(replica -> replica.group() == group)
            .findFirst()
            .orElseThrow()
            .lastIndex();
  }

  private static byte[] codesOf(Reply reply) {
    return ((Reply.Answers) reply).codes();
  }
}
