package org.evbuf.cli;

import java.math.BigInteger;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.evbuf.protocol.Gap;

/**
 * A {@link Gap} as people and scripts see it.
 *
 * @param ranges the first of the group's ranges in the gap
 * @param more whether the span has further ones
 */
record GapView(
    long run, int group, long salvagedMs, BigInteger firstEvent, List<Range> ranges, boolean more) {
  private static final int RANGES_IN_JSON = 256;
  private static final int RANGES_IN_TEXT = 5;

  /** A group that starts empty has a gap in every run that there ever was. */
  private static final int MANY_GAPS = 1_000;

  record Range(BigInteger firstEvent, BigInteger lastEvent) {
    String text() {
      return firstEvent.equals(lastEvent) ? firstEvent.toString() : firstEvent + "-" + lastEvent;
    }
  }

  static List<GapView> of(List<Gap> gaps) {
    return of(gaps, 0, -1);
  }

  static List<GapView> of(List<Gap> gaps, long firstEvent, long lastEvent) {
    int most = gaps.size() > MANY_GAPS ? RANGES_IN_TEXT : RANGES_IN_JSON;
    return gaps.stream()
        .map(gap -> of(gap, firstEvent, lastEvent, most))
        .sorted(Comparator.comparingLong(GapView::run).thenComparingInt(GapView::group))
        .toList();
  }

  private static GapView of(Gap gap, long firstEvent, long lastEvent, int most) {
    List<Gap.Range> ranges = gap.ranges(firstEvent, lastEvent, most + 1);
    return new GapView(
        gap.placement().run(),
        gap.group(),
        gap.salvagedMs(),
        Values.unsigned(gap.firstEvent()),
        ranges.stream()
            .limit(most)
            .map(
                each ->
                    new Range(
                        Values.unsigned(each.firstEvent()), Values.unsigned(each.lastEvent())))
            .toList(),
        ranges.size() > most);
  }

  /** A paragraph to append, or nothing if there is no gap. */
  static String text(List<GapView> gaps) {
    Table table = new Table("RUN", "GROUP", "SALVAGED", "MAY BE GONE");
    for (GapView gap : gaps) {
      table.row(gap.run, gap.group, Instant.ofEpochSecond(gap.salvagedMs / 1000), gap.rangesText());
    }
    return gaps.isEmpty()
        ? ""
        : "\n\nEvents and fragments that were put before a salvage may be gone, uncounted. So may any"
            + "\nlower event of these groups that was put out of order.\n"
            + table;
  }

  private String rangesText() {
    String etc = more || ranges.size() > RANGES_IN_TEXT ? ", ..." : "";
    return ranges.isEmpty()
        ? "only lower ones"
        : ranges.stream()
            .limit(RANGES_IN_TEXT)
            .map(Range::text)
            .collect(Collectors.joining(", ", "", etc));
  }
}
