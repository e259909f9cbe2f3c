package org.evbuf.server.controller;

/**
 * The clocks by which the controller finds out that no node counted busy time, as none was running,
 * or none in touch with most others. Stored: don't change its components.
 *
 * @param clusterMs for how long any node has run since the cluster was formed; 0 if unknown
 * @param ownerMs for how long the controller's owner has run since its start or its last pause, or
 *     the most there is if it may be cut off
 */
public record Uptime(long clusterMs, long ownerMs) {
  static final Uptime UNKNOWN = new Uptime(0, 0);

  /** As with groups that lack an owner, a shorter gap is no stop. */
  private static final int LEAST_OUTAGE_MS = 3000;

  /**
   * How much of the time since an earlier reading no node saw. Two owners' clocks may disagree, so
   * an owner that has itself been running for all of it finds none.
   */
  long outageSince(long earlierClusterMs, long elapsedMs) {
    long unseenMs = elapsedMs - Math.max(0, clusterMs - earlierClusterMs);
    return earlierClusterMs > 0 && ownerMs < elapsedMs && unseenMs >= LEAST_OUTAGE_MS
        ? unseenMs
        : 0;
  }
}
