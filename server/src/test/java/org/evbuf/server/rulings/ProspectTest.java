package org.evbuf.server.rulings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProspectTest {
  @ParameterizedTest
  @CsvSource({
    "FIT, 50, FIT, 150, 0",
    "FIT, 200, FIT, 400, 49",
    "FIT, 200, FIT, 640, 87",
    "FIT, 150, DEGRADED, 50, 100",
    "FIT, 500, DEGRADED, 50, 0",
    "DEGRADED, 50, FIT, 500, 0",
    "FIT, 3000, STOPPED, 0, 100",
    "NEARLY_FULL, 0, FIT, 3000, 0"
  })
  void timesShareRangesOutOnlyBetweenSoundGroups(
      Condition own, int ownMs, Condition homes, int homesMs, long percent) {
    Prospect standIn = new Prospect(own, ownMs);
    Prospect home = new Prospect(homes, homesMs);

    assertThat(LongStream.range(0, 100).filter(round -> standIn.takes(120 * round, home)).count())
        .isCloseTo(percent, within(percent % 100 == 0 ? 0L : 3L));
  }
}
