package org.evbuf.protocol;

/** Counts waits in buckets whose bounds double. One thread may use it. */
public final class WaitHistogram {
  /** Up to 1 ms, 2 ms and so on to 131 s, and one for all that are longer. */
  public static final int BUCKETS = 19;

  private final long[] counts = new long[BUCKETS];
  private long sumMs;

  public void record(long waitMs) {
    int bucket = Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, waitMs - 1));
    counts[Math.min(bucket, BUCKETS - 1)]++;
    sumMs += Math.max(0, waitMs);
  }

  /** The longest wait that belongs in the bucket. */
  public static double boundMs(int bucket) {
    return bucket == BUCKETS - 1 ? Double.POSITIVE_INFINITY : 1 << bucket;
  }

  public long count(int bucket) {
    return counts[bucket];
  }

  public long sumMs() {
    return sumMs;
  }

  public WaitHistogram copy() {
    WaitHistogram copy = new WaitHistogram();
    System.arraycopy(counts, 0, copy.counts, 0, BUCKETS);
    copy.sumMs = sumMs;
    return copy;
  }
}
