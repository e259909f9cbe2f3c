package org.evbuf.audit.clients;

/** What a fault or an option can add to the readouts' steady puts. */
public enum Traffic {
  /** Large fragments as fast as possible, and retries through the same client and gateway. */
  FLOOD,
  /** A steady stream of tiny events, which a slow cluster makes clients hold back. */
  TRICKLE,
  /** Ordinary events as fast as possible. */
  BURST,
  /** Tiny events, put and deleted by the thousand, with some deletes repeated much later. */
  CHURN,
  /** Enough large events to take any room that a slow farm frees. */
  TOP_UP
}
