package org.evbuf.protocol;

import java.util.List;

/**
 * What has lately been slow at one node.
 *
 * @param puts its slowest of the last 5 to 10 minutes, the slowest first
 * @param elections the last that it won, the oldest first
 * @param decisions its last handovers and verdicts, the oldest first
 * @param turnsByCpuMs since its start, how many turns of its loop took 0, 1, 2... whole
 *     milliseconds of processor time; the last counts all longer ones too
 * @param sent by its process, since that started
 */
public record Delays(
    List<SlowPut> puts,
    List<ElectionStages> elections,
    List<NodeDecision> decisions,
    List<Long> turnsByCpuMs,
    SentCounts sent) {}
