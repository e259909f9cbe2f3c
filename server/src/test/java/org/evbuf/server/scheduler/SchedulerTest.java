package org.evbuf.server.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.support.Ticks;
import org.junit.jupiter.api.Test;

class SchedulerTest {
  private long nowMs;
  private final Scheduler scheduler = new Scheduler(() -> nowMs);
  private final List<String> read = new ArrayList<>();

  /** Each read takes a millisecond. */
  private final class FakeLink implements Link {
    final String name;
    final Role role;
    int reads = 1;
    boolean opening;
    boolean exchangingKeys;
    Runnable onRead = () -> {};

    FakeLink(String name, Role role) {
      this.name = name;
      this.role = role;
    }

    @Override
    public boolean read() {
      read.add(name);
      nowMs++;
      onRead.run();
      return --reads > 0;
    }

    @Override
    public boolean opening() {
      return opening;
    }

    @Override
    public boolean exchangingKeys() {
      return exchangingKeys;
    }

    @Override
    public Role role() {
      return role;
    }

    @Override
    public <T> void send(Codec<T> codec, T message) {}

    @Override
    public void flush() {}

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void pause(boolean paused) {}

    @Override
    public void close() {}
  }

  @Test
  void linksAreReadByPriorityAndNoPriorityStarves() {
    handshake("new worker", Role.WORKER);
    handshake("new readout", Role.READOUT);
    for (int i = 0; i < 10; i++) {
      arrive("puts " + i, Role.READOUT, Priority.PUTS);
      arrive("entries " + i, Role.NODE, Priority.ENTRIES);
      scheduler.onReadable(new FakeLink("worker " + i, Role.WORKER));
    }
    scheduler.onReadable(new FakeLink("peer", Role.NODE));

    assertThat(turn())
        .containsExactly(
            "peer",
            "worker 0",
            "worker 1",
            "entries 0",
            "entries 1",
            "entries 2",
            "entries 3",
            "entries 4",
            "entries 5",
            "entries 6",
            "puts 0",
            "puts 1",
            "new readout",
            "new worker");
  }

  @Test
  void aPeersHandshakeWaitsForNoNewClient() {
    for (int i = 0; i < 10; i++) {
      handshake("unknown " + i, Role.NODE);
    }
    FakeLink peer = new FakeLink("new peer", Role.NODE);
    peer.opening = true;
    peer.exchangingKeys = true;
    scheduler.onReadable(peer);

    assertThat(turn()).containsExactly("new peer", "unknown 0");
  }

  @Test
  void everyPeerIsHeardInOneTurnHoweverLongThatTakes() {
    for (int i = 0; i < 20; i++) {
      scheduler.onReadable(new FakeLink("peer " + i, Role.NODE));
    }

    assertThat(turn()).hasSize(20);
  }

  @Test
  void aLinkWhosePutsWaitIsReportedOnlyOnceItsClientsExcuseHasEnded() {
    Link early = arrive("early", Role.READOUT, Priority.PUTS);
    nowMs += Scheduler.LONG_UNREAD_MS;
    Link late = arrive("late", Role.READOUT, Priority.PUTS);
    List<Link> reported = new ArrayList<>();

    scheduler.takeLongUnread(reported::add);
    scheduler.takeLongUnread(reported::add);
    assertThat(reported).containsExactly(early);

    nowMs += Scheduler.LONG_UNREAD_MS;
    scheduler.takeLongUnread(reported::add);
    assertThat(reported).containsExactly(early, late);

    nowMs += Reply.Behind.EXCUSED_MS - Scheduler.LONG_UNREAD_MS;
    scheduler.takeLongUnread(reported::add);
    assertThat(reported).containsExactly(early, late, early);
  }

  @Test
  void putsKeepTheirPartOfATurnOnANodeThatIsSlowAtAllElse() {
    for (int i = 0; i < 100; i++) {
      arrive("puts " + i, Role.READOUT, Priority.PUTS);
    }
    assertThat(turn()).hasSize(2);

    nowMs += 20;
    assertThat(turn()).as("after what may be one pause").hasSize(2);
    nowMs += 20;
    assertThat(turn()).hasSize(5);
    assertThat(turn()).hasSize(2);
  }

  @Test
  void aLinkWithMuchToReadTakesTurnsWithTheOthers() {
    arrive("large", Role.READOUT, Priority.PUTS).reads = 3;
    arrive("small", Role.READOUT, Priority.PUTS);

    assertThat(turn()).containsExactly("large", "small");
    assertThat(scheduler.dueMs()).as("the next turn").isLessThanOrEqualTo(nowMs);
    assertThat(turn()).containsExactly("large", "large");
    assertThat(scheduler.dueMs()).isEqualTo(Ticks.TICK_MS);
  }

  @Test
  void itKnowsForHowLongARenewalMayHaveLainUnread() {
    for (int i = 0; i < 3; i++) {
      scheduler.onReadable(new FakeLink("worker " + i, Role.WORKER));
    }
    nowMs += 700;

    turn();
    assertThat(scheduler.unreadMs()).isEqualTo(nowMs);
    assertThat(scheduler.unreadPayloadMs()).isZero();
    turn();
    assertThat(scheduler.unreadMs()).isZero();
  }

  @Test
  void whatAnotherThreadHasYetToReportCountsAsUnread() {
    nowMs = 1000;
    turn();
    scheduler.onReportedThrough(300);
    assertThat(scheduler.unreadMs()).isEqualTo(700);

    scheduler.onReadable(new FakeLink("renewal", Role.WORKER));
    scheduler.onReportedThrough(1000);
    assertThat(scheduler.unreadMs()).isEqualTo(700);
    turn();
    assertThat(scheduler.unreadMs()).as("the time of the read").isOne();
  }

  @Test
  void aPauseOfThisNodeCountsAsOnlyAFewTicks() {
    turn();
    nowMs += 60_000;

    scheduler.readControl();
    assertThat(takeTicks()).hasSize(4);
    assertThat(takeTicks()).isEmpty();
  }

  @Test
  void ticksFollowTheTimeOfDayWheneverTheNodeStarted() {
    nowMs = 7_510;
    Scheduler started = new Scheduler(() -> nowMs);
    List<Long> numbers = new ArrayList<>();
    started.readControl();
    started.runTicks(numbers::add);

    assertThat(numbers).containsExactly(300L);
    assertThat(started.dueMs()).isEqualTo(7_525);
  }

  @Test
  void aPeersBacklogLastsUntilItsLinkHasBeenReadEmpty() {
    FakeLink link = arrive("owner", Role.NODE, Priority.ENTRIES);
    link.reads = 12;
    scheduler.onDataLink(7, link);
    nowMs += 100;
    turn();
    assertThat(scheduler.dataBacklogMs(7)).isEqualTo(nowMs);

    turn();
    assertThat(scheduler.dataBacklogMs(7)).isZero();
  }

  private List<Long> takeTicks() {
    List<Long> numbers = new ArrayList<>();
    scheduler.runTicks(numbers::add);
    return numbers;
  }

  private FakeLink arrive(String name, Role role, Priority priority) {
    FakeLink link = new FakeLink(name, role);
    scheduler.classify(link, priority);
    scheduler.onReadable(link);
    return link;
  }

  private void handshake(String name, Role role) {
    FakeLink link = new FakeLink(name, role);
    link.opening = true;
    scheduler.onReadable(link);
  }

  private List<String> turn() {
    read.clear();
    scheduler.readControl();
    takeTicks();
    scheduler.readPayloads();
    scheduler.endTurn();
    return List.copyOf(read);
  }
}
