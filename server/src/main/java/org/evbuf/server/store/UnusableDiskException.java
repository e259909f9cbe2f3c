package org.evbuf.server.store;

/** The data file is not one that this version can open. It is left as it is. */
public final class UnusableDiskException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnusableDiskException(String message) {
    super(message);
  }
}
