package org.evbuf.protocol;

/** Who is at the other end of a link. {@link Request#allows} says what each may ask. */
public enum Role {
  READOUT,
  WORKER,
  OBSERVER,
  OPERATOR,
  /** Another node. Its links carry replication, not requests. */
  NODE
}
