package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HardwareTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      # cores, memory, drives, GiB of each, nodes, GiB in all
      32, 256, 4, 1000, 8, 3600
      32, 256, 3, 1000, 6, 2700
      8,  256, 4, 1000, 4, 3600
      2,  8,   1, 50,   1, 45
      # The memory limits the capacity, and then the nodes too.
      32, 64,  4, 4000, 8, 1770
      64, 16,  1, 100,  5, 90
      """)
  void nodesFollowTheCoresMemoryAndDrives(
      int cores, long memoryGib, int drives, long driveGib, int nodes, long capacityGib) {
    ServerLayout layout = hardware(cores, memoryGib, drives, driveGib).layOut(null, null);

    assertThat(layout.nodes()).isEqualTo(nodes);
    assertThat(layout.capacityBytes()).isCloseTo(capacityGib << 30, withinPercentage(1));
  }

  @ParameterizedTest
  @CsvSource({
    "6, , must give each of 4 drives the same number",
    "0, , one or more",
    ", 9000000, and one has 2T free",
    ", 8000000, too much of this machine's 64G",
    "8, 512, too little for 8 nodes"
  })
  void whatDoesNotFitIsRefused(Integer nodes, Long capacityMib, String reason) {
    assertThatThrownBy(
            () ->
                hardware(32, 64, 4, 2048)
                    .layOut(nodes, capacityMib == null ? null : capacityMib << 20))
        .hasMessageContaining(reason);
  }

  private static Hardware hardware(int cores, long memoryGib, int drives, long driveGib) {
    return new Hardware(
        cores,
        memoryGib << 30,
        IntStream.range(0, drives).mapToObj(drive -> "/d" + drive).toList(),
        driveGib << 30);
  }
}
