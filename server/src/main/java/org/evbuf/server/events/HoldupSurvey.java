package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.evbuf.protocol.Holdup;

/** Finds what a run's unbuilt events wait for in one group. */
public final class HoldupSurvey {
  /**
   * The suspects are those of so many of the oldest half-built events, the lowest and the highest.
   */
  private static final int SAMPLE = 64;

  private static final Comparator<Event> BY_NUMBER =
      (a, b) -> Long.compareUnsigned(a.number, b.number);

  private HoldupSurvey() {}

  /** Nothing is listed by subdetector if the run has more than {@code maxCounts}. */
  public static Optional<Holdup> describe(Offers offers, int maxCounts) {
    List<Long> sample = sampleOfHalfBuilt(offers.run);
    long[] lowestOffered = offers.lowestOffered();
    Stream<Long> offered =
        Arrays.stream(lowestOffered).filter(event -> event != Holdup.NO_OFFER).boxed();
    return Stream.concat(sample.stream(), offered)
        .min(Long::compareUnsigned)
        .map(
            lowest ->
                new Holdup(
                    lowest,
                    offers.unoffered(lowest).stream().boxed().toList(),
                    offers.awaitedRoomBytes(lowest),
                    sample.stream().flatMap(event -> suspectsOf(offers, event)).toList(),
                    lowestOffered.length <= maxCounts ? lowestOffered : new long[0]));
  }

  private static Stream<Holdup.Suspect> suspectsOf(Offers offers, long event) {
    return offers.unoffered(event).stream()
        .limit(Holdup.MOST_NAMED)
        .mapToObj(subdetector -> new Holdup.Suspect(subdetector, event, event));
  }

  private static List<Long> sampleOfHalfBuilt(Run run) {
    if (run.filling.size == 0) {
      return List.of();
    }
    long lowest = halfBuilt(run).min(BY_NUMBER).orElseThrow().number;
    long highest = halfBuilt(run).max(BY_NUMBER).orElseThrow().number;
    List<Long> sample = new ArrayList<>(List.of(lowest, highest));
    halfBuilt(run).limit(run.fewerIfWide(SAMPLE)).forEach(event -> sample.add(event.number));
    return sample;
  }

  private static Stream<Event> halfBuilt(Run run) {
    return Stream.iterate(run.filling.first, Objects::nonNull, event -> event.next);
  }
}
