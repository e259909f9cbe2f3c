package org.evbuf.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RunSettingsConstructorTest {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/run-settings-have-sentinels.md",
      withExceptions = AssertionError.class)
  void everyTimeMeansWhatItSays() {
    RunSettings settings = new RunSettings(1, 64, 0, 30_000, 300_000, 10);
    assertThat(settings.fullAfterMs()).isEqualTo(30_000);
    assertThat(settings.shortestRetryWindowMs()).isEqualTo(300_000);
  }
}
