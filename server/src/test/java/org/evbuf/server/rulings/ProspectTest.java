package org.evbuf.server.rulings;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProspectTest {
  @ParameterizedTest
  @CsvSource({
    "FIT, 50, FIT, 150, false",
    "FIT, 50, FIT, 500, true",
    "FIT, 150, DEGRADED, 50, true",
    "FIT, 500, DEGRADED, 50, false",
    "DEGRADED, 50, FIT, 500, false",
    "FIT, 3000, STOPPED, 0, true",
    "NEARLY_FULL, 0, FIT, 3000, false"
  })
  void waitsDecideOnlyBetweenSoundGroups(
      Condition own, int ownMs, Condition homes, int homesMs, boolean takes) {
    assertThat(new Prospect(own, ownMs).betterThan(new Prospect(homes, homesMs))).isEqualTo(takes);
  }
}
