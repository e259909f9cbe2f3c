package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.Action;
import org.evbuf.protocol.Queue;
import org.junit.jupiter.api.Test;

class RemainsTest extends GroupFixture {

  private final GroupFixture later = new GroupFixture() {};

  @Test
  void anUnappliedKeepIsTakenInButNoDelete() {
    fill(0, 1);
    claim(1, 2);

    new Remains(machine).takeIn(Command.CODEC.encode(action(0, Action.Kind.KEEP)), 0);
    new Remains(machine).takeIn(Command.CODEC.encode(action(1, Action.Kind.DELETE)), 0);

    assertThat(event(0).isKept()).isTrue();
    assertThat(event(1).state).isEqualTo(EventState.CLAIMED);
  }

  @Test
  void aLaterStateMustListTheVerySameFragments() {
    put(0, 0, "value");
    assertThat(accountedFor()).isFalse();
    later.put(0, 0, "value");
    assertThat(accountedFor()).isTrue();
    put(0, 1, "value");
    later.put(0, 1, "other");
    assertThat(accountedFor()).isFalse();
  }

  @Test
  void andTheSameKeeps() {
    fill(0);
    later.fill(0);
    long unfiltered = new Remains(machine).fingerprint();

    act(grant(Queue.READY), Action.Kind.KEEP);

    assertThat(accountedFor()).isFalse();
    assertThat(new Remains(machine).fingerprint()).isNotEqualTo(unfiltered);
    later.act(later.grant(Queue.READY), Action.Kind.KEEP);
    assertThat(accountedFor()).isTrue();
  }

  @Test
  void aDeletedEventCountsOnlyWhileItsFragmentsAreListed() {
    fill(0);
    later.fill(0);

    later.act(later.grant(Queue.READY), Action.Kind.DELETE);
    assertThat(accountedFor()).isTrue();
    later.propose(new Command.Forget(event(0).run.number, Long.MAX_VALUE));
    assertThat(accountedFor()).isFalse();
  }

  @Test
  void theyAreNeededWhileTheOwnerLacksOneOfTheirPayloads() {
    put(0, 0, "value");

    later.putBare(0, 0, "value");
    assertThat(new Remains(machine).areNeededBy(later.machine)).isTrue();
    later.put(0, 0, "value");
    assertThat(new Remains(machine).areNeededBy(later.machine)).isFalse();
  }

  private boolean accountedFor() {
    return new Remains(machine).areAccountedForIn(later.machine);
  }
}
