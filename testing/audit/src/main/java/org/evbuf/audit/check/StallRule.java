package org.evbuf.audit.check;

import java.util.Comparator;
import java.util.List;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.Interval;
import org.evbuf.protocol.Answer;

/**
 * Bounds how long a minority's fault may hold puts up. The readouts put to every group all the
 * time, so a stalled group shows as an unbroken row of puts that no owner answered.
 */
final class StallRule {
  /** Longer than a readout rests between two puts. */
  private static final long MAX_GAP_US = 500_000;

  private StallRule() {}

  static void check(IndexedHistory facts) {
    List<Interval> unanswered =
        facts.all(Entry.Put.class).stream()
            .filter(put -> put.answer() == Answer.NO_MAJORITY || put.answer() == Answer.UNKNOWN)
            .map(Entry.Put::when)
            .sorted(Comparator.comparingLong(Interval::startUs))
            .toList();
    List<Entry.Overload> overloads = facts.all(Entry.Overload.class);
    for (Entry.MinorityFault fault : facts.all(Entry.MinorityFault.class)) {
      if (overloads.stream().noneMatch(overload -> overload.when().overlaps(fault.when()))) {
        Interval stall = longestRow(unanswered, fault.when());
        if (stall.lengthUs() > fault.maxStallMs() * 1000L) {
          String evidence = "puts went unanswered at %s, in %s".formatted(stall, fault);
          facts.violations.add(new Violation(Promise.PROGRESS, "a fault stalled puts", evidence));
        }
      }
    }
  }

  private static Interval longestRow(List<Interval> sorted, Interval within) {
    Interval row = new Interval(within.startUs(), within.startUs());
    Interval longest = row;
    for (Interval put : sorted) {
      if (put.overlaps(within)) {
        long startUs = put.startUs() - row.endUs() > MAX_GAP_US ? put.startUs() : row.startUs();
        row = new Interval(startUs, Math.max(row.endUs(), put.endUs()));
        longest = row.lengthUs() > longest.lengthUs() ? row : longest;
      }
    }
    return longest;
  }
}
