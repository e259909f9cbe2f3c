package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.DroppedPuts;
import org.junit.jupiter.api.Test;

class DropFindingsTest {
  private final ModelCluster cluster = new ModelCluster(5);

  @Test
  void whatNoGroupSeemsToLackIsNoFinding() {
    cluster.dropped.put(2, new DroppedPuts(40, 0, 7, 0, 0));

    assertThat(cluster.diagnose().findings()).isEmpty();
  }

  @Test
  void whatOneMayLackIsToBeDumped() {
    cluster.dropped.put(2, new DroppedPuts(40, 3, 0, 0, 0));
    cluster.dropped.put(4, new DroppedPuts(0, 0, 7, 2, 0));

    assertThat(cluster.diagnose().findings())
        .singleElement()
        .satisfies(
            finding -> {
              assertThat(finding.text())
                  .contains("may lack 5", "buffer2", "buffer4", "2 of those could not be kept");
              assertThat(finding.advice()).contains("evbuf dump DIR --out FOLDER --release");
            });
  }
}
