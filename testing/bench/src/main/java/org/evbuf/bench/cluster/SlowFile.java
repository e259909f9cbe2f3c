package org.evbuf.bench.cluster;

import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.evbuf.server.node.DataFile;

/** Makes each fsync take 200 ms, while that is switched on. */
final class SlowFile extends FilterFile {
  private static final long SYNC_NANOS = 200_000_000;

  private volatile boolean slow;

  SlowFile(DataFile below) {
    super(below);
  }

  void setSlow(boolean slow) {
    this.slow = slow;
  }

  @Override
  public void force() throws IOException {
    long endNanos = System.nanoTime() + SYNC_NANOS;
    super.force();
    while (slow && endNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
  }
}
