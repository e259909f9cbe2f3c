package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.evbuf.protocol.Holdup;

/** Finds what a run's unbuilt events wait for in one group. */
public final class HoldupSurvey {
  /** The suspects are those of so many of the oldest half-built events, and of the newest. */
  private static final int SAMPLE = 64;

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
                    offers.offeredBytes(lowest),
                    sample.stream().flatMap(event -> suspectsOf(offers, event)).toList(),
                    lowestOffered.length <= maxCounts ? lowestOffered : new long[0]));
  }

  private static Stream<Holdup.Suspect> suspectsOf(Offers offers, long event) {
    return offers.unoffered(event).stream()
        .limit(Holdup.MOST_NAMED)
        .mapToObj(subdetector -> new Holdup.Suspect(subdetector, event, event));
  }

  /** It includes the lowest and the highest. */
  private static List<Long> sampleOfHalfBuilt(Run run) {
    List<Long> sample = new ArrayList<>();
    int atEachEnd = run.fewerIfWide(SAMPLE);
    long lowest = -1;
    long highest = 0;
    int place = 0;
    for (Event event = run.filling.first; event != null; event = event.next, place++) {
      lowest = Long.compareUnsigned(event.number, lowest) < 0 ? event.number : lowest;
      highest = Long.compareUnsigned(event.number, highest) > 0 ? event.number : highest;
      if (place < atEachEnd || place >= run.filling.size - atEachEnd) {
        sample.add(event.number);
      }
    }
    if (place > 0) {
      sample.addAll(List.of(lowest, highest));
    }
    return sample;
  }
}
