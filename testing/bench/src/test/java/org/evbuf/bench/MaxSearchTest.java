package org.evbuf.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.bench.report.Report;
import org.evbuf.bench.workload.LoadLimitException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MaxSearchTest {
  private static Report trial(double scale, boolean lossless, String... violations) {
    return new Report(
        "t",
        null,
        1,
        1,
        0,
        lossless && violations.length == 0,
        lossless,
        List.of(violations),
        List.of(),
        0,
        0,
        1000 * scale,
        null,
        null,
        null,
        null,
        null,
        null,
        Report.Local.NONE,
        null,
        null,
        List.of(),
        List.of());
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.2, 1, 6.7})
  void findsTheLimitFromEitherSide(double limit) throws Exception {
    Report best = MaxSearch.find(1, 100, scale -> trial(scale, scale <= limit));

    assertThat(best.local().losslessRate())
        .isBetween(950 * limit, 1000 * limit)
        .isEqualTo(best.eventsPerS());
  }

  @Test
  void searchesBelowTheGeneratorsLimitAndNamesIt() throws Exception {
    Report best =
        MaxSearch.find(
            8,
            100,
            scale -> {
              if (scale > 3) {
                throw new LoadLimitException("it is slow");
              }
              return trial(scale, true);
            });

    assertThat(best.local().losslessRate()).isEqualTo(3000);
    assertThat(best.local().trials().toString()).contains("the load generator is the limit");
  }

  @Test
  void stopsAtWhatTheDiskHolds() throws Exception {
    assertThat(MaxSearch.find(1, 3, scale -> trial(scale, true)).local().losslessRate())
        .isEqualTo(3000);
  }

  @Test
  void neverHidesAViolationBehindASlowerRun() throws Exception {
    Report report =
        MaxSearch.find(
            1, 100, scale -> scale < 4 ? trial(scale, true) : trial(scale, true, "Lost."));

    assertThat(report.violations()).containsExactly("Lost.");
    assertThat(report.local().trials()).hasSize(3);
  }

  @Test
  void givesUpIfNothingIsLossless() throws Exception {
    Report report = MaxSearch.find(1, 100, scale -> trial(scale, false));

    assertThat(report.local().losslessRate()).isZero();
    assertThat(report.ok()).isFalse();
  }
}
