package org.evbuf.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.evbuf.server.support.ByteLimits;
import org.junit.jupiter.api.Test;

class GroupCommitTest {
  private final GroupCommit groupCommit = new GroupCommit(ByteLimits.DEFAULT);
  private final List<Object> readouts = Stream.generate(Object::new).limit(40).toList();

  private void put(List<Object> senders, long nowMs) {
    for (Object readout : senders) {
      groupCommit.onPut(readout, nowMs);
      groupCommit.onProposed(4096, 0);
    }
  }

  private void getBusy() {
    for (int round = 0; round < 8; round++) {
      put(readouts, 3L * round);
      assertThat(groupCommit.takeRound(3L * round))
          .as("while it was quiet")
          .isEqualTo(GroupCommit.Round.AWAITED);
      assertThat(groupCommit.takeWrite()).isTrue();
    }
    groupCommit.tick();
  }

  @Test
  void aRoundGoesWhenTheLastReadoutHasSent() {
    getBusy();
    put(readouts.subList(0, 39), 30);
    assertThat(groupCommit.takeRound(30)).isEqualTo(GroupCommit.Round.NONE);
    assertThat(groupCommit.takeWrite()).isFalse();
    put(readouts.subList(39, 40), 30);
    assertThat(groupCommit.takeRound(30)).isEqualTo(GroupCommit.Round.AWAITED);
    assertThat(groupCommit.takeWrite()).isTrue();
  }

  @Test
  void aSilentReadoutDelaysTheOthersByTwoMilliseconds() {
    getBusy();
    put(readouts.subList(0, 39), 30);
    assertThat(groupCommit.dueMs()).isEqualTo(32);
  }

  @Test
  void putsThatTrickleInShareARoundForTenMilliseconds() {
    getBusy();
    for (int i = 0; i < 10; i++) {
      put(readouts.subList(i, i + 1), 30 + i);
      assertThat(groupCommit.takeRound(30 + i)).isEqualTo(GroupCommit.Round.NONE);
    }
    assertThat(groupCommit.takeRound(40)).isEqualTo(GroupCommit.Round.AWAITED);
  }

  @Test
  void gatheredEntriesGoAtTheSameInstantWheneverTheyCame() {
    for (long nowMs : new long[] {1000, 1013, 1049}) {
      GroupCommit ofNode = new GroupCommit(ByteLimits.DEFAULT);
      ofNode.onGathered(nowMs);
      assertThat(ofNode.takeRound(1049)).isEqualTo(GroupCommit.Round.NONE);
      assertThat(ofNode.takeRound(1050)).isEqualTo(GroupCommit.Round.ALL);
    }
  }

  @Test
  void claimsWaitForTheNextPutsOnlyWhilePutsFlow() {
    getBusy();
    groupCommit.onProposed(100, 0);
    assertThat(groupCommit.takeRound(23)).isEqualTo(GroupCommit.Round.NONE);
    assertThat(groupCommit.takeRound(26)).isEqualTo(GroupCommit.Round.AWAITED);
    groupCommit.onProposed(100, 0);
    assertThat(groupCommit.takeRound(27)).isEqualTo(GroupCommit.Round.AWAITED);
  }

  @Test
  void patientClaimsShareARoundUnlessAnotherEntryIsInAHurry() {
    groupCommit.onProposed(100, 16);
    assertThat(groupCommit.takeRound(100))
        .as("on a quiet node")
        .isEqualTo(GroupCommit.Round.AWAITED);
    groupCommit.onProposed(100, Integer.MAX_VALUE);
    assertThat(groupCommit.dueMs()).isEqualTo(125);
    groupCommit.onProposed(100, 12);
    groupCommit.onProposed(100, 16);
    assertThat(groupCommit.dueMs()).isEqualTo(112);
    groupCommit.onProposed(100, 0);
    assertThat(groupCommit.takeRound(101)).isEqualTo(GroupCommit.Round.AWAITED);
  }

  @Test
  void anotherOwnersEntriesAreWrittenWithoutWaiting() {
    getBusy();
    put(readouts.subList(0, 1), 30);
    groupCommit.onUrgent();
    assertThat(groupCommit.takeRound(30)).isEqualTo(GroupCommit.Round.NONE);
    assertThat(groupCommit.takeWrite()).isTrue();
  }
}
