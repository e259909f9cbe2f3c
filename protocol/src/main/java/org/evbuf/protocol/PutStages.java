package org.evbuf.protocol;

/**
 * A put's way through its owner. Times are milliseconds after its arrival, or {@link #NEVER} for a
 * stage that it hadn't reached when it was answered. Those of syncs are good to 25 ms.
 *
 * @param arrivedMs when the owner read it, by its clock, in milliseconds since 1970
 * @param transitMs how much longer than usual it had taken from the client, the socket included
 * @param ruledMs when the owner learnt that the range was its own, or 0 if it knew
 * @param follower the id of the follower that synced it first, or 0
 */
public record PutStages(
    long arrivedMs,
    int transitMs,
    int ruledMs,
    int admittedMs,
    int syncedHereMs,
    long follower,
    int syncedAtFollowerMs,
    int answeredMs) {
  public static final int NEVER = -1;
}
