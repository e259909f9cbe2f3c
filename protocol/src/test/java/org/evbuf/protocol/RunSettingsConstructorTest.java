package org.evbuf.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunSettingsConstructorTest {
  @Test
  void everyTimeMeansWhatItSays() {
    RunSettings given = new RunSettings(1, 64, 0, 30_000, 300_000, 10);
    RunSettings settings = RunSettings.CODEC.decode(RunSettings.CODEC.encode(given));
    assertThat(settings.fullAfterMs()).isEqualTo(30_000);
    assertThat(settings.shortestRetryWindowMs()).isEqualTo(300_000);
    assertThat(
            RunSettings.of(1).withRangeWidth(64).withFullAfterMs(30_000).withRetryWindowMs(300_000))
        .isEqualTo(settings);
  }

  @Test
  void whatDiskFormat11StoredKeepsItsMeaning() {
    assertThat(
            stored(
                "f60000002800000000000000000000000000007530000493e00000000a00000000000000000000000a01000000006400000000000000"))
        .isEqualTo(RunSettings.of(40));
    assertThat(
            stored(
                "f60000000300000000000000000000000000007531000493e10000000a00000000000000000000000a010100000002000000016100000001620000000000000000000000140000000700010000000000000009000000000000000000"))
        .isEqualTo(
            RunSettings.of(3)
                .withFullAfterMs(30_001)
                .withRetryWindowMs(300_001)
                .withStages(List.of("a", "b"))
                .withMaxFillPercent(20)
                .withHeadStartMs(7)
                .withBlockSize(9));
  }

  private static RunSettings stored(String hex) {
    return RunSettings.CODEC.decode(HexFormat.of().parseHex(hex));
  }
}
