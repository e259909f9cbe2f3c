package org.evbuf.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GenerationTest {
  private static final List<Long> MEMBERS = List.of(9L, 3L, 27L, 40L, 1L);
  private static final List<Long> NODES = LongStream.rangeClosed(1, 55).boxed().toList();

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 63, 64, 195})
  void noTwoWhoStartOneGetTheSame(long known) {
    List<Long> salvages =
        NODES.stream().map(heir -> Generation.ofSalvage(known, heir, MEMBERS, NODES)).toList();

    assertThat(salvages)
        .doesNotHaveDuplicates()
        .allMatch(generation -> known < generation && generation < Generation.ofRefounding(known));
  }
}
