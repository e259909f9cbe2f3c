package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveOptionsTest {
  @ParameterizedTest
  @CsvSource({"128, 16", "256, 16", "512, 64", "768, 128", "8192, 128"})
  void filesShrinkToFitTheHeap(long heapMib, long fileMib) {
    assertThat(ArchiveOptions.of(Path.of("kept")).within(heapMib << 20).fileBytes())
        .isEqualTo(fileMib << 20);
  }
}
