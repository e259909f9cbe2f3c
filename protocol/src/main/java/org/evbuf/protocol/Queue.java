package org.evbuf.protocol;

/** Which events a claim takes. */
public enum Queue {
  /** Events waiting for a filter. */
  READY,
  /** Kept and quarantined events, waiting for an archiver. */
  KEPT
}
