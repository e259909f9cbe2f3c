package org.evbuf.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.Supplier;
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
import org.evbuf.protocol.net.Link;
import org.evbuf.server.fuzz.LoneNode;
import org.evbuf.server.support.Ticks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The node has a share for 340 deleted events, and lends room for 170 more. Of its two groups, only
 * one gets any.
 */
class RetryWindowTest {
  private static final int GROUP = 1;
  private static final int WIDTH = 1 << 20;
  private static final RunSettings SETTINGS = RunSettings.of(1000).withRangeWidth(WIDTH);
  private static final int SEGMENT_BYTES = (1 << 20) + (64 << 10);

  private LoneNode node = LoneNode.formed(SEGMENT_BYTES, SETTINGS);
  private int nowMs;

  @Test
  void aGroupMayUseTheMemoryThatOthersDoNot() {
    Action first = finish(1, 0);
    finishMany(1, 470);
    pass(16_000);
    assertThat(answerTo(first)).isEqualTo(Answer.OK);
  }

  @Test
  void pastTheCapTheOldestGoFirstWhicheverTheirRun() {
    node.call(new Request.OpenRun(2, SETTINGS));
    Action oldest = finish(1, 0);
    finishMany(1, 500);
    Action recent = finish(2, 0);
    finishMany(500, 530);
    pass(16_000);
    assertThat(answerTo(oldest)).isEqualTo(Answer.FINISHED);
    assertThat(answerTo(recent)).isEqualTo(Answer.OK);
  }

  @Test
  void aWindowBelowTheDefaultIsNotCutShortThoughItsEventsAreTheOldest() {
    node.call(new Request.OpenRun(2, withWindow(60_000)));
    Action oldest = finish(2, 0);
    Action ofDefaultRun = finish(1, 0);
    finishMany(1, 570);
    pass(50_000);
    assertThat(answerTo(ofDefaultRun)).isEqualTo(Answer.FINISHED);
    assertThat(answerTo(oldest)).isEqualTo(Answer.OK);
    assertThat(put(2, 0)).isEqualTo(Answer.SAVED);
  }

  @ParameterizedTest
  @CsvSource({"300000, 15000", "360000, 360000", "60000, 60000"})
  void lackOfMemoryHoldsBackNewEventsRatherThanCutTheShortestWindow(int windowMs, int shortestMs) {
    node = LoneNode.formed(SEGMENT_BYTES, withWindow(windowMs));
    Action first = finish(1, 0);
    int nth = 1;
    while (savesAtLast(nth)) {
      finish(1, nth++);
      assertThat(nth).as("deleted events in the node's whole memory").isLessThan(1400);
    }
    assertThat(put(1, nth)).isEqualTo(Answer.FULL);
    int fullMs = nowMs;
    pass(shortestMs - 500 - nowMs);
    assertThat(savesAtLast(nth)).isFalse();
    assertThat(put(1, nth)).isEqualTo(Answer.FULL);
    assertThat(answerTo(first)).isEqualTo(Answer.OK);
    pass(fullMs + shortestMs - nowMs + Math.max(1_000, shortestMs / 60));
    assertThat(put(1, nth)).isEqualTo(Answer.SAVED);
  }

  /** An event that has been refused twice may be granted room in the reserve. */
  private boolean savesAtLast(int nth) {
    for (int sends = 0; sends < 3; sends++) {
      if (put(1, nth) == Answer.SAVED) {
        return true;
      }
      tick();
    }
    return false;
  }

  /** Each event has one empty fragment of many, so its index is all that it stores. */
  @ParameterizedTest
  @ValueSource(ints = {128, 384})
  void aDiskThatABurstFillsWithDeletedEventsEmptiesItself(int segmentKib) {
    node = LoneNode.formed(segmentKib << 10, SETTINGS.withIncompleteAfterMs(1));
    for (int round = 0; round < 60; round++) {
      node.call(node.put(100L * round, 100, 0));
      pass(4 * Ticks.TICK_MS);
      Reply reply = node.call(new Request.Claim(Queue.READY, 256, 10_000, 1, Selection.NONE));
      if (reply instanceof Reply.Claimed claimed && !claimed.grants().isEmpty()) {
        List<Action> deletes =
            claimed.grants().stream()
                .map(grant -> new Action(Action.Kind.DELETE, 1, grant.event(), grant.token(), ""))
                .toList();
        assertThat(node.call(new Request.Act(claimed.group(), deletes)))
            .isInstanceOf(Reply.Answers.class);
      }
    }
    pass(20_000);
    assertThat(((Reply.Answers) node.call(node.put(6000, 1, 0))).codes())
        .containsExactly(Answer.SAVED.code());
  }

  private static RunSettings withWindow(int windowMs) {
    return new RunSettings(SETTINGS.subdetectors(), WIDTH, 0, SETTINGS.fullAfterMs(), windowMs, 10)
        .withRetryWindowGivingWay(windowMs == SETTINGS.retryWindowMs());
  }

  private void pass(int durationMs) {
    for (int ms = 0; ms < durationMs; ms += Ticks.TICK_MS) {
      tick();
    }
  }

  private void tick() {
    node.tick();
    nowMs += Ticks.TICK_MS;
  }

  private void finishMany(int from, int to) {
    for (int nth = from; nth < to; nth++) {
      finish(1, nth);
    }
  }

  /** The group's nth event of the run. */
  private long event(long run, int nth) {
    RunRecord record = node.map().run(run).orElseThrow();
    boolean firstRange =
        node.map().groupListOf(record)[node.map().placementOf(record).slotOf(0)] == GROUP;
    return (firstRange ? 0L : WIDTH) + nth;
  }

  /** Puts a whole event, for as long as the node asks for it again. */
  private Answer put(long run, int nth) {
    long event = event(run, nth);
    ByteBuf table = Unpooled.buffer();
    for (int subdetector = 0; subdetector < SETTINGS.subdetectors(); subdetector++) {
      FragmentTable.addRow(table, event, subdetector, 0, FragmentHasher.hash(new byte[0], 0, 0));
    }
    Fragments fragments = new Fragments(ByteBufUtil.getBytes(table), Unpooled.EMPTY_BUFFER);
    Link link = node.connect();
    while (true) {
      Supplier<Reply> reply = node.ask(link, new Request.Put(GROUP, run, fragments));
      while (reply.get() == null) {
        tick();
      }
      byte code = ((Reply.Answers) reply.get()).codes()[0];
      if (code != Reply.Answers.AGAIN) {
        return Answer.of(code);
      }
      tick();
    }
  }

  /** Puts, claims and deletes an event, and returns the delete. */
  private Action finish(long run, int nth) {
    assertThat(put(run, nth)).isEqualTo(Answer.SAVED);
    Reply claimed = node.call(new Request.Claim(Queue.READY, 1, 10_000, 1, Selection.ALL));
    long token = ((Reply.Claimed) claimed).grants().get(0).token();
    Action delete = new Action(Action.Kind.DELETE, run, event(run, nth), token, "");
    assertThat(answerTo(delete)).isEqualTo(Answer.OK);
    if (nth % 4 == 0) {
      tick();
    }
    return delete;
  }

  private Answer answerTo(Action action) {
    return Answer.of(
        ((Reply.Answers) node.call(new Request.Act(GROUP, List.of(action)))).codes()[0]);
  }
}
