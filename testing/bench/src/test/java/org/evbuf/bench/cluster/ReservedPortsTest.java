package org.evbuf.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

class ReservedPortsTest {
  private static final int CHOICES = 30;

  /** Below the ports of tests' clusters. Another build may be running this test too. */
  private final int first = ThreadLocalRandom.current().nextInt(2_000, 10_000 - CHOICES);

  @Test
  void twoClustersGetDifferentPortsThoughNoNodeListensYet() {
    try (ReservedPorts one = new ReservedPorts(11, first, CHOICES);
        ReservedPorts other = new ReservedPorts(11, first, CHOICES)) {
      assertThat(one.addresses()).hasSize(11).doesNotContainAnyElementsOf(other.addresses());
      assertThatThrownBy(() -> new ReservedPorts(11, first, CHOICES).close())
          .hasMessageContaining("are free, for 11 nodes");
    }
    new ReservedPorts(22, first, CHOICES).close();
  }
}
