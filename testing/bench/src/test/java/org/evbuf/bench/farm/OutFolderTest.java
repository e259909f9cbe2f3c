package org.evbuf.bench.farm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutFolderTest {
  @TempDir Path folder;

  @Test
  void aLongLogKeepsItsEndsInFortyKilobytes() throws IOException {
    String middle =
        new SplittableRandom(1)
            .longs(100_000)
            .mapToObj(Long::toString)
            .collect(Collectors.joining("\n"));
    OutFolder.pack(Files.writeString(folder.resolve("node1.log"), "first\n" + middle + "\nlast"));

    Path packed = folder.resolve("node1.log.gz");
    assertThat(Files.size(packed)).isBetween(30_000L, 40_000L);
    try (InputStream in = new GZIPInputStream(Files.newInputStream(packed))) {
      assertThat(new String(in.readAllBytes(), StandardCharsets.UTF_8))
          .startsWith("first")
          .contains("bytes left out")
          .endsWith("last");
    }
  }

  @Test
  void onlyAnEarlierRunsFilesAreRemoved() throws IOException {
    Path record = Files.createFile(folder.resolve("0-of-2.share"));
    Path notes = Files.createFile(folder.resolve("notes.log"));

    OutFolder.prepare(folder);

    assertThat(record).doesNotExist();
    assertThat(notes).exists();
  }
}
