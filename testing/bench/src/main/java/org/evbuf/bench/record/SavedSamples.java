package org.evbuf.bench.record;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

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

  /** Likewise for each run. */
  public static List<SavedSamples> andByRun(List<SavedSamples> some, List<SavedSamples> more) {
    return IntStream.range(0, Math.min(some.size(), more.size()))
        .mapToObj(run -> some.get(run).and(more.get(run)))
        .toList();
  }

  /** How many events they stand for. */
  public long events() {
    return (long) eventsPerSample * BitSet.valueOf(bits).cardinality();
  }
}
