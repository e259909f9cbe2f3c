package org.evbuf.audit.check;

/** The promises of docs/promises.md, under the same names. */
public enum Promise {
  DURABLE,
  WRITE_ONCE,
  RETRY,
  REFUSAL,
  READ,
  COMPLETE,
  CLOSED,
  ONE_CLAIM,
  FENCING,
  LEASE,
  FINAL,
  KEPT,
  STAGES,
  HELD,
  SPAN,
  PARTIAL,
  PROGRESS,
  SHARE,
  HEAD_START,
  LEDGER,
  BLOCK,
  ENDED,
  BOUNDED
}
