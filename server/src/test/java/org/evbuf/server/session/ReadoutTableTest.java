package org.evbuf.server.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.tuple;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.ReadoutReport;
import org.evbuf.protocol.ReadoutReport.Counts;
import org.evbuf.protocol.ReadoutReport.Progress;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Sender;
import org.junit.jupiter.api.Test;

class ReadoutTableTest {
  private static final byte SAVED = Answer.SAVED.code();
  private long nowMs;
  private int ownDelayMs;
  private final ReadoutTable table = new ReadoutTable(() -> nowMs);

  /** A message of ten bytes for each of the events from 0 on, which gets these answers. */
  private void put(List<Sender> senders, long waitedMs, byte... codes) {
    ByteBuf rows = Unpooled.buffer();
    for (int event = 0; event < codes.length; event++) {
      FragmentTable.addRow(rows, event, 3, 10, 0);
    }
    Fragments fragments =
        new Fragments(
            ByteBufUtil.getBytes(rows), Unpooled.wrappedBuffer(new byte[10 * codes.length]));
    Request.Put put = new Request.Put(1, 7, fragments, Request.Age.NEW, senders);
    Reply answers = new Reply.Answers(codes, 0, "");
    List<Reply> passedOn = new ArrayList<>();
    table.track(put, ownDelayMs, (run, all, row) -> waitedMs, passedOn::add).accept(answers);
    assertThat(passedOn).containsExactly(answers);
  }

  private void put(String name, long waitedMs) {
    put(List.of(new Sender(name, 1)), waitedMs, SAVED);
  }

  private List<ReadoutReport> listed() {
    return table.list(List.of(7L));
  }

  @Test
  void readoutsThatShareAMessageEachGetTheirOwnAnswers() {
    put(
        List.of(new Sender("a", 2), new Sender("b", 3)),
        0,
        SAVED,
        SAVED,
        SAVED,
        Answer.FULL.code(),
        Reply.Answers.AGAIN);
    assertThat(listed())
        .map(ReadoutReport::name, ReadoutReport::progress, ReadoutReport::total)
        .containsExactly(
            tuple("a", new Progress(0, 1, 1), new Counts(1, 2, 20, 0)),
            tuple("b", new Progress(2, 2, 4), new Counts(1, 1, 10, 1)));
    assertThat(table.list(List.of(8L))).isEmpty();
  }

  @Test
  void aReadoutThatBeginsEveryEventMayStillBeDelayedByItsLink() {
    ownDelayMs = 3_000;
    put("a", 0);
    assertThat(listed().get(0).ownDelayMs()).as("as it starts").isZero();
    for (int second = 0; second < 2; second++) {
      nowMs += 1_000;
      put("a", 0);
    }
    assertThat(listed().get(0))
        .returns(0, ReadoutReport::lagMs)
        .returns(3_000, ReadoutReport::ownDelayMs);
    nowMs += 4_000;
    assertThat(listed().get(0).ownDelayMs()).as("while its trigger pauses").isEqualTo(3_000);
    nowMs += 4_000;
    assertThat(listed().get(0).ownDelayMs()).as("once it has stopped").isZero();
  }

  @Test
  void oneStallIsNoLagAndAPauseEndsTheRateButNotTheLag() {
    for (long waitedMs : List.of(800L, 800L, 800L, 800L, 800L, 9_000L)) {
      put("a", waitedMs);
      nowMs += 1_000;
    }
    assertThat(listed().get(0).recent().saved()).isEqualTo(ReadoutReport.RECENT_SECONDS);
    nowMs += 60_000;
    assertThat(listed().get(0))
        .returns(Counts.NONE, ReadoutReport::recent)
        .returns(800, ReadoutReport::lagMs)
        .returns(61_000L, ReadoutReport::silentMs);
  }

  @Test
  void aFullTableForgetsTheReadoutThatWasHeardLongestAgo() {
    for (int i = 0; i < ReadoutReport.MOST_KEPT; i++) {
      put("steady", 0);
      put("passing " + i, 0);
    }
    assertThat(listed())
        .map(ReadoutReport::name)
        .hasSize(ReadoutReport.MOST_KEPT)
        .contains("steady")
        .doesNotContain("passing 0");
  }

  @Test
  void sendersCannotReachBeyondTheirMessage() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> put(List.of(new Sender("a", 2)), 0, SAVED));
  }
}
