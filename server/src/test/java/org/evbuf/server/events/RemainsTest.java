package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.junit.jupiter.api.Test;

class RemainsTest extends GroupFixture {
  private static final long SURVIVOR = 1;
  private static final long LATECOMER = 2;

  private final GroupFixture later = new GroupFixture() {};

  @Test
  void anUnappliedKeepIsTakenInButNoDelete() {
    fill(0, 1);
    claim(1, 2);

    new Remains(machine).takeIn(Command.CODEC.encode(action(0, Action.Kind.KEEP)), 0);
    new Remains(machine).takeIn(Command.CODEC.encode(action(1, Action.Kind.DELETE)), 0);

    assertThat(event(0).stage).isEqualTo(Stage.KEPT);
    assertThat(event(1).stage).isEqualTo(Stage.CLAIMED);
  }

  @Test
  void aLaterStateMustListTheVerySameFragments() {
    put(0, 0, "value");
    assertThat(nodesAccountedFor()).isEmpty();
    later.put(0, 0, "value");
    assertThat(nodesAccountedFor()).containsExactly(SURVIVOR, LATECOMER);
    put(0, 1, "value");
    later.put(0, 1, "other");
    assertThat(nodesAccountedFor()).isEmpty();
  }

  @Test
  void anEventThatWasFinishedWholeAccountsForAnyCopy() {
    put(0, 0, "value");
    later.fill(0);

    finishLongAgo();

    assertThat(nodesAccountedFor()).containsExactly(SURVIVOR, LATECOMER);
  }

  @Test
  void oneThatWentOnIncompleteMayHaveLackedALatecomersFragment() {
    put(0, 0, "value");
    later.put(0, 1, "value");
    later.propose(new Command.MarkSpan(event(0).run.number, 0, 0));

    finishLongAgo();

    assertThat(nodesAccountedFor()).containsExactly(SURVIVOR);
  }

  private void finishLongAgo() {
    later.act(later.grant(Queue.READY), Action.Kind.DELETE);
    later.propose(new Command.Forget(event(0).run.number, Long.MAX_VALUE));
  }

  private List<Long> nodesAccountedFor() {
    later.machine.lastSalvage().begin(1, List.of(SURVIVOR), ClusterMap.NONE, 0);
    return Stream.of(SURVIVOR, LATECOMER)
        .filter(node -> new Remains(machine).areAccountedForIn(later.machine, node))
        .toList();
  }
}
