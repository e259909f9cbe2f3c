package org.evbuf.audit.cluster;

/** The cluster didn't do unaided what it should have. */
public final class Stalled extends Exception {
  private static final long serialVersionUID = 1;

  Stalled(String what) {
    super(what);
  }
}
