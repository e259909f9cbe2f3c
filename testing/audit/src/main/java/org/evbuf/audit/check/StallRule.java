package org.evbuf.audit.check;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.Interval;
import org.evbuf.protocol.Answer;

/**
 * Bounds how long a minority's fault may hold puts up. The readouts put to every group all the
 * time, so a stalled group shows as an unbroken row of puts that no owner answered, or that were
 * refused for room that the buffer had.
 */
final class StallRule {
  /** Longer than a readout rests between two puts. */
  private static final long MAX_GAP_US = 500_000;

  private static final Set<Answer> UNSERVED =
      Set.of(Answer.NO_MAJORITY, Answer.UNKNOWN, Answer.FULL);

  private StallRule() {}

  static void check(IndexedHistory facts) {
    List<Entry.Put> unserved =
        facts.all(Entry.Put.class).stream()
            .filter(put -> UNSERVED.contains(put.answer()))
            .sorted(Comparator.comparingLong(put -> put.when().startUs()))
            .toList();
    List<Entry.Overload> overloads = facts.all(Entry.Overload.class);
    for (Entry.MinorityFault fault : facts.all(Entry.MinorityFault.class)) {
      long calmSinceUs =
          overloads.stream()
              .filter(overload -> overload.when().overlaps(fault.when()))
              .mapToLong(overload -> overload.when().endUs())
              .max()
              .orElse(Long.MIN_VALUE);
      List<Interval> stalled =
          unserved.stream()
              .filter(put -> fault.ampleRoom() || put.answer() != Answer.FULL)
              .map(Entry.Put::when)
              .filter(put -> put.overlaps(fault.when()) && put.startUs() > calmSinceUs)
              .toList();
      Interval stall = longestRow(stalled);
      if (stall.lengthUs() > fault.maxStallMs() * 1000L) {
        String evidence = "puts went unserved at %s, in %s".formatted(stall, fault);
        facts.violations.add(new Violation(Promise.PROGRESS, "a fault stalled puts", evidence));
      }
    }
  }

  private static Interval longestRow(List<Interval> sorted) {
    Interval row = new Interval(0, 0);
    Interval longest = row;
    for (Interval put : sorted) {
      long startUs = put.startUs() - row.endUs() > MAX_GAP_US ? put.startUs() : row.startUs();
      row = new Interval(startUs, Math.max(row.endUs(), put.endUs()));
      longest = row.lengthUs() > longest.lengthUs() ? row : longest;
    }
    return longest;
  }
}
