package org.evbuf.monitor;

import org.evbuf.protocol.NodeReport;

/** How a node is doing. Where several apply, the first of them counts. */
public enum Condition {
  DOWN,
  /** Its machine has come back on another disk, and so as another node. */
  REPLACED,
  /** It runs, but takes no part, since its disk is damaged or an older copy. */
  UNTRUSTED,
  /** It runs, but refuses links for their credentials or version. */
  INCOMPATIBLE,
  /** It runs, but the controller doesn't hear it. */
  CUT_OFF,
  /** It is silent, and its zone is taken out. */
  OUT,
  /** It refuses new events. */
  FULL,
  SLOW,
  /** It leaves its groups to fitter nodes. */
  UNFIT,
  /** It is fetching replicas from its peers. */
  REPAIRING,
  DRAINING,
  OK;

  boolean silent() {
    return compareTo(OUT) <= 0;
  }

  static Condition of(NodeReport.Gauges gauges, boolean draining) {
    if (gauges.refusing()) {
      return FULL;
    } else if (gauges.slow()) {
      return SLOW;
    } else if (!gauges.fitness().fit()) {
      return UNFIT;
    } else if (gauges.repairPendingBytes() > 0) {
      return REPAIRING;
    }
    return draining ? DRAINING : OK;
  }
}
