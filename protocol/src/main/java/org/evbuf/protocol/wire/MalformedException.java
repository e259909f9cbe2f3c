package org.evbuf.protocol.wire;

/** Bytes that don't decode. On a link, this costs the sender its connection. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedException(String message) {
    super(message);
  }

  public MalformedException(String message, Throwable cause) {
    super(message, cause);
  }
}
