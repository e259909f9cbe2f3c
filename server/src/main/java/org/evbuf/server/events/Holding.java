package org.evbuf.server.events;

/** What a replica has of a payload, the least first. */
public enum Holding {
  NOTHING,
  /** A copy that has failed a read, and may yet read right. */
  DAMAGED,
  STORED
}
