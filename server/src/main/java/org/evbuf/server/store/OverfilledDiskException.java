package org.evbuf.server.store;

/**
 * The data file has no room for the checkpoints that draining it takes. Versions before 0.7 could
 * fill it so far. It is intact, and opens once it has been enlarged.
 */
public final class OverfilledDiskException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long shortBytes;

  OverfilledDiskException(long shortBytes) {
    super("the data file lacks %,d bytes of its reserves".formatted(shortBytes));
    this.shortBytes = shortBytes;
  }

  /** A whole number of segments. */
  public long shortBytes() {
    return shortBytes;
  }
}
