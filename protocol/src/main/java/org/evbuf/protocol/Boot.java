package org.evbuf.protocol;

/**
 * A reading of a machine's clock that nobody can set, and that goes on through a node's restart.
 * Stored: don't change its components.
 *
 * @param id of the machine's present boot, or 0 if it is unknown
 */
public record Boot(long id, long sinceMs) {
  public static final Boot UNKNOWN = new Boot(0, 0);

  public Boot after(long ms) {
    return new Boot(id, sinceMs + ms);
  }
}
