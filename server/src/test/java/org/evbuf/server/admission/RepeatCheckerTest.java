package org.evbuf.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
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
import org.junitpioneer.jupiter.ExpectedToFail;

/** Repeats of fragments that have left their node's memory. */
class RepeatCheckerTest {
  private static final byte SAVED = Answer.SAVED.code();
  private static final byte UNVERIFIED = Reply.Answers.UNVERIFIED;
  private static final int VALUE_BYTES = 200_000;

  /** More than are read at once. */
  private static final int EVENTS = 30;

  private static final int LAST = EVENTS - 1;

  /** Still in memory. */
  private static final int NEWEST = EVENTS + 14;

  private final LoneNode node =
      LoneNode.formed(512 << 10, RunSettings.of(1).withRangeWidth(1 << 20));
  private final int group = node.put(0, 1, 0).group();

  RepeatCheckerTest() {
    for (int event = 0; event < EVENTS + 15; event++) {
      assertThat(codeOf(node.call(put(event)))).isEqualTo(SAVED);
    }
  }

  @Test
  void aRepeatFindsDamageThatNobodyKnewOfAndMendsIt() {
    rot(LAST);

    assertThat(codeOf(node.call(put(LAST)))).isEqualTo(UNVERIFIED);
    assertThat(codeOf(node.call(put(LAST)))).isEqualTo(SAVED);
    Request read = new Request.Read(group, 1, LAST, 0, LAST, 0, Selection.ALL, 0, 1 << 20);
    assertThat(ByteBufUtil.getBytes(((Reply.Page) node.call(read)).fragments().values()))
        .isEqualTo(valueOf(LAST));
  }

  @Test
  void aLoneRepeatWaitsForItsReadHoweverSlowThatIs() {
    rot(LAST);
    node.stallDisk(true);
    Supplier<Reply> first = ask(put(LAST));
    pass(400);
    Supplier<Reply> second = ask(put(0));
    node.stallDisk(false);

    assertThat(codeOf(first.get())).isEqualTo(UNVERIFIED);
    assertThat(codeOf(second.get())).isEqualTo(SAVED);
  }

  @Test
  void itsLabelStandsForItOnlyOnceTheCopyHasBeenRead() {
    node.stallDisk(true);
    ask(put(0, 11));
    Request compare =
        new Request.Compare(group, 1, put(0).fragments().table(), 11, Request.Age.NEW, List.of());

    assertThat(codeOf(ask(compare).get())).isEqualTo(Reply.Answers.ALIKE);
    node.stallDisk(false);
    assertThat(codeOf(ask(compare).get())).isEqualTo(SAVED);
  }

  @Test
  void aMassResendWaitsItsTurnAndFindsItsOneDamagedCopy() {
    rot(LAST);

    List<Byte> codes = resendAllWhileTheDiskStalls(0);

    assertThat(codes.subList(0, LAST)).containsOnly(SAVED);
    assertThat(codes.get(LAST)).isEqualTo(UNVERIFIED);
  }

  @Test
  void oneThatOutrunsTheDiskIsAnsweredWithoutIt() {
    assertThat(resendAllToAStalledDisk(400).stream().map(reply -> codeOf(reply.get())))
        .containsOnly(SAVED);
  }

  @Test
  void unlessDamageHasLatelyBeenFound() {
    rot(0);
    node.call(put(0));
    node.call(put(0));
    rot(LAST);

    assertThat(resendAllWhileTheDiskStalls(400).get(LAST)).isEqualTo(UNVERIFIED);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/mass-resend-passes-over-rot.md",
      withExceptions = AssertionError.class)
  void theFirstDamageIsFoundThoughTheDiskIsOutrun() {
    rot(LAST);

    assertThat(resendAllWhileTheDiskStalls(400).get(LAST)).isEqualTo(UNVERIFIED);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/repeat-trusts-the-copy-in-memory.md",
      withExceptions = AssertionError.class)
  void aRepeatMendsTheDiskThoughTheCopyInMemoryIsIntact() {
    rot(NEWEST);
    node.call(put(NEWEST));
    assertThat(codeOf(node.call(put(NEWEST)))).isEqualTo(SAVED);
    for (int later = 1; later <= 15; later++) {
      assertThat(codeOf(node.call(put(NEWEST + later)))).isEqualTo(SAVED);
    }

    assertThat(codeOf(node.call(put(NEWEST)))).as("once it has left memory").isEqualTo(SAVED);
  }

  private List<Byte> resendAllWhileTheDiskStalls(int stallMs) {
    List<Supplier<Reply>> replies = resendAllToAStalledDisk(stallMs);
    node.stallDisk(false);
    return replies.stream().map(reply -> codeOf(reply.get())).toList();
  }

  /** The last goes so much later than the others. */
  private List<Supplier<Reply>> resendAllToAStalledDisk(int laterMs) {
    node.stallDisk(true);
    List<Supplier<Reply>> replies = new ArrayList<>();
    for (int event = 0; event < EVENTS; event++) {
      pass(event == LAST ? laterMs : 0);
      replies.add(ask(put(event)));
    }
    return replies;
  }

  private Supplier<Reply> ask(Request request) {
    return node.ask(node.connect(), request);
  }

  private void pass(int ms) {
    for (int passedMs = 0; passedMs < ms; passedMs += Ticks.TICK_MS) {
      node.tick();
    }
  }

  private void rot(int event) {
    node.rot(Arrays.copyOfRange(valueOf(event), VALUE_BYTES / 2, VALUE_BYTES / 2 + 16));
  }

  private Request put(int event, long label) {
    return new Request.Put(group, 1, put(event).fragments(), label, Request.Age.NEW, List.of(), 0);
  }

  private Request.Put put(int event) {
    byte[] value = valueOf(event);
    byte[] table = new byte[FragmentTable.ROW_BYTES];
    FragmentTable.setRow(table, 0, event, 0, 0, value.length, FragmentHasher.checksum(value));
    return new Request.Put(group, 1, new Fragments(table, Unpooled.wrappedBuffer(value)));
  }

  private static byte[] valueOf(int event) {
    byte[] value = new byte[VALUE_BYTES];
    new SplittableRandom(event).nextBytes(value);
    return value;
  }

  private static byte codeOf(Reply reply) {
    return ((Reply.Answers) reply).codes()[0];
  }
}
