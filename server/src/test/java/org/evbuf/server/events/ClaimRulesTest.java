package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.protocol.Action.Kind.DELETE;
import static org.evbuf.protocol.Action.Kind.GIVE_BACK;
import static org.evbuf.protocol.Action.Kind.KEEP;
import static org.evbuf.protocol.Action.Kind.RELEASE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.server.store.ArrayDisk;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.Store;
import org.evbuf.server.store.StoreSizes;
import org.junit.jupiter.api.Test;

/** One group's timers and failed claims, under owners that commit at once. */
class ClaimRulesTest {
  private static final StoreSizes SIZES = new StoreSizes(1 << 20, 4, 4096, 4, 1 << 20, 1024);
  private static final long RUN = 1;
  private static final int FILL_MS = 120_000;
  private static final int STEP_MS = 25;

  private final Store store =
      new Recovery(new ArrayDisk(new byte[32 * SIZES.segmentBytes()]), SIZES).open(1, () -> 0);
  private long localMs = 5_000_000;
  private EventMachine machine = new EventMachine(1, store.segments(), () -> localMs);
  private Timers timers = new Timers(machine, 1024);
  private Dispatch dispatch = new Dispatch(machine);
  private int leaseMs = 1_000;
  private int entries;

  ClaimRulesTest() {
    RunSettings settings = RunSettings.of(2).withRangeWidth(64).withIncompleteAfterMs(FILL_MS);
    propose(new Command.Terms(new RunTerms(RUN, settings, 1, 0, 1, false, List.of())));
  }

  @Test
  void timeWithoutAnOwnerCostsALeaseNothing() {
    leaseMs = 60_000;
    fill(0);
    claim(1, 1);
    changeOwner(3_600_000);
    assertThat(msUntil(() -> event(0).token == 0)).isBetween(60_000L, 60_100L);
  }

  @Test
  void newOwnerTakesUpALeaseWhereItWasLeft() {
    leaseMs = 660_000;
    fill(0);
    claim(1, 1);
    pass(600_000);
    fill(1);
    changeOwner(-4_000_000);
    assertThat(msUntil(() -> event(0).token == 0)).isBetween(60_000L, 60_100L);
  }

  @Test
  void leaseAboutToEndGetsTimeToFindTheNewOwner() {
    leaseMs = 30_000;
    fill(0);
    claim(1, 1);
    pass(29_900);
    fill(1);
    changeOwner(500);
    assertThat(msUntil(() -> event(0).token == 0)).isBetween(10_000L, 10_100L);
  }

  @Test
  void graceRunsOutHoweverOftenTheOwnerChanges() {
    leaseMs = 60_000;
    fill(0);
    claim(1, 1);
    assertThat(secondsOfChangesUntil(() -> event(0).token == 0)).isBetween(60, 135);
  }

  @Test
  void fillingTimeRunsOutHoweverOftenTheOwnerChanges() {
    put(0, 0);
    assertThat(secondsOfChangesUntil(() -> event(0).stage == Stage.READY)).isBetween(120, 225);
  }

  @Test
  void eventKeepsItsAgeOnAnotherClock() {
    fill(0);
    pass(50_000);
    fill(1);
    changeOwner(-4_000_000);
    assertThat(localMs - dispatch.oldestSinceMs(Queue.READY)).isEqualTo(50_000);
  }

  @Test
  void emptyGroupNeverTicksAndAQuietOneEverMoreSeldom() {
    entries = 0;
    pass(600_000);
    assertThat(entries).isZero();
    fill(0);
    entries = 0;
    pass(3_600_000);
    assertThat(entries).isBetween(5, 15);
  }

  @Test
  void firstReleaseIsOfferedAgainAtOnceAndInItsBatch() {
    fill(0, 1);
    claim(1, 1);
    act(0, RELEASE);
    assertThat(claim(2, 8)).containsExactly(0L, 1L);
  }

  @Test
  void secondReleaseBacksOffWhileOthersAreServed() {
    fill(0, 1, 2);
    failOn(0, 1);
    failOn(0, 1);
    assertThat(claim(1, 1)).containsExactly(1L);
    pass(100);
    assertThat(claim(1, 8)).containsExactly(2L);
    assertThat(claim(1, 8)).containsExactly(0L);
  }

  @Test
  void backOffOutlivesItsOwner() {
    fill(0);
    for (int failures = 0; failures < 9; failures++) {
      failOn(0, 1);
    }
    changeOwner(100_000);
    assertThat(msUntil(() -> dispatch.waiting(Queue.READY, Optional.empty()) > 0))
        .isBetween(3_200L, 6_500L);
  }

  @Test
  void givingBackCountsForNothing() {
    fill(0, 1);
    for (long worker = 1; worker < 300; worker++) {
      assertThat(claim(worker, 8)).containsExactly(0L, 1L);
      act(1, GIVE_BACK);
      act(0, GIVE_BACK);
    }
  }

  @Test
  void batchThatRanOutTwiceIsRetriedOneByOne() {
    fill(0, 1, 2);
    for (long worker = 1; worker <= 2; worker++) {
      assertThat(claim(worker, 8)).hasSize(3);
      pass(2 * leaseMs);
    }
    fill(3, 4);
    assertThat(List.of(claim(3, 8), claim(3, 8), claim(3, 8))).allMatch(one -> one.size() == 1);
    assertThat(claim(3, 8)).containsExactly(3L, 4L);
  }

  @Test
  void threeWorkersOfWhichOneFinishesOthersQuarantineAnEventAndAreRecorded() {
    assertThat(failuresUntilQuarantine(3, true)).isEqualTo(10);
    assertThat(event(0).failures.workers()).containsExactly(3L, 1L, 2L);
  }

  @Test
  void smallerFarmTakesTwiceAsManyFailures() {
    assertThat(failuresUntilQuarantine(2, true)).isEqualTo(20);
  }

  @Test
  void workersThatFinishNothingTakeAnHourToQuarantineAnEvent() {
    long startMs = localMs;
    assertThat(failuresUntilQuarantine(1_000, false)).isEqualTo(180);
    assertThat(localMs - startMs).isBetween(3_300_000L, 4_200_000L);
  }

  @Test
  void farmThatBrokeBeforeAnEventCameIsNoEvidenceAgainstIt() {
    fill(1);
    claim(1, 1);
    act(1, DELETE);
    assertThat(failuresUntilQuarantine(3, false)).isEqualTo(180);
  }

  @Test
  void archiversBackOffButNeverGiveUp() {
    fill(0);
    claim(1, 1);
    act(0, KEEP);
    for (long worker = 1; worker < 200; worker++) {
      long waitedMs = msUntil(() -> dispatch.waiting(Queue.KEPT, Optional.empty()) > 0);
      assertThat(waitedMs)
          .isBetween(worker < 14 ? 0L : 15_000L, worker < 3 ? 0L : Backoff.MAX_DELAY_MS + 50L);
      assertThat(claim(Queue.KEPT, worker, 1)).containsExactly(0L);
      act(0, RELEASE);
    }
    assertThat(event(0).quarantined).isFalse();
  }

  @Test
  void unstampedEntriesKeepTheRulesThatTheyWereWrittenUnder() {
    fill(0);
    List<Command.Key> keys = List.of(event(0).key());
    for (long worker = 1; worker < 20; worker++) {
      applyUnstamped(new Command.Claim(Queue.READY, leaseMs, worker, keys));
      applyUnstamped(action(0, RELEASE));
    }
    assertThat(dispatch.waiting(Queue.READY, Optional.empty())).isOne();
    for (long worker : new long[] {1, 1, 1, 2, 2, 1, 2, 1, 1, 2, 2, 3}) {
      applyUnstamped(new Command.Claim(Queue.READY, leaseMs, worker, keys));
      applyUnstamped(
          new Command.Expire(List.of(new Command.Lease(keys.get(0), event(0).token, 0))));
    }
    assertThat(event(0).quarantined).isTrue();
  }

  /** Event 0 fails under these workers in turn. The first may finish another event meanwhile. */
  private int failuresUntilQuarantine(int workers, boolean oneFinishesAnother) {
    fill(0);
    failOn(0, 1);
    if (oneFinishesAnother) {
      claim(1, 1);
      fill(1);
      claim(1, 1);
      act(1, DELETE);
      act(0, GIVE_BACK);
    }
    int failures = 1;
    while (!event(0).quarantined) {
      failOn(0, 1 + ++failures % workers);
    }
    return failures;
  }

  private void failOn(long number, long worker) {
    msUntil(() -> dispatch.waiting(Queue.READY, Optional.empty()) > 0);
    assertThat(claim(worker, 1)).containsExactly(number);
    act(number, RELEASE);
  }

  private int secondsOfChangesUntil(BooleanSupplier condition) {
    int seconds = 0;
    for (; !condition.getAsBoolean() && seconds < 1_000; seconds += 2) {
      changeOwner(300);
      pass(2_000);
    }
    return seconds;
  }

  /** Another replica takes over with a copy of the state, and a clock that differs by this much. */
  private void changeOwner(long clockDifferenceMs) {
    localMs += clockDifferenceMs;
    ByteBuf items = Unpooled.buffer();
    machine.items().forEach(item -> item.write(items));
    EventMachine next = new EventMachine(1, store.segments(), () -> localMs);
    while (items.isReadable()) {
      next.readItem(items);
    }
    next.received(machine);
    assertThat(next.digest()).isEqualTo(machine.digest());
    machine = next;
    timers = new Timers(machine, 1024);
    dispatch = new Dispatch(machine);
  }

  private long msUntil(BooleanSupplier condition) {
    long startMs = localMs;
    while (!condition.getAsBoolean() && localMs - startMs < 1_000_000) {
      pass(STEP_MS);
    }
    return localMs - startMs;
  }

  private void pass(int durationMs) {
    for (int passedMs = 0; passedMs < durationMs; passedMs += STEP_MS) {
      localMs += STEP_MS;
      timers.due(Long.MAX_VALUE, 0).forEach(this::propose);
    }
  }

  private void fill(long... numbers) {
    for (long number : numbers) {
      put(number, 0);
      put(number, 1);
    }
  }

  private void put(long number, int subdetector) {
    ByteBuf table = Unpooled.buffer();
    FragmentTable.addRow(table, number, subdetector, 0, number);
    propose(new Command.Put(RUN, ByteBufUtil.getBytes(table)));
  }

  private List<Long> claim(long worker, int max) {
    return claim(Queue.READY, worker, max);
  }

  private List<Long> claim(Queue queue, long worker, int max) {
    Dispatch.Chosen chosen =
        dispatch.choose(
            new Request.Claim(queue, max, leaseMs, worker, Selection.NONE), store.reader());
    propose(chosen.command());
    return chosen.claim().events().stream().map(Command.Key::event).toList();
  }

  private void act(long number, Action.Kind kind) {
    propose(action(number, kind));
  }

  private Command action(long number, Action.Kind kind) {
    return new Command.Act(List.of(new Action(kind, RUN, number, event(number).token, "")));
  }

  private Event event(long number) {
    return Objects.requireNonNull(machine.index.find(RUN, number));
  }

  private void propose(Command command) {
    entries++;
    machine.apply(Stamped.CODEC.encode(timers.stamp(command)), 0);
  }

  private void applyUnstamped(Command command) {
    machine.apply(Command.CODEC.encode(command), 0);
  }
}
