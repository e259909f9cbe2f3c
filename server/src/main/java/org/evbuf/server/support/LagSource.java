package org.evbuf.server.support;

/** A link whose client can be asked how far its puts are behind. */
public interface LagSource {
  void askForLag();

  boolean owesItsLag();

  /** The answer, or 0 if it wasn't asked. */
  int takeLagMs();

  /** The most that its readouts can hold, by its last answer. */
  long heldBytes();

  boolean closed();
}
