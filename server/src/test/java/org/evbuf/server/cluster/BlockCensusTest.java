package org.evbuf.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.server.events.DoneBlocks;
import org.junit.jupiter.api.Test;

/** A cluster with groups 1 and 2, and one run. */
class BlockCensusTest {
  private final BlockCensus census = new BlockCensus();

  @Test
  void nothingIsFinalWhileAGroupIsSilent() {
    tell(1, 9);
    tell(1, 9);
    assertThat(tell(1, 9)).isEmpty();
  }

  @Test
  void anEventThatBeganJustBeforeTheCloseHoldsItsBlockBack() {
    tell(2);
    assertThat(tell(1, 9)).isEmpty();
    tell(2, 4);
    assertThat(tell(1, 9)).containsExactly(4L);

    tell(2);
    tell(1, 9);
    tell(2);
    assertThat(tell(1, 9)).containsExactly(9L);
  }

  @Test
  void groupsAreTakenThroughALongListInParts() {
    List<Long> asked = new ArrayList<>(List.of(0L));
    for (int round = 0; round < 16; round++) {
      long from = asked.get(asked.size() - 1);
      DoneBlocks part = DoneBlocks.below(7, 1).resumingAt(from < 2_000 ? from + 1_000 : 0);
      census.hear(List.of(1, 2), List.of(part), 3).stream()
          .map(DoneBlocks::resumeBlock)
          .filter(next -> next != from)
          .forEach(asked::add);
    }
    assertThat(asked).startsWith(0L, 1_000L, 2_000L, 0L);
  }

  private List<Long> tell(int group, long... belowBlock) {
    List<DoneBlocks> own =
        LongStream.of(belowBlock).mapToObj(below -> DoneBlocks.below(7, below)).toList();
    return census.hear(List.of(group), own, 3).stream()
        .map(each -> each.done().get(0).below())
        .toList();
  }
}
