package org.evbuf.bench.record;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * How a share's clock stood against those of a few nodes at one moment.
 *
 * @param aheadOf by address, for the nodes that answered
 */
public record ClockCheck(Map<String, Lead> aheadOf) {
  /** Bounds on how far one clock is ahead of another. */
  public record Lead(long leastUs, long mostUs) {
    /** What follows if both hold. */
    public Lead and(Lead other) {
      return new Lead(Math.max(leastUs, other.leastUs), Math.min(mostUs, other.mostUs));
    }

    public long middleUs() {
      return leastUs + (mostUs - leastUs) / 2;
    }
  }

  /**
   * The most by which the clocks of the shares that made these checks can have differed. Each node
   * that answered them all gives such a bound, so the least holds; without one there is none.
   */
  static OptionalLong spreadUs(List<ClockCheck> checks) {
    return checks.get(0).aheadOf.keySet().stream()
        .filter(node -> checks.stream().allMatch(check -> check.aheadOf.containsKey(node)))
        .map(node -> checks.stream().map(check -> check.aheadOf.get(node)).toList())
        .mapToLong(
            leads ->
                leads.stream().mapToLong(Lead::mostUs).max().orElseThrow()
                    - leads.stream().mapToLong(Lead::leastUs).min().orElseThrow())
        .min();
  }
}
