package org.evbuf.protocol;

/** Who is at the other end of a link. {@link Request#allows} says what each may ask. */
public enum Role {
  READOUT,
  /** A filter. */
  WORKER,
  OBSERVER,
  OPERATOR,
  /** Another node. Its links carry replication, not requests. */
  NODE,
  ARCHIVER;

  /** Those from which it may claim, and on whose claims it may act. */
  public Queues queues() {
    return switch (this) {
      case WORKER -> Queues.READY;
      case ARCHIVER -> Queues.KEPT;
      case OPERATOR -> Queues.ALL;
      case READOUT, OBSERVER, NODE -> Queues.NONE;
    };
  }
}
