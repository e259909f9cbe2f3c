package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No file counts as stored until its disk has given back what was written. */
class DraftTest {
  private static final int BYTES = (9 << 20) + 17;

  @TempDir Path out;

  @BeforeEach
  void markTheFolder() throws IOException {
    Events.marked(out);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5 << 20, BYTES - 1})
  void aByteThatTheDiskLacksFailsTheFile(int at) throws IOException {
    ArchiveFolder folder = new ArchiveFolder(out);
    ArchiveFolder.Content spoilt =
        draft -> {
          draft.skipHead(2);
          draft.write(new byte[BYTES - 2]);
          draft.writeHead(new byte[2]);
          try (RandomAccessFile disk = new RandomAccessFile(draft.path.toFile(), "rw")) {
            disk.seek(at);
            disk.write(1);
          }
        };
    assertThatThrownBy(() -> folder.add(out.resolve("a/file"), spoilt))
        .hasMessageContaining("reads back wrong");
    assertThat(out.resolve("a/file")).doesNotExist();
  }

  /** Linux counts the bytes that a thread has moved to and from devices. */
  @Test
  void allThatGoesToTheDeviceIsReadBackFromIt() throws IOException {
    ArchiveFolder folder = new ArchiveFolder(out);
    long probed = deviceBytes("write_bytes");
    Files.write(
        out.resolve("probe"), new byte[BYTES], StandardOpenOption.CREATE, StandardOpenOption.SYNC);
    long written = deviceBytes("write_bytes");
    assumeTrue(written - probed >= BYTES, "the temporary folder is on a device");

    long read = deviceBytes("read_bytes");
    folder.add(out.resolve("a/file"), draft -> draft.write(new byte[BYTES]));
    assertThat(deviceBytes("write_bytes") - written).isGreaterThanOrEqualTo(BYTES);
    assertThat(deviceBytes("read_bytes") - read).isGreaterThanOrEqualTo(BYTES);
  }

  private static long deviceBytes(String counter) throws IOException {
    Path counters = Path.of("/proc/thread-self/io");
    assumeTrue(Files.exists(counters), "this kernel counts I/O");
    return Files.readAllLines(counters).stream()
        .filter(line -> line.startsWith(counter))
        .mapToLong(line -> Long.parseLong(line.substring(counter.length() + 2)))
        .sum();
  }

  /** In the build's folder, as the temporary one may have no disk. */
  @Test
  void withoutDirectIoTheReadBackStillMissesThePageCache() throws IOException {
    Path file = Files.createTempFile(Path.of("target"), "draft", "");
    try {
      Files.write(file, new byte[BYTES], StandardOpenOption.SYNC);
      try (FileChannel disk = Draft.openUncached(file)) {
        assertThat(disk.map(FileChannel.MapMode.READ_ONLY, 0, BYTES).isLoaded()).isFalse();
      }
    } finally {
      Files.delete(file);
    }
  }
}
