package org.evbuf.bench.record;

import java.util.List;

/**
 * One share's calls by second. Puts count in the one in which they were due, and workers' calls in
 * that of their answer. The last holds all that came after the load.
 *
 * @param lastAnswerMs when the last of the first puts was answered; 0 if there was none
 * @param waitPartsUs by {@link WaitPart}, added up over a sample of the puts
 * @param claimWaits from a filter's request to its event, as in {@link Totals}
 * @param verdictWaits from its verdict to the answer
 */
public record Seconds(
    long[] lastAnswerMs,
    long[] unsavedPuts,
    List<long[]> waitPartsUs,
    List<byte[]> claimWaits,
    List<byte[]> verdictWaits) {}
