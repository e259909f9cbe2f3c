package org.evbuf.bench.record;

import java.util.List;
import java.util.Map;

/**
 * What one share's clients sent and got back in one run.
 *
 * @param sampleSavedAfterUs by sample: from the event until the share's last {@code SAVED} for it
 * @param strays a sentence for each key that came back though no readout has it, or came twice
 * @param closeSentUs {@link Long#MAX_VALUE} if this share sent none
 */
public record RunHistory(
    long run,
    List<ReadoutRecord> readouts,
    int[] sampleSavedAfterUs,
    Map<PlainClaim, IndexSet> plainClaims,
    List<ClaimRecord> claims,
    List<Reading> readings,
    List<String> strays,
    long closeSentUs) {}
