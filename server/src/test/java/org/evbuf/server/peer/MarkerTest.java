package org.evbuf.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node began with salt 1, and has synced 100 promises. */
class MarkerTest {
  private static final int GROUP = 70;

  private final Marker marker = new Marker(ByteBuffer.allocate(Marker.BYTES));

  @BeforeEach
  void run() {
    marker.begin(1);
    marker.onStarted();
    marker.onSynced(100);
  }

  @Test
  void itVouchesForTheFileThatWasLastWrittenWhetherOrNotAStartGotToItsCheckpoint() {
    assertThat(marker.resume(1, 103, 2)).isTrue();
    assertThat(marker.resume(1, 103, 3)).isTrue();
    assertThat(marker.resume(3, 103, 4)).isTrue();
    assertThat(marker.vouchesFor(GROUP)).isTrue();
  }

  @Test
  void anOlderCopyGainsNothingByASecondStart() {
    assertThat(marker.resume(1, 99, 2)).isFalse();
    marker.onStarted();
    marker.resume(2, 99, 3);

    assertThat(marker.vouchesFor(GROUP)).isFalse();
  }

  @Test
  void theOriginalIsNotVouchedForOnceACopyHasRunInItsPlace() {
    marker.resume(1, 50, 2);
    marker.onStarted();
    marker.onSynced(60);
    marker.setVouchesFor(GROUP, true);

    assertThat(marker.resume(1, 100, 3)).isFalse();
    assertThat(marker.vouchesFor(GROUP)).isFalse();
  }
}
