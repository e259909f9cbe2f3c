package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new owner's map is older than the leave-out that its predecessor confirmed. */
class LeftOutInMapTest extends GroupFixture {
  private static final ClusterMap BEFORE = map(4);
  private static final ClusterMap AFTER = map(5, new RunRecord.LeftOut(1, 0, -1));

  @BeforeEach
  void takeOver() {
    propose(new Command.RequireMap(AFTER.version()));
    propose(new Command.Configure(config(2, false).withLeftOutInMap()));
    put(7, 0);
    changeOwner(0);
    machine.followMap(BEFORE);
  }

  @Test
  void itGivesNoEventUpBeforeItHasTheNewerMap() {
    pass(2 * FILL_MS);
    assertThat(ledger().filling()).isOne();

    machine.followMap(AFTER);
    pass(50);

    assertThat(grant(Queue.READY).incomplete()).isEqualTo(Incomplete.LEFT_OUT);
  }

  @Test
  void itCallsNoFragmentMissingThatWasLeftOut() {
    propose(new Command.Configure(config(3, true).withLeftOutInMap()));
    assertThat(selector.oldestSinceMs(Queue.READY)).isEqualTo(Long.MAX_VALUE);

    machine.followMap(AFTER);

    Grant grant = grant(Queue.READY);
    assertThat(grant.missing()).isEmpty();
    assertThat(grant.leftOut()).containsExactly(1);
  }

  @Test
  void itWaitsLongerForAFragmentThatFoundNoRoomButNotForEver() {
    machine.followMap(AFTER);
    put(8, 0);
    new Offers(machine, RUN, length -> length, 1024).onRefused(7, 1, 0, 100);

    pass(LeftOutWait.WAIT_FOR_REFUSED_MS);
    assertThat(claim(1, 8)).containsExactly(8L);
    pass(50);
    assertThat(claim(1, 8)).containsExactly(7L);
  }

  @Test
  void aLeaveOutGoesInStepsAlsoBehindAnEventThatItLeavesWaiting() {
    turnTimeoutOff();
    LongStream.range(8, 3_008).forEach(event -> put(event, 0));
    machine.followMap(map(5, new RunRecord.LeftOut(1, 8, -1)));

    Set<Long> ready = new TreeSet<>();
    for (int ms = 0; ms < 5_000; ms += 25) {
      pass(25);
      ready.add(ledger().ready());
    }
    assertThat(ready).containsExactly(0L, 1024L, 2048L, 3000L);
    assertThat(event(7).state).isEqualTo(EventState.FILLING);
    assertThat(event(8).incomplete).isEqualTo(Incomplete.LEFT_OUT);
  }

  @Test
  void aFollowerWhoseLogTimeRanAheadWaitsNoLongerAsTheOwner() {
    turnTimeoutOff();
    localMs += 3_600_000;
    machine.followMap(AFTER);

    timers = new Timers(machine, 1024);

    pass(LeftOutWait.WAIT_MS);
    assertThat(ledger().ready()).isZero();
    pass(LeftOutWait.WAIT_MS + 50);
    assertThat(ledger().ready()).isOne();
  }

  private void turnTimeoutOff() {
    RunSettings untimed = SETTINGS.withIncompleteAfterMs(0);
    propose(new Command.Configure(new RunConfig(RUN, untimed, 1, 0, 3, false, List.of(), true)));
  }

  private static ClusterMap map(long version, RunRecord.LeftOut... leftOut) {
    RunRecord run = new RunRecord(RUN, SETTINGS, 0, RunRecord.State.OPEN, 1, List.of(leftOut));
    return new ClusterMap(
        1, version, ClusterMap.NONE.shape(), List.of(), List.of(), List.of(), List.of(run));
  }
}
