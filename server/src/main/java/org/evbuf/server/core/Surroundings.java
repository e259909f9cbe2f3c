package org.evbuf.server.core;

import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.evbuf.server.store.Disk;
import org.evbuf.server.store.Recovery;

/** What a node is given, whatever its identity. */
record Surroundings(
    NodeSettings settings, Disk disk, Routes routes, LongSupplier clockMs, RandomGenerator random) {
  /**
   * The state of a node that holds nothing. The disk itself is untouched until its first
   * checkpoint.
   */
  Recovered emptyState() {
    return new Recovered(new Recovery(disk, settings.sizes()), clockMs);
  }

  long newId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }
}
