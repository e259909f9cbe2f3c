package org.evbuf.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.server.fuzz.LoneNode;
import org.evbuf.server.support.Ticks;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Puts of a value that was made to have the saved one's length and hash. */
class ForgedValueTest {
  private static final String OPEN_BUG = "journal/bugs/forged-values-pass-as-identical.md";

  private static final byte SAVED = Answer.SAVED.code();
  private static final byte CONFLICT = Answer.CONFLICT.code();
  private static final byte UNVERIFIED = Reply.Answers.UNVERIFIED;

  private static final byte[] FIRST = colliding(0);
  private static final byte[] FORGED = colliding(1);

  private final LoneNode node =
      LoneNode.formed(64 << 10, RunSettings.of(1).withRangeWidth(1 << 20));
  private final int group = node.put(0, 1, 0).group();

  /** The first eight bytes are those of the hash's public secret, and cancel the next eight. */
  private static byte[] colliding(int variant) {
    byte[] value = Arrays.copyOf(HexFormat.of().parseHex("b8fe6c3923a44bbe"), 32);
    value[8] = (byte) variant;
    return value;
  }

  @Test
  void eachRepeatOfAHeldFragmentIsJudgedByItsBytes() {
    assertThat(put(FIRST).fragments().table()).isEqualTo(put(FORGED).fragments().table());
    assertThat(call(put(FIRST))).containsExactly(SAVED);

    assertThat(call(put(FORGED, FIRST, new byte[5], FORGED)))
        .containsExactly(CONFLICT, SAVED, CONFLICT, CONFLICT);
  }

  @Test
  void aForgedValueInTheFirstsBatchIsJudgedWhenItIsSentAgain() {
    assertThat(call(put(FIRST, FORGED, FIRST))).containsExactly(SAVED, UNVERIFIED, SAVED);

    assertThat(call(put(FORGED))).containsExactly(CONFLICT);
  }

  @Test
  void soIsOneThatComesWhileTheFirstIsInTheLog() {
    call(node.put(1, 1, 1));
    node.stallDisk(true);
    Supplier<Reply> first = node.ask(node.connect(), put(FIRST));
    Supplier<Reply> second = node.ask(node.connect(), put(FORGED));
    node.stallDisk(false);
    pass(1_000);

    assertThat(codes(first.get())).containsExactly(SAVED);
    assertThat(codes(second.get())).containsExactly(UNVERIFIED);
  }

  @Test
  void theReplyWaitsForACopyOnDiskAndNoOtherDoes() {
    saveOnDiskOnly();
    node.stallDisk(true);
    Supplier<Reply> reply = node.ask(node.connect(), put(FORGED, FIRST));
    assertThat(reply.get()).isNull();
    assertThat(call(put(new byte[5]))).containsExactly(CONFLICT);

    node.stallDisk(false);
    assertThat(codes(reply.get())).containsExactly(CONFLICT, SAVED);
  }

  @Test
  void aDamagedCopyMakesNoConflictAndIsMended() {
    saveOnDiskOnly();
    node.rot(FIRST);

    assertThat(call(put(FIRST))).containsExactly(UNVERIFIED);
    assertThat(call(put(FIRST))).containsExactly(SAVED);
    assertThat(call(put(FORGED))).containsExactly(CONFLICT);
  }

  @Test
  @ExpectedToFail(value = OPEN_BUG, withExceptions = AssertionError.class)
  void aForgedValueDoesNotMendADamagedCopy() {
    saveOnDiskOnly();
    node.rot(FIRST);
    call(put(FORGED));

    assertThat(call(put(FORGED))).doesNotContain(SAVED);
  }

  @Test
  @ExpectedToFail(value = OPEN_BUG, withExceptions = AssertionError.class)
  void aForgedValueOfADeletedEventConflicts() {
    call(put(FIRST));
    Request claim = new Request.Claim(Queue.READY, 1, 10_000, 1, Selection.of());
    long token = ((Reply.Claimed) node.call(claim)).grants().get(0).token();
    call(new Request.Act(group, List.of(new Action(Action.Kind.DELETE, 1, 0, token, ""))));

    assertThat(call(put(FORGED))).containsExactly(CONFLICT);
  }

  /** Later puts take its place in the node's memory. */
  private void saveOnDiskOnly() {
    assertThat(call(put(FIRST))).containsExactly(SAVED);
    for (int event = 1; event <= 60; event++) {
      assertThat(call(node.put(event, 1, 8_000))).containsExactly(SAVED);
    }
  }

  private void pass(int ms) {
    IntStream.range(0, ms / Ticks.TICK_MS).forEach(tick -> node.tick());
  }

  /** All are for event 0. */
  private Request.Put put(byte[]... values) {
    ByteBuf table = Unpooled.buffer();
    for (byte[] value : values) {
      FragmentTable.addRow(table, 0, 0, value.length, FragmentHasher.hash(value, 0, value.length));
    }
    return new Request.Put(
        group, 1, new Fragments(ByteBufUtil.getBytes(table), Unpooled.copiedBuffer(values)));
  }

  private byte[] call(Request request) {
    return codes(node.call(request));
  }

  private static byte[] codes(Reply reply) {
    return ((Reply.Answers) reply).codes();
  }
}
