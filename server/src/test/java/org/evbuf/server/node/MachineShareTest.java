package org.evbuf.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineShareTest {
  @ParameterizedTest
  @CsvSource({"0, 1, 0, 0", "2, 64, 0, 0", "4, 16, 2, 512", "64, 256, 4, 1024", "8, 2, 4, 128"})
  void threadsAndRingFollowTheShare(int cores, long memoryGib, int threads, long ringMib) {
    MachineShare share = new MachineShare(cores, memoryGib << 30);
    assertThat(share.ioThreads()).isEqualTo(threads);
    assertThat(share.ringBytes(100L << 30)).isEqualTo(ringMib << 20);
  }
}
