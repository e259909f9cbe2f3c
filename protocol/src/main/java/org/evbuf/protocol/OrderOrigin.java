package org.evbuf.protocol;

/**
 * All that is known of an order whose sender can't be asked whether it still waits.
 *
 * @param connection a number for the connection that it came on, other than 0
 * @param ageMs how long that had been open when the order's ticket arrived, rounded up. The order
 *     may have been on its way for all that time.
 */
public record OrderOrigin(long connection, long ageMs) {
  /** Follows {@code NO_MAJORITY} if such an order could undo a later one. */
  public static final String OVERTAKEN =
      "Nothing was done: another order may have set this since your connection opened."
          + " If you still want it, send it again on a new connection.";
}
