package org.evbuf.bench.record;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The samples of one process, oldest first.
 *
 * @param address that of a node, or empty if it isn't known
 */
public record UsageLog(String address, List<Usage> samples) {
  /**
   * What was spent from the last sample before the start to the first after the end, or as near as
   * there are. Nothing if the process didn't live then.
   */
  public Optional<Usage> between(long startEpochMs, long endEpochMs) {
    if (samples.size() < 2) {
      return Optional.empty();
    }
    Usage first = samples.get(0);
    Usage last = samples.get(samples.size() - 1);
    if (first.epochMs() >= endEpochMs || last.epochMs() <= startEpochMs) {
      return Optional.empty();
    }
    Usage from =
        samples.stream().filter(each -> each.epochMs() <= startEpochMs).reduce(first, (a, b) -> b);
    Usage to =
        samples.stream().filter(each -> each.epochMs() >= endEpochMs).findFirst().orElse(last);
    return Optional.of(to.since(from));
  }

  /** The samples that were taken in this time. */
  public Stream<Usage> during(long startEpochMs, long endEpochMs) {
    return samples.stream()
        .filter(each -> each.epochMs() >= startEpochMs && each.epochMs() < endEpochMs);
  }
}
