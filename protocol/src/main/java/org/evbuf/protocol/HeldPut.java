package org.evbuf.protocol;

/**
 * A client's word that puts of a run wait for the cluster, or may be sent again after a refusal.
 *
 * @param event the lowest of their events, unsigned
 */
public record HeldPut(long run, long event) {
  /** Below this level no client reports them. */
  public static final int REPORTED_FROM_LEVEL = 15;

  /** A readout should resend within 10 s, and word of that takes a few more. */
  public static final int COUNTS_FOR_MS = 15_000;

  public static long lower(long event, long other) {
    return Long.compareUnsigned(event, other) < 0 ? event : other;
  }
}
