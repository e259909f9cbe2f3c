package org.evbuf.monitor;

import org.evbuf.protocol.NodeReport;

/** How a node is doing. Where several apply, the first of them counts. */
public enum Condition {
  DOWN,
  /** It refuses new events. */
  FULL,
  SLOW,
  /** It is fetching replicas from its peers. */
  REPAIRING,
  DRAINING,
  OK;

  static final int SLOW_SYNC_MS = 150;

  /** Half of what a readout can typically hold. */
  static final int SLOW_PUT_MS = 1_000;

  static Condition of(NodeReport.Gauges gauges, boolean draining) {
    if (gauges.refusing()) {
      return FULL;
    } else if (gauges.slowestSyncMs() >= SLOW_SYNC_MS || gauges.slowestPutMs() >= SLOW_PUT_MS) {
      return SLOW;
    } else if (gauges.repairPendingBytes() > 0) {
      return REPAIRING;
    }
    return draining ? DRAINING : OK;
  }
}
