package org.evbuf.bench.record;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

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
    long closeSentUs) {

  /**
   * The same shares, with the plain claims moved to the first. Which share made one takes a byte to
   * say, and no rule asks. One that is there already stays where it is, and so still shows twice.
   */
  static List<RunHistory> pooled(List<RunHistory> shares) {
    Map<PlainClaim, RoaringBitmap> pool = new EnumMap<>(PlainClaim.class);
    List<RunHistory> pooled = new ArrayList<>();
    for (RunHistory share : shares) {
      Map<PlainClaim, RoaringBitmap> repeated = new EnumMap<>(PlainClaim.class);
      share.plainClaims.forEach(
          (plain, indexes) -> {
            RoaringBitmap own = new RoaringBitmap();
            indexes.forEach(own::add);
            RoaringBitmap all = pool.computeIfAbsent(plain, unused -> new RoaringBitmap());
            repeated.put(plain, RoaringBitmap.and(all, own));
            all.or(own);
          });
      pooled.add(share.with(repeated));
    }
    pooled.set(0, shares.get(0).with(pool));
    return pooled;
  }

  private RunHistory with(Map<PlainClaim, RoaringBitmap> plain) {
    return new RunHistory(
        run, readouts, sampleSavedAfterUs, setsOf(plain), claims, readings, strays, closeSentUs);
  }

  static Map<PlainClaim, IndexSet> setsOf(Map<PlainClaim, RoaringBitmap> plainClaims) {
    Map<PlainClaim, IndexSet> sets = new EnumMap<>(PlainClaim.class);
    plainClaims.forEach((plain, indexes) -> sets.put(plain, IndexSet.of(indexes)));
    return sets;
  }
}
