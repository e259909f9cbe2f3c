package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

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

  private void finish(long fromBlock, long toBlock) {
    for (long block = fromBlock; block < toBlock; block++) {
      fill(2 * block);
      act(grant(Queue.READY), Action.Kind.DELETE);
    }
    closeBelow(toBlock);
  }

  private void closeBelow(long block) {
    propose(
        new Command.Configure(
            new RunConfig(
                RUN,
                SETTINGS.withBlocks(new Blocks(2, block)),
                1,
                0,
                ++revision,
                false,
                List.of())));
  }

  private Optional<BlockCounts> countsOf(long block) {
    return machine.queries().blockLedger(RUN, block).map(BlockLedger::counts);
  }
}
