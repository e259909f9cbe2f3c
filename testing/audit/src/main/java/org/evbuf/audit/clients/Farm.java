package org.evbuf.audit.clients;

/** How fast the workers take events. */
public enum Farm {
  STOPPED,
  /** One filter, which takes some tens of events a second, and the archivers. */
  SLOW,
  RUNNING
}
