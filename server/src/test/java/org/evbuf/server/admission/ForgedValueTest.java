package org.evbuf.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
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

/** Puts of a value that was made to have the saved one's length and hash. */
class ForgedValueTest {
  private static final byte SAVED = Answer.SAVED.code();
  private static final byte CONFLICT = Answer.CONFLICT.code();
  private static final byte ALIKE = Reply.Answers.ALIKE;

  private static final byte[] FIRST = colliding(0);
  private static final byte[] FORGED = colliding(1);

  private LoneNode node = LoneNode.formed(64 << 10, RunSettings.of(1).withRangeWidth(1 << 20));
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
  void soIsOneInTheFirstsBatch() {
    assertThat(call(put(FIRST, FORGED, FIRST))).containsExactly(SAVED, CONFLICT, SAVED);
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
    assertThat(codes(second.get())).containsExactly(CONFLICT);
  }

  @Test
  void noConflictWaitsForTheDisk() {
    saveOnDiskOnly();
    node.stallDisk(true);

    assertThat(codes(node.ask(node.connect(), put(FORGED)).get())).containsExactly(CONFLICT);
  }

  @Test
  void norDoesARepeatWhoseCopyIsInMemory() {
    call(put(FIRST));
    node.stallDisk(true);

    assertThat(codes(node.ask(node.connect(), put(FORGED, FIRST)).get()))
        .containsExactly(CONFLICT, SAVED);
  }

  @Test
  void onlyTheFirstValueMendsADamagedCopy() {
    saveOnDiskOnly();
    node.rot(FIRST);
    Request read = new Request.Read(group, 1, 0, 0, 0, 0, Selection.ALL, 0, 1 << 20);
    assertThat(node.call(read)).isNotInstanceOf(Reply.Page.class);

    assertThat(call(put(FORGED))).containsExactly(CONFLICT);
    assertThat(node.call(read)).isNotInstanceOf(Reply.Page.class);
    assertThat(call(put(FIRST))).containsExactly(SAVED);
    assertThat(ByteBufUtil.getBytes(((Reply.Page) node.call(read)).fragments().values()))
        .isEqualTo(FIRST);
  }

  @Test
  void aForgedValueOfADeletedEventConflicts() {
    call(put(FIRST));
    deleteTheEvent();

    assertThat(call(put(FORGED, FIRST))).containsExactly(CONFLICT, SAVED);
  }

  @Test
  void aHashAloneProvesNoRepeat() {
    call(put(FIRST));

    assertThat(call(compare(FORGED, FIRST, new byte[32], new byte[5])))
        .containsExactly(ALIKE, ALIKE, CONFLICT, CONFLICT);
    deleteTheEvent();
    assertThat(call(compare(FORGED, FIRST, new byte[32], new byte[5])))
        .containsExactly(ALIKE, ALIKE, ALIKE, CONFLICT);
  }

  @Test
  void anEmptyValueNeedsNoProof() {
    call(put(new byte[0]));

    assertThat(call(compare(new byte[0]))).containsExactly(SAVED);
  }

  @Test
  void aLabelStandsForTheValueThatCameWithIt() {
    assertThat(call(labelled(put(FIRST), 11))).containsExactly(SAVED);
    assertThat(call(labelled(put(FORGED), 22))).containsExactly(CONFLICT);
    deleteTheEvent();

    assertThat(call(compare(11, FIRST))).containsExactly(SAVED);
    assertThat(call(compare(22, FORGED))).containsExactly(CONFLICT);
    assertThat(call(compare(33, FIRST))).containsExactly(ALIKE);
    assertThat(call(compare(11, FORGED, FIRST))).containsExactly(ALIKE, ALIKE);
  }

  @Test
  void aFragmentFromBeforeFingerprintsIsComparedWithItsCopy() throws IOException {
    upgrade();
    assertThat(call(compare(FIRST))).containsExactly(ALIKE);

    node.stallDisk(true);
    Supplier<Reply> reply = node.ask(node.connect(), put(FORGED, FIRST));
    assertThat(reply.get()).isNull();
    assertThat(call(put(new byte[5]))).containsExactly(CONFLICT);

    node.stallDisk(false);
    assertThat(codes(reply.get())).containsExactly(CONFLICT, SAVED);
  }

  @Test
  void itsDamagedCopyMakesNoConflictAndIsMended() throws IOException {
    upgrade();
    node.rot(FIRST);

    assertThat(call(put(FIRST))).containsExactly(Reply.Answers.UNVERIFIED);
    assertThat(call(put(FIRST))).containsExactly(SAVED);
    assertThat(call(put(FORGED))).containsExactly(CONFLICT);
  }

  /** The sample is the disk of a node of 0.16.0, after {@link #saveOnDiskOnly}. */
  private void upgrade() throws IOException {
    try (InputStream disk =
        new GZIPInputStream(getClass().getResourceAsStream("/lone-node-format-13.gz"))) {
      node = new LoneNode(disk.readAllBytes());
    }
    assertThat(call(node.put(61, 1, 1))).containsExactly(SAVED);
  }

  private void deleteTheEvent() {
    Request claim = new Request.Claim(Queue.READY, 1, 10_000, 1, Selection.of());
    long token = ((Reply.Claimed) node.call(claim)).grants().get(0).token();
    call(new Request.Act(group, List.of(new Action(Action.Kind.DELETE, 1, 0, token, ""))));
  }

  private static Request labelled(Request.Put put, long label) {
    return new Request.Put(put.group(), put.run(), put.fragments(), label, put.age(), List.of(), 0);
  }

  private Request compare(byte[]... values) {
    return compare(Request.Put.NO_LABEL, values);
  }

  private Request compare(long label, byte[]... values) {
    byte[] table = put(values).fragments().table();
    return new Request.Compare(group, 1, table, label, Request.Age.NEW, List.of());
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
