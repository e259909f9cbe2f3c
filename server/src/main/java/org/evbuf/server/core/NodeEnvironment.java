package org.evbuf.server.core;

import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.net.MemoryBudget;
import org.evbuf.server.config.NodeSettings;
import org.evbuf.server.peer.Markers;
import org.evbuf.server.peer.PeerLinks;
import org.evbuf.server.replica.RecoveredState;
import org.evbuf.server.scheduler.Scheduler;
import org.evbuf.server.store.Disk;
import org.evbuf.server.store.Recovery;

/** What a node is given, whatever its identity. */
record NodeEnvironment(
    NodeSettings settings,
    MemoryBudget memory,
    Disk disk,
    Markers markers,
    PeerLinks links,
    Link.Deputy deputy,
    Scheduler scheduler,
    LongSupplier clockMs,
    RandomGenerator random) {
  /**
   * The state of a node that holds nothing. The disk itself is untouched until its first
   * checkpoint.
   */
  RecoveredState emptyState() {
    return new RecoveredState(new Recovery(disk, settings.sizes()), clockMs);
  }

  long newId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }
}
