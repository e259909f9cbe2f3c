package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.evbuf.server.support.CoverageMark;
import org.junit.jupiter.api.Test;

class TrialTest {
  private static final int SEEDS = 300;

  @Test
  void everySeedKeepsEveryPromiseAndTogetherTheyReachEveryRarePath() {
    Set<CoverageMark> paths = EnumSet.complementOf(EnumSet.of(CoverageMark.SALVAGED));
    Map<CoverageMark, Long> before =
        paths.stream().collect(Collectors.toMap(path -> path, CoverageMark::count));

    long holdersLost = Faults.HOLDERS_LOST.sum();

    long savedEvents =
        LongStream.range(0, SEEDS)
            .parallel()
            .map(seed -> Trial.run(seed, null).savedEvents())
            .sum();

    assertThat(savedEvents).isGreaterThan(50L * SEEDS);
    assertThat(Faults.HOLDERS_LOST.sum() - holdersLost).isGreaterThan(SEEDS / 10);
    assertThat(paths).filteredOn(path -> path.count() == before.get(path)).isEmpty();
  }

  @Test
  void aSeedReplaysStepForStepAndByteForByte() {
    LongStream.range(0, 10)
        .parallel()
        .forEach(seed -> assertThat(Trial.run(seed, null)).isEqualTo(Trial.run(seed, null)));
    assertThat(Trial.run(0, null).digest()).isNotEqualTo(Trial.run(1, null).digest());
  }

  @Test
  void tracingChangesNothing() {
    List<String> lines = new ArrayList<>();

    assertThat(Trial.run(3, lines::add)).isEqualTo(Trial.run(3, null));
    assertThat(lines).anyMatch(line -> line.contains("hears put"));
  }
}
