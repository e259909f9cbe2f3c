package org.evbuf.bench.record;

import org.jspecify.annotations.Nullable;

/**
 * What share 0 saw of the nodes. Only the fill level bears on the verdict.
 *
 * @param finalFillPermille of the fullest node that answered after the drain; null if none did
 * @param repairS null if no copy was lost, or if one is still lacking
 * @param lackingCopies whether a group lacked a copy at the end
 */
public record ClusterFigures(
    @Nullable Integer finalFillPermille,
    @Nullable Double claimsBusiestOverMean,
    @Nullable Double storedBusiestOverMean,
    @Nullable Double repairS,
    boolean lackingCopies,
    long elections) {}
