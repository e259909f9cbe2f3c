package org.evbuf.protocol;

/**
 * How a node came to serve a group. Times are milliseconds after {@code beganMs}.
 *
 * @param beganMs when it last heard the former owner, or else stood, in milliseconds since 1970
 * @param handedOver the former owner asked it to stand
 */
public record ElectionStages(
    int group,
    long term,
    long beganMs,
    boolean handedOver,
    int stoodMs,
    int preVotedMs,
    int wonMs,
    int servedMs) {}
