package org.evbuf.server.replica;

import org.evbuf.server.store.Store;

/** The work that shares a node's disk. As the disk falls behind, the last here stops first. */
public enum DiskPriority {
  /** Entries of other owners, whose puts are already under way. */
  FOLLOWING(0.8),
  PUTS(0.5),
  /** As puts, which would otherwise run out of free segments. */
  COMPACTION(0.5),
  /** Fetching the payloads that a replica lacks. */
  COPIES(0.2),
  SCRUB(0.1);

  private final double maxBacklog;

  DiskPriority(double maxBacklog) {
    this.maxBacklog = maxBacklog;
  }

  public boolean admitted(Store store) {
    return store.backlog() < maxBacklog;
  }
}
