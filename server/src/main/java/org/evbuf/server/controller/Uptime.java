package org.evbuf.server.controller;

import java.util.List;
import org.evbuf.protocol.Boot;
import org.evbuf.protocol.wire.FormerComponents;

/**
 * The clocks by which the controller finds out that no node counted busy time, as none was running,
 * or none in touch with most others. Stored: don't change its components.
 *
 * @param clusterMs for how long any node has run since the cluster was formed; 0 if unknown
 * @param ownerMs for how long the controller's owner has run since its start or its last pause
 * @param inDoubt the owner may be cut off from nodes that run, so it can't tell yet
 * @param boots of the controller's voters, the owner first
 */
public record Uptime(long clusterMs, long ownerMs, boolean inDoubt, List<Boot> boots) {
  static final Uptime UNKNOWN = new Uptime(0, 0);

  /**
   * A shorter time without a running node, or without a group's owner, is no stop. Entries are
   * applied by it, so a change needs a new level.
   */
  public static final int LEAST_OUTAGE_MS = 3000;

  /** The clocks as they were when all time before had been accounted for. Stored. */
  public record Settled(long nowMs, long clusterMs, long busyMs, List<Boot> boots) {}

  @FormerComponents(before = 13)
  Uptime(long clusterMs, long ownerMs) {
    this(clusterMs, ownerMs, false, List.of());
  }

  /**
   * How much of the time since then no node saw, and none counted as busy. Two owners' clocks may
   * disagree, so an owner that has itself been running for all of it finds none.
   */
  long outageSince(Settled earlier, long nowMs, long busyMs) {
    long elapsedMs = elapsedSince(earlier, nowMs);
    long unseenMs = elapsedMs - Math.max(0, clusterMs - earlier.clusterMs);
    long uncountedMs = Math.max(0, elapsedMs - (busyMs - earlier.busyMs));
    return earlier.clusterMs > 0 && ownerMs < elapsedMs && unseenMs >= LEAST_OUTAGE_MS
        ? Math.min(unseenMs, uncountedMs)
        : 0;
  }

  /** Only the time of day spans a reboot. */
  private long elapsedSince(Settled earlier, long nowMs) {
    for (Boot now : boots) {
      for (Boot then : earlier.boots) {
        if (now.id() != 0 && now.id() == then.id()) {
          return now.sinceMs() - then.sinceMs();
        }
      }
    }
    return nowMs - earlier.nowMs;
  }
}
