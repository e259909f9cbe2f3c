package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.LongStream;
import org.evbuf.protocol.Queue;
import org.junit.jupiter.api.Test;

class StateComparisonTest {
  private static final int EVENTS = 200;

  private final GroupFixture owner = new GroupFixture() {};
  private final GroupFixture follower = new GroupFixture() {};

  StateComparisonTest() {
    owner.fill(LongStream.range(0, EVENTS).toArray());
    follower.fill(LongStream.range(0, EVENTS).toArray());
  }

  private Command.Compare busySecond() {
    owner.localMs += 1_100;
    replicate(new Command.Tick());
    Command step = owner.timers.comparisonDue().orElseThrow();
    replicate(step);
    return (Command.Compare) step;
  }

  private void replicate(Command command) {
    Stamped entry = owner.timers.stamp(command);
    owner.machine.apply(entry, 0);
    follower.machine.apply(entry, 0);
  }

  private int secondsUntilItDiffers() {
    int seconds = 0;
    for (; seconds < 20 && !follower.machine.comparison.differs(); seconds++) {
      busySecond();
    }
    assertThat(owner.machine.comparison.differs()).isFalse();
    return seconds;
  }

  @Test
  void equalStatesNeverDifferEvenAfterARestart() {
    busySecond();
    follower.changeOwner(0);
    assertThat(secondsUntilItDiffers()).isEqualTo(20);
  }

  @Test
  void aCounterThatDiffersShowsAtOnce() {
    follower.grant(Queue.READY);
    assertThat(secondsUntilItDiffers()).isEqualTo(2);
  }

  @Test
  void oneEventThatDiffersShowsInItsTurn() {
    follower.event(EVENTS - 1).renewals++;
    assertThat(secondsUntilItDiffers()).isEqualTo(5);
  }

  @Test
  void aNewOwnerIsComparedAfresh() {
    follower.event(0).renewals++;
    secondsUntilItDiffers();
    follower.event(0).renewals--;
    busySecond();
    assertThat(follower.machine.comparison.differs()).isTrue();

    owner.changeOwner(0);
    busySecond();
    assertThat(follower.machine.comparison.differs()).isFalse();
  }

  @Test
  void theSlicesGoRound() {
    assertThat(LongStream.range(0, 6).map(second -> busySecond().from().event()))
        .containsExactly(0L, 64L, 128L, 192L, 0L, 64L);
  }

  @Test
  void anIdleGroupStaysIdle() {
    busySecond();
    owner.localMs += 5_000;
    assertThat(owner.timers.comparisonDue()).isEqualTo(Optional.empty());
  }
}
