package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.BlockCounts;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Block 0's only event awaits an archiver, while more blocks finish than a group remembers. */
class BlockTalliesTest extends GroupFixture {
  private static final int BLOCKS = BlockTallies.MAX_FINAL_BYTES / 64;

  private int revision = 1;

  @BeforeEach
  void finishTheLaterBlocks() {
    closeBelow(0);
    fill(0);
    act(grant(Queue.READY), Action.Kind.KEEP);
    finish(1, BLOCKS);
  }

  @Test
  void aBlockThatIsNotFinalStays() {
    assertThat(countsOf(0).map(BlockCounts::kept)).contains(1L);
  }

  @Test
  void aForgottenBlockNeverComesBackEmpty() {
    act(grant(Queue.KEPT), Action.Kind.DELETE);
    closeBelow(BLOCKS + 1);

    assertThat(countsOf(1)).isEmpty();
    assertThat(LongStream.range(0, BLOCKS).mapToObj(this::countsOf).flatMap(Optional::stream))
        .isNotEmpty()
        .allMatch(counts -> counts.begun().count() == 1);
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
    machine.index.items().forEach(item -> item.write(written));
    assertThat((long) written.readableBytes())
        .isGreaterThan(BlockTallies.MAX_FINAL_BYTES)
        .isLessThanOrEqualTo(machine.snapshotBytes() + Run.SNAPSHOT_BYTES);
  }

  @Test
  void talliesThatCannotBeForgottenFillTheIndexUntilTheirRunRetires() {
    propose(new Command.Forget(RUN, Long.MAX_VALUE));
    assertThat(machine.queries().footprint().heldBytes())
        .isGreaterThan(BlockTallies.MAX_FINAL_BYTES);

    configure(BLOCKS, true);
    act(grant(Queue.KEPT), Action.Kind.DELETE);
    propose(new Command.Forget(RUN, Long.MAX_VALUE));
    assertThat(machine.queries().footprint().heldBytes()).isLessThan(16 << 10);
  }

  private void finish(long fromBlock, long toBlock) {
    for (long block = fromBlock; block < toBlock; block++) {
      fill(2 * block);
      act(grant(Queue.READY), Action.Kind.DELETE);
    }
    closeBelow(toBlock);
  }

  private void closeBelow(long block) {
    configure(block, false);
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

  private Optional<BlockCounts> countsOf(long block) {
    return machine.queries().blockLedger(RUN, block).map(BlockLedger::counts);
  }
}
