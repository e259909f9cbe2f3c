package org.evbuf.protocol;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a run's unbuilt events wait for in a full buffer. A fragment counts as <em>offered</em> if
 * it has lately been refused. Those of left-out subdetectors aren't waited for.
 *
 * @param event the lowest that is half built, or has yet to begin and has an offer
 * @param unoffered the subdetectors that it lacks and nobody offers. If there are none, it waits
 *     for room or for resends
 * @param offeredBytes the room that it waits for, or 0
 * @param suspects what the half-built events lack and nobody offers, going by a sample; the lowest
 *     events first
 * @param lowestOffered by subdetector, the lowest event with its offer, or {@link #NO_OFFER}; may
 *     be empty
 */
public record Holdup(
    long event,
    List<Integer> unoffered,
    long offeredBytes,
    List<Suspect> suspects,
    long[] lowestOffered) {
  public static final long NO_OFFER = -1;

  /** Neither list is longer. */
  public static final int MOST_NAMED = 64;

  /** Half-built events from the first to the last, though maybe not all, lack this subdetector. */
  public record Suspect(int subdetector, long firstEvent, long lastEvent) {
    Suspect plus(Suspect other) {
      return new Suspect(
          subdetector,
          lower(firstEvent, other.firstEvent),
          Long.compareUnsigned(lastEvent, other.lastEvent) > 0 ? lastEvent : other.lastEvent);
    }
  }

  public Holdup {
    unoffered = unoffered.stream().limit(MOST_NAMED).toList();
    suspects =
        suspects.stream()
            .collect(Collectors.toMap(Suspect::subdetector, each -> each, Suspect::plus))
            .values()
            .stream()
            .sorted(
                Comparator.comparing(Suspect::firstEvent, Long::compareUnsigned)
                    .thenComparingInt(Suspect::subdetector))
            .limit(MOST_NAMED)
            .toList();
  }

  public boolean isOffering(int subdetector) {
    return lowestOfferOf(subdetector) != NO_OFFER;
  }

  /**
   * If the lowest event lacks the subdetector: the events from that one on that it has skipped, or
   * up to the highest half-built one if it offers none.
   */
  public Optional<Suspect> unofferedSpan(int subdetector) {
    if (!unoffered.contains(subdetector)) {
      return Optional.empty();
    }
    long last = suspects.stream().map(Suspect::lastEvent).max(Long::compareUnsigned).orElse(event);
    long offered = lowestOfferOf(subdetector);
    return Optional.of(
        new Suspect(subdetector, event, isOffering(subdetector) ? offered - 1 : last));
  }

  private long lowestOfferOf(int subdetector) {
    return subdetector < lowestOffered.length ? lowestOffered[subdetector] : NO_OFFER;
  }

  private static long lower(long a, long b) {
    return Long.compareUnsigned(a, b) < 0 ? a : b;
  }

  /** The run in both sets of groups. */
  public Holdup plus(Holdup other) {
    Holdup lower = Long.compareUnsigned(event, other.event) <= 0 ? this : other;
    return new Holdup(
        lower.event,
        lower.unoffered,
        lower.offeredBytes,
        Stream.concat(suspects.stream(), other.suspects.stream()).toList(),
        IntStream.range(0, Math.max(lowestOffered.length, other.lowestOffered.length))
            .mapToLong(each -> lower(lowestOfferOf(each), other.lowestOfferOf(each)))
            .toArray());
  }
}
