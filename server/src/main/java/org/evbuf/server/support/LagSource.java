package org.evbuf.server.support;

/** A link whose client can be asked how long its oldest unanswered put has waited. */
public interface LagSource {
  void askForLag();

  boolean owesItsLag();

  /** The answer, or 0 if it wasn't asked. */
  int takeLagMs();

  boolean closed();
}
