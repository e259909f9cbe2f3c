package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.BlockCounts;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.Queue;
import org.evbuf.server.store.IncrementalSnapshot;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Block 0's only event awaits an archiver, while more blocks finish than a group keeps for good.
 */
class BlockTalliesTest extends GroupFixture {
  private static final int BLOCKS = 4096;

  private int revision = 1;

  @BeforeEach
  void finishTheLaterBlocks() {
    configure(0, false);
    fill(0);
    act(grant(Queue.READY), Action.Kind.KEEP);
    for (long block = 1; block < BLOCKS; block++) {
      fill(2 * block);
      act(grant(Queue.READY), Action.Kind.DELETE);
    }
    configure(BLOCKS, false);
  }

  @Test
  void aBlockThatIsNotFinalStaysWhateverTheOwnerHears() {
    allGroupsFinishBelow(BLOCKS);
    leap(2 * BlockRetention.KEPT_MS, 1000);
    assertThat(countsOf(0).map(BlockCounts::kept)).contains(1L);
  }

  @Test
  void noLedgerGoesAtACloseOrWhileAnotherGroupMayHoldEvents() {
    drainAndRetire();
    leap(2 * BlockRetention.KEPT_MS, 1000);
    assertThat(remembered()).hasSize(BLOCKS);
  }

  @Test
  void ledgersOutlastAnHourAndAChangeOfOwnerAndThenTheOldestGo() {
    drainAndRetire();
    allGroupsFinishBelow(100);
    leap(BlockRetention.KEPT_MS - 60_000, 0);
    propose(new Command.Tick());
    changeOwner(12_345);
    allGroupsFinishBelow(BLOCKS);
    assertThat(remembered()).hasSize(BLOCKS);

    leap(120_000, 0);
    assertThat(countsOf(99)).isEmpty();
    assertThat(remembered()).hasSize(BLOCKS - 100);
  }

  @Test
  void aForgottenBlockNeverComesBackEmpty() {
    act(grant(Queue.KEPT), Action.Kind.DELETE);
    allGroupsFinishBelow(BLOCKS);
    leap(BlockRetention.KEPT_MS + 1, 0);

    assertThat(countsOf(1)).isEmpty();
    assertThat(remembered()).isNotEmpty().allMatch(counts -> counts.begun().count() == 1);
  }

  @Test
  void aCopyOfTheStateHasTheSameLedgers() {
    act(grant(Queue.KEPT), Action.Kind.DELETE);
    changeOwner(0);

    assertThat(countsOf(0).map(BlockCounts::archived)).contains(1L);
  }

  @Test
  void theRoomThatIsKeptForACheckpointHoldsTheTallies() {
    propose(new Command.Forget(RUN, Long.MAX_VALUE));
    ByteBuf written = Unpooled.buffer();
    Machines.items(machine).forEach(item -> item.write(written));

    assertThat((long) written.readableBytes())
        .isGreaterThan(256 << 10)
        .isLessThanOrEqualTo(machine.snapshotBytes() + Run.SNAPSHOT_BYTES);
  }

  @Test
  void talliesFillTheIndexButFinalOnesMakeWayAfterAMinute() {
    drainAndRetire();
    allGroupsFinishBelow(BLOCKS);
    machine.blockRetention().setCrowded(true);
    leap(BlockRetention.CROWDED_KEPT_MS / 2, 1000);
    assertThat(machine.queries().footprint().heldBytes()).isGreaterThan(256 << 10);

    for (int look = 0; look < 20; look++) {
      leap(BlockRetention.CROWDED_KEPT_MS, 1000);
    }
    assertThat(machine.queries().footprint().heldBytes()).isLessThan(16 << 10);
  }

  @Test
  void noMoreOfThemGoThanTheNodeNeeds() {
    drainAndRetire();
    allGroupsFinishBelow(BLOCKS);
    machine.blockRetention().setCrowded(true);
    leap(2 * BlockRetention.CROWDED_KEPT_MS, 750);
    leap(3_600_000, 749);

    assertThat(countsOf(1)).isEmpty();
    assertThat(remembered()).hasSizeGreaterThan(BLOCKS * 3 / 4);
  }

  @Test
  void ledgersOutlastAnHourInANodeThatIsFullOfOtherThings() {
    drainAndRetire();
    allGroupsFinishBelow(BLOCKS);
    leap(3_600_000, 1000);

    assertThat(remembered()).hasSize(BLOCKS);
  }

  @Test
  void aRunAnswersForItsLedgersOnlyUntilTheyAreFinal() {
    assertThat(machine.index.blocks.excessBytesOf(RUN)).isPositive();
    act(grant(Queue.KEPT), Action.Kind.DELETE);
    allGroupsFinishBelow(BLOCKS);

    assertThat(machine.index.blocks.excessBytesOf(RUN)).isZero();
  }

  @Test
  void anEventThatStaysHoldsBackOnlyItsOwnBlock() {
    agreeWithItself();
    assertThat(machine.index.blocks.excessBytesOf(RUN)).isZero();

    leap(BlockRetention.KEPT_MS + 1, 0);
    agreeWithItself();
    changeOwner(0);
    assertThat(machine.queries().ledgerBytes()).isLessThan(1 << 10);
    assertThat(countsOf(0).map(BlockCounts::kept)).contains(1L);
    assertThat(countsOf(1)).isEmpty();
    assertThat(remembered()).allMatch(counts -> counts.begun().count() == 1);
  }

  @Test
  void thatBlocksLedgerThenHasItsOwnTwoHours() {
    agreeWithItself();
    leap(BlockRetention.KEPT_MS - 60_000, 0);
    drainAndRetire();
    agreeWithItself();
    leap(120_000, 0);

    assertThat(countsOf(1)).isEmpty();
    assertThat(countsOf(0).map(BlockCounts::archived)).contains(1L);
  }

  /** Its events are all in another group, like those of the blocks beside it. */
  @ParameterizedTest
  @ValueSource(longs = {BLOCKS + 2, BLOCKS + 9})
  void soHasALateBlockOfWhichThisGroupHasNoTally(long late) {
    fill(2L * (BLOCKS + 5));
    act(grant(Queue.READY), Action.Kind.DELETE);
    drainAndRetire();
    finish(0, late);
    finish(late + 1, DoneBlocks.ALL_BLOCKS);
    forgetWhatIsFinalByNow();
    finish(0, late);
    finish(late + 1, DoneBlocks.ALL_BLOCKS);
    long beforeMs = forgetWhatIsFinalByNow();

    finish(0, DoneBlocks.ALL_BLOCKS);
    propose(new Command.ForgetLedgers(RUN, DoneBlocks.ALL_BLOCKS, beforeMs));
    assertThat(countsOf(BLOCKS + 5)).isEmpty();
    assertThat(countsOf(late)).isPresent();

    forgetWhatIsFinalByNow();
    finish(0, DoneBlocks.ALL_BLOCKS);
    forgetWhatIsFinalByNow();
    assertThat(countsOf(late)).isEmpty();
    assertThat(machine.index.blocks.items()).isEmpty();
  }

  private void finish(long first, long below) {
    localMs += 1_000;
    propose(new Command.FinishStretches(RUN, List.of(new DoneBlocks.Stretch(first, below))));
  }

  private long forgetWhatIsFinalByNow() {
    long nowMs = machine.index.counters.timeMs;
    propose(new Command.ForgetLedgers(RUN, DoneBlocks.ALL_BLOCKS, nowMs));
    return nowMs;
  }

  @Test
  void soDoMoreThanOneMessageCanList() {
    long end = BLOCKS + 6L * DoneBlocks.MOST_STRETCHES;
    for (long block = BLOCKS; block < end; block++) {
      fill(2 * block);
      act(grant(Queue.READY), block % 2 == 0 ? Action.Kind.KEEP : Action.Kind.DELETE);
    }
    configure(end, false);
    for (int part = 0; part < 4; part++) {
      agreeWithItself();
    }

    assertThat(machine.index.blocks.tallies()).allMatch(BlockTally::isFinal);
  }

  @Test
  void aLoadedStateHasTheSameLedgersWhateverOldCopiesItsCheckpointHolds() {
    for (long block = BLOCKS; block < 2 * BLOCKS; block += 7) {
      fill(2 * block);
      act(grant(Queue.READY), Action.Kind.DELETE);
    }
    Random random = new Random(1);
    for (int round = 0; round < 60; round++) {
      long first = round == 50 ? 0 : 1 + random.nextInt(2 * BLOCKS);
      long below = first + 1 + random.nextInt(BLOCKS / 4);
      if (first == 0) {
        act(grant(Queue.KEPT), Action.Kind.DELETE);
      }
      propose(new Command.FinishStretches(RUN, List.of(new DoneBlocks.Stretch(first, below))));
      propose(new Command.ForgetLedgers(RUN, random.nextInt(2 * BLOCKS), Long.MAX_VALUE));

      IncrementalSnapshot.Save save = machine.snapshot().cut(store);
      save.write(Long.MAX_VALUE);
      EventMachine loaded = Machines.reload(store, disk, save.extents());
      assertThat(loaded.digest()).isEqualTo(machine.digest());
      assertThat(loaded.index.blocks.footprint()).isEqualTo(machine.index.blocks.footprint());
    }
    assertThat(remembered()).allMatch(counts -> counts.begun().count() == 1);
  }

  private void agreeWithItself() {
    machine.blockRetention().hear(machine.blockRetention().progress());
    leap(0, 0);
  }

  private void drainAndRetire() {
    act(grant(Queue.KEPT), Action.Kind.DELETE);
    configure(BLOCKS, true);
    propose(new Command.Forget(RUN, Long.MAX_VALUE));
  }

  private void allGroupsFinishBelow(long block) {
    machine.blockRetention().hear(List.of(DoneBlocks.below(RUN, block)));
    leap(0, 0);
  }

  private void leap(int ms, int fillPermille) {
    localMs += ms;
    timers.due(Long.MAX_VALUE, fillPermille).forEach(this::propose);
  }

  private void configure(long firstOpenBlock, boolean closed) {
    propose(
        new Command.Configure(
            new RunConfig(
                RUN,
                SETTINGS.withBlocks(new Blocks(2, firstOpenBlock)),
                1,
                0,
                ++revision,
                closed,
                List.of())));
  }

  private List<BlockCounts> remembered() {
    return LongStream.range(0, BLOCKS).mapToObj(this::countsOf).flatMap(Optional::stream).toList();
  }

  private Optional<BlockCounts> countsOf(long block) {
    return machine.queries().blockLedger(RUN, block).map(BlockLedger::counts);
  }
}
