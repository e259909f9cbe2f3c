package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.HeldPut;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Run 1 has blocks of 100. */
class EndingWaitsTest {
  private final ModelCluster cluster = ModelCluster.formed(3);
  private EndingWaits waits = new EndingWaits(0);
  private long nowMs;
  private boolean busy;
  private List<HeldPut> held = List.of();

  @BeforeEach
  void open() {
    cluster.order(new Request.OpenRun(1, RunSettings.of(2).withBlockSize(100)));
  }

  private static Ending ofRun(int waitMs) {
    return Ending.ofRun(150, Duration.ofMillis(waitMs));
  }

  private void order(Ending ending) {
    Reply.Run reply = (Reply.Run) cluster.order(new Request.End(1, ending));
    waits.onOrder(ending, reply.run(), nowMs);
  }

  private List<Request.ToController> closesAfter(int ms) {
    waits.follow(cluster.map, nowMs);
    nowMs += ms;
    waits.tick(cluster.map, nowMs, () -> held, run -> busy);
    return waits.dueCloses(cluster.map);
  }

  @Test
  void aNewOwnerGivesTheLongestWaitThoughItFirstGetsAShorterRepeat() {
    order(ofRun(2_000));
    waits = new EndingWaits(0);
    order(ofRun(100));
    assertThat(closesAfter(1_999)).isEmpty();
    assertThat(closesAfter(1)).containsExactly(new Request.CloseRun(1));
  }

  @Test
  void theTimeBeforeARepeatIsNoPartOfItsWait() {
    order(ofRun(1_000));
    assertThat(closesAfter(0)).isEmpty();
    nowMs += 2_000;
    order(ofRun(1_000));
    assertThat(closesAfter(999)).isEmpty();
    assertThat(closesAfter(1)).containsExactly(new Request.CloseRun(1));
  }

  @Test
  void aCloseThatIsDueWaitsForAnEarlierBlockThatHasJustBeenEnded() {
    order(ofRun(100));
    assertThat(closesAfter(100)).containsExactly(new Request.CloseRun(1));
    order(Ending.ofBlock(0, 50, Duration.ofSeconds(1)));
    assertThat(waits.dueCloses(cluster.map)).isEmpty();
    assertThat(closesAfter(1_000))
        .containsExactly(new Request.CloseBlock(1, 0), new Request.CloseRun(1));
  }

  private void hearOfHeld(long event) {
    held = List.of(new HeldPut(1, event));
  }

  /** In whole seconds, and at most a minute. */
  private int secondsUntilAClose() {
    int seconds = 1;
    while (closesAfter(1_000).isEmpty() && seconds < 60) {
      seconds++;
    }
    return seconds;
  }

  @ParameterizedTest
  @CsvSource({"150, 60", "151, 3"})
  void onlyAPutThatTheCloseWouldShutOutHoldsItUp(long event, int seconds) {
    hearOfHeld(event);
    order(ofRun(3_000));
    assertThat(secondsUntilAClose()).isEqualTo(seconds);
  }

  @Test
  void aLaterBlocksPutDoesNotHoldABlockUp() {
    hearOfHeld(100);
    order(Ending.ofBlock(0, Ending.ANY_EVENT, Duration.ofSeconds(3)));
    assertThat(secondsUntilAClose()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"14, 60", "15, 17"})
  void theSignalSpeaksForReadoutsOnlyUntilTheyCan(int level, int seconds) {
    cluster.map = cluster.map.raisedTo(level, level);
    busy = true;
    order(ofRun(3_000));
    assertThat(secondsUntilAClose()).isEqualTo(seconds);
  }
}
