package org.evbuf.audit.check;

import java.util.Collections;
import java.util.List;

/** How a gauge moved over a soak. Its first half warms caches and heaps, and sets the bar. */
public record Growth(String gauge, long earlyPeak, long lateMedian, long peak) {
  private static final double TOLERANCE = 1.1;

  public static Growth of(String gauge, List<Long> samples) {
    int count = samples.size();
    List<Long> late = samples.subList(count * 3 / 4, count).stream().sorted().toList();
    long earlyPeak = Collections.max(samples.subList(0, (count + 1) / 2));
    return new Growth(gauge, earlyPeak, late.get(late.size() / 2), Collections.max(samples));
  }

  public List<Violation> violations() {
    return lateMedian > earlyPeak * TOLERANCE
        ? List.of(new Violation(Promise.BOUNDED, "a gauge grew", toString()))
        : List.of();
  }

  @Override
  public String toString() {
    return "%s: first half's peak %d, last quarter's median %d, peak %d"
        .formatted(gauge, earlyPeak, lateMedian, peak);
  }
}
