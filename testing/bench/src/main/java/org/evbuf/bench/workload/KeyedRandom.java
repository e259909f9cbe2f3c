package org.evbuf.bench.workload;

/** Random numbers that are a pure function of what they are for, so every share agrees on them. */
public record KeyedRandom(long seed) {
  static final long GAMMA = 0x9e3779b97f4a7c15L;

  /** A generator that is independent of this one. */
  public KeyedRandom fork(String purpose) {
    return fork(purpose.hashCode());
  }

  public KeyedRandom fork(long key) {
    return new KeyedRandom(bits(key));
  }

  /** SplitMix64's output for this position. */
  public long bits(long key) {
    long z = seed + (key + 1) * GAMMA;
    z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }

  /** From 0 up to, but not, 1. */
  public double uniform(long key) {
    return (bits(key) >>> 11) * 0x1.0p-53;
  }

  public boolean chance(long key, double fraction) {
    return fraction > 0 && uniform(key) < fraction;
  }

  public int below(long key, int bound) {
    return (int) (uniform(key) * bound);
  }
}
