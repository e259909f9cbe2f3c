package org.evbuf.server.raft;

/** How soon a group wants a replica to fetch the payloads that it lacks. */
public enum CopyDemand {
  /** Once they have outlived most events. */
  LATE,
  /** As soon as there is room to spare: a holder may be gone, or this replica serves them. */
  DUE,
  /** Even at the cost of puts: a copy is lost, or the members are to change. */
  URGENT
}
