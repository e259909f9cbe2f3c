package org.evbuf.checker;

/** What clients know of a fragment, from all the puts of it. */
public enum PutOutcome {
  NEVER_SENT,
  /** Every put was told that it stored nothing. */
  REFUSED,
  IN_DOUBT,
  SAVED
}
