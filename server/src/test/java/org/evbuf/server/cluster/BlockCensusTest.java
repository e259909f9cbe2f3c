package org.evbuf.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.server.events.BlockRetention.Progress;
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

  private List<Long> tell(int group, long... belowBlock) {
    List<Progress> own =
        LongStream.of(belowBlock).mapToObj(below -> new Progress(7, below)).toList();
    return census.hear(List.of(group), own, 3).stream().map(Progress::belowBlock).toList();
  }
}
