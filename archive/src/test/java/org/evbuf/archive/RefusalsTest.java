package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class RefusalsTest {
  private static final Path MUONS = Path.of("run-7/muons");

  private final Refusals refusals = new Refusals();

  @Test
  void storageThatKeepsRefusingTheOnlyStreamIsDown() {
    refusals.onRefused(MUONS);
    assertThat(refusals.onRefused(MUONS)).isFalse();
  }

  @Test
  void storageThatTakesAnotherStreamIsNot() {
    refusals.onRefused(MUONS);
    refusals.onShipped(Path.of("run-7/jets"));
    assertThat(refusals.onRefused(MUONS)).isTrue();
  }
}
