package org.evbuf.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ActivityTest {
  private static final int SEGMENT = 64 << 10;
  private static final StoreSizes SIZES = new StoreSizes(SEGMENT, 4, 4096, 4, SEGMENT, 1024);

  private long nowMs;
  private final ArrayDisk disk = new ArrayDisk(new byte[64 * SEGMENT]);
  private final Store store = new Recovery(disk, SIZES).open(1, () -> nowMs);

  @Test
  void aFlushIsARoundsTimeWithoutItsWrites() {
    store.afterKept(() -> {});
    store.flush();
    nowMs += 500;
    disk.writeMs = 400;
    assertThat(store.activity().flushMs()).as("under way").isEqualTo(100);

    nowMs += 50;
    disk.finishOne();
    assertThat(store.activity().lastSyncMs()).isEqualTo(550);
    assertThat(store.activity().flushMs()).isEqualTo(150);
  }
}
