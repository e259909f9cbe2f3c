package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClaimPacerTest {
  private final ClaimPacer pacer = new ClaimPacer();

  @Test
  void oneQuickReplyOpensAFastLinkAndSmallOnesLeaveItOpen() {
    pacer.onReply(12, 960_000, 10);
    pacer.onReply(1, 100, 500);
    assertThat(pacer.calls()).isEqualTo(16);
    assertThat(pacer.events()).isEqualTo(48);
  }

  @Test
  void aTrickleDoesNotOpenASlowLinkToTheNextBurst() {
    for (int reply = 0; reply < 100; reply++) {
      pacer.onReply(1, 80_000, 53);
    }
    assertThat(pacer.calls()).isOne();
    assertThat(pacer.events()).isEqualTo(13);
  }

  @Test
  void aLinkThatTurnsSlowGetsOneSmallClaimAtATime() {
    pacer.onReply(48, 3_840_000, 10);
    pacer.onReply(1, 4_000_000, 2_700);
    assertThat(pacer.calls()).isOne();
    assertThat(pacer.events()).isOne();
  }

  @Test
  void aBacklogOfTinyEventsGetsEveryCall() {
    for (int reply = 0; reply < 20; reply++) {
      pacer.onReply(pacer.events(), 100L * pacer.events(), 50);
    }
    assertThat(pacer.calls()).isEqualTo(16);
  }
}
