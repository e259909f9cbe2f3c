package org.evbuf.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmFlagsTest {
  @ParameterizedTest
  @CsvSource({"2, 32, 512", "8, 32, 2048", "8, 4, 1024", "8, 1, 512", "480, 32, 13476"})
  void theHeapHasRoomForSmallFragmentsIfMemoryIsSpare(
      long capacityGib, long memoryGib, long heapMib) {
    assertThat(JvmFlags.heapMib(capacityGib << 30, memoryGib << 30)).isEqualTo(heapMib);
  }

  @ParameterizedTest
  @CsvSource({"2, 8, 35840, 511", "2, 8, 128, 230", "6, 64, 35840, 1420"})
  void theBuffersFollowTheCapacityAndTheMachine(
      int cores, long memoryGib, long capacityMib, long bufferMib) {
    long bytes = new MachineShare(cores, memoryGib << 30).bufferBytes(capacityMib << 20);
    assertThat(Math.round(bytes / 0x1p20)).isEqualTo(bufferMib);
  }

  @Test
  void onlyALargeHeapBeginsAtItsCeiling() {
    assertThat(JvmFlags.generationFlags(2, 2048, 1)).contains("-XX:InitialRAMPercentage=50");
    assertThat(JvmFlags.generationFlags(10, 512, 1)).contains("-Xms64m");
  }

  @Test
  void aLargeNodeReturnsWhatTheCLibraryKeepsIfItsJavaCan() throws IOException {
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+PrintFlagsFinal",
                "-version")
            .redirectErrorStream(true)
            .start();
    boolean able =
        new String(java.getInputStream().readAllBytes(), UTF_8).contains("TrimNativeHeapInterval");

    assertThat(JvmFlags.of(35L << 30, 1, true).contains("-XX:TrimNativeHeapInterval=10000"))
        .isEqualTo(able);
    assertThat(JvmFlags.trimFlags(512)).isEmpty();
  }

  @Test
  void onlyALargeNodeHasALargeYoungGeneration() {
    assertThat(JvmFlags.generationFlags(10, 2048, 1)).contains("-Xmn192m");
    assertThat(JvmFlags.generationFlags(2, 2048, 1)).contains("-XX:MaxNewSize=32m");
    assertThat(JvmFlags.generationFlags(10, 512, 1)).contains("-XX:MaxNewSize=32m");
  }

  @Test
  void aNodeWithOneCoreKeepsTheOptimisingCompilerOnlyForTls() {
    int nodes = Runtime.getRuntime().availableProcessors();
    assertThat(JvmFlags.of(1 << 30, nodes, false)).contains("-XX:TieredStopAtLevel=1");
    assertThat(JvmFlags.of(1 << 30, nodes, true)).contains("-XX:TieredStopAtLevel=4");
  }

  @Test
  void nodesThatShareAProcessPoolTheirCoresAndHeaps() {
    int nodes = Runtime.getRuntime().availableProcessors();
    assertThat(JvmFlags.of(1 << 30, 2, nodes, false))
        .contains("-XX:TieredStopAtLevel=4", "-Xmx1024m", "-Devbuf.cores=2", "-Devbuf.nodes=2");
  }

  @Test
  void onlyANodeOfSomeSizeWithACoreOfItsOwnWarmsUp() {
    int cores = Runtime.getRuntime().availableProcessors();
    String none = "-D" + JvmFlags.WARM_UP_S + "=0";
    assertThat(JvmFlags.of(1 << 30, cores, false)).doesNotContain(none);
    assertThat(JvmFlags.of(1 << 30, cores + 1, false)).contains(none);
    assertThat(JvmFlags.of(512 << 20, 1, false)).contains(none);
  }
}
