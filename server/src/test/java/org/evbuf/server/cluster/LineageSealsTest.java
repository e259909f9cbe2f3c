package org.evbuf.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.protocol.ClusterMap;
import org.junit.jupiter.api.Test;

class LineageSealsTest {
  private static final long NOW_MS = 1_800_000_000_000L;

  private final LineageSeals heirs = sealsOf("secret");
  private final long id = heirs.nextId(ClusterMap.NONE, NOW_MS);

  private static LineageSeals sealsOf(String... passwords) {
    return new LineageSeals(() -> List.of(passwords));
  }

  @Test
  void onlyTheNodesOfItsClusterCanSealAnId() {
    assertThat(sealsOf("secret").isSealed(0, id)).isTrue();
    assertThat(sealsOf("the next set's", "secret").isSealed(0, id)).isTrue();
    assertThat(sealsOf("").isSealed(0, id)).isFalse();
    assertThat(heirs.isSealed(1, id)).isFalse();
    assertThat(LongStream.range(0, Long.SIZE)).noneMatch(bit -> heirs.isSealed(0, id ^ 1L << bit));
  }

  @Test
  void idsFollowTheClockAndRiseWithoutOne() {
    assertThat(heirs.nextId(ClusterMap.NONE, NOW_MS + 1000)).isGreaterThan(id);
    assertThat(id).as("above what earlier releases made").isGreaterThan(2 * NOW_MS);
    assertThat(heirs.nextId(ClusterMap.NONE, -1)).isPositive();
  }
}
