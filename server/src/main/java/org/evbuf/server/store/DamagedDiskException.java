package org.evbuf.server.store;

/** Synced bytes other than payloads have changed, so the node no longer knows what it promised. */
public final class DamagedDiskException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DamagedDiskException(String message) {
    super(message);
  }
}
