package org.evbuf.bench.record;

import java.util.BitSet;

/**
 * Those of a run's sampled events of which some shares have had all their fragments saved.
 *
 * @param bits by sample, as {@link BitSet#toByteArray} gives them
 */
public record SavedSamples(int eventsPerSample, byte[] bits) {
  /** With the fragments of more shares. */
  public SavedSamples and(SavedSamples other) {
    BitSet both = BitSet.valueOf(bits);
    both.and(BitSet.valueOf(other.bits));
    return new SavedSamples(eventsPerSample, both.toByteArray());
  }

  /** How many events they stand for. */
  public long events() {
    return (long) eventsPerSample * BitSet.valueOf(bits).cardinality();
  }
}
