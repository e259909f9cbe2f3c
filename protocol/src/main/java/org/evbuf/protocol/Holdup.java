package org.evbuf.protocol;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a run's unbuilt events wait for in a full buffer. A fragment is <em>offered</em> if a
 * readout has sent it again after a refusal. Those of left-out subdetectors aren't waited for.
 *
 * @param event the lowest that is half built, or has yet to begin and has an offer
 * @param unoffered the subdetectors that it lacks and nobody offers. If there are none, it waits
 *     only for room
 * @param offeredBytes the length of the fragments that are offered for it
 * @param suspects what the half-built events lack and nobody offers, the lowest events first
 */
public record Holdup(
    long event, List<Integer> unoffered, long offeredBytes, List<Suspect> suspects) {
  /** Neither list is longer. */
  public static final int MOST_NAMED = 64;

  /** Half-built events from the first to the last, though maybe not all, lack this subdetector. */
  public record Suspect(int subdetector, long firstEvent, long lastEvent) {
    Suspect plus(Suspect other) {
      return new Suspect(
          subdetector,
          Long.compareUnsigned(firstEvent, other.firstEvent) < 0 ? firstEvent : other.firstEvent,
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

  /** The run in both sets of groups. */
  public Holdup plus(Holdup other) {
    Holdup lower = Long.compareUnsigned(event, other.event) <= 0 ? this : other;
    return new Holdup(
        lower.event,
        lower.unoffered,
        lower.offeredBytes,
        Stream.concat(suspects.stream(), other.suspects.stream()).toList());
  }
}
