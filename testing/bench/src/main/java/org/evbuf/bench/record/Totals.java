package org.evbuf.bench.record;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evbuf.protocol.SentCounts;

/**
 * One share's counts and waits. Histograms are HdrHistogram's encoding, in microseconds.
 *
 * @param sendLags the load generator's own part of the waits, for a sample of the puts
 * @param putWaitsBySecond by the second in which the put was due
 * @param saved by run, at the end
 * @param firstFullUs when the first put was due that found the buffer 85% full, or {@link
 *     Long#MAX_VALUE}
 * @param firstRefusalUs when the first refusal arrived, or {@link Long#MAX_VALUE}
 * @param sent by its process, from the start on
 */
public record Totals(
    Map<Count, Long> counts,
    byte[] sendLags,
    byte[] putWaits,
    List<byte[]> putWaitsBySecond,
    long longestPutWaitUs,
    List<LatePut> latePuts,
    List<HeldPuts> heldPuts,
    long[] finishedBySecond,
    Seconds seconds,
    List<SavedSamples> saved,
    long firstFullUs,
    long firstRefusalUs,
    SentCounts sent) {
  public Totals {
    // Older records lack it.
    sent = Objects.requireNonNullElse(sent, SentCounts.NONE);
  }

  public enum Count {
    SAVED_BYTES,
    REFUSED_PUTS,
    UNKNOWN_PUTS,
    RETRIES,
    CONFLICTS,
    /** Puts whose callback never came, which is a fault of the client library. */
    UNANSWERED_PUTS,
    CLAIMS,
    FINISHED,
    STALE_ACTIONS,
    /** By workers that neither paused nor crashed. */
    LEASES_LOST,
    RANGE_READS,
    FAILED_RANGE_READS
  }

  public long count(Count count) {
    return counts.getOrDefault(count, 0L);
  }
}
