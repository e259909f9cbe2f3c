package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.evbuf.server.support.CoverageMark;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class TrialTest {
  private static final int SEEDS = 300;

  /** The rarest paths come up in one seed of a hundred, so the first may miss one by chance. */
  private static final int MOST_SEEDS = 1_000;

  private static final int MORE_SEEDS = 25;

  @Test
  void everySeedKeepsEveryPromiseAndTogetherTheyReachEveryRarePath() {
    List<Trial.Result> results = run(0, SEEDS);

    assertThat(results.stream().mapToLong(Trial.Result::savedEvents).sum())
        .isGreaterThan(50L * SEEDS);
    assertThat(results.stream().mapToInt(Trial.Result::lateCopyHoldersLost).sum())
        .isGreaterThan(SEEDS / 10);
    for (CoverageMark away : List.of(CoverageMark.AWAY_FROM_UNFIT, CoverageMark.AWAY_FROM_SILENT)) {
      assertThat(results)
          .filteredOn(result -> result.reached().contains(away))
          .hasSizeGreaterThan(SEEDS / 12);
    }
    // Scenarios reach these.
    Set<CoverageMark> missed =
        EnumSet.complementOf(
            EnumSet.of(
                CoverageMark.RULINGS_CAPPED, CoverageMark.SALVAGED, CoverageMark.INSTALL_GIVEN_UP));
    results.forEach(result -> missed.removeAll(result.reached()));
    for (long seed = SEEDS; seed < MOST_SEEDS && !missed.isEmpty(); seed += MORE_SEEDS) {
      run(seed, MORE_SEEDS).forEach(result -> missed.removeAll(result.reached()));
    }
    assertThat(missed).isEmpty();
  }

  private static List<Trial.Result> run(long firstSeed, int seeds) {
    return LongStream.range(firstSeed, firstSeed + seeds)
        .parallel()
        .mapToObj(seed -> Trial.run(seed, null))
        .toList();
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
