package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DigestFindingsTest {
  @Test
  void aStateThatDiffersIsAcute() {
    ModelCluster cluster = new ModelCluster(5);
    cluster.differing.add(2);

    assertThat(cluster.diagnose().findings())
        .singleElement()
        .satisfies(
            finding -> {
              assertThat(finding.text()).contains("buffer2", "differs from the owner's in group");
              assertThat(finding.acute()).isTrue();
            });
  }
}
