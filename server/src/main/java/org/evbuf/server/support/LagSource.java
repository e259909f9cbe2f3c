package org.evbuf.server.support;

/** A link whose client can be asked how far its puts are behind. */
public interface LagSource extends ClientLink {
  /** The number that the client gives on all its links. */
  long client();

  void askForLag();
}
