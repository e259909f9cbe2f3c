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
      32, 256, 4, 1000, 32, 3600
      32, 256, 3, 1000, 30, 2700
      8,  256, 4, 1000, 8, 3600
      3,  16,  1, 50,   3, 45
      2,  8,   1, 50,   1, 45
      # Nodes are not made too small to warm up.
      32, 256, 1, 20,   18, 18
      # The memory limits the capacity, and then the nodes too.
      32, 64,  4, 4000, 24, 1447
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      # cores | drives | nodes | the nodes of each process
      3  | 1 | 3  | [[0, 1, 2]]
      8  | 2 | 8  | [[0, 2, 4, 6], [1, 3, 5, 7]]
      5  | 1 | 5  | [[0, 2, 4], [1, 3]]
      4  | 4 | 4  | [[0], [1], [2], [3]]
      8  | 1 | 4  | [[0, 2], [1, 3]]
      2  | 1 | 6  | [[0, 2, 4], [1, 3, 5]]
      # As earlier versions laid a server out.
      16 | 2 | 4  | [[0], [1], [2], [3]]
      """)
  void aProcessHasAboutFourCoresAndOneDrive(int cores, int drives, int nodes, String processes) {
    ServerLayout layout = hardware(cores, 256, drives, 100).layOut(nodes, null);

    assertThat(layout.processes(cores)).hasToString(processes);
  }

  private static Hardware hardware(int cores, long memoryGib, int drives, long driveGib) {
    return new Hardware(
        cores,
        memoryGib << 30,
        IntStream.range(0, drives).mapToObj(drive -> "/d" + drive).toList(),
        driveGib << 30);
  }
}
