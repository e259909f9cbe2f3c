package org.evbuf.bench.load;

import java.util.ArrayDeque;
import java.util.Deque;
import org.evbuf.bench.record.Tally;
import org.evbuf.bench.record.Totals.Count;
import org.evbuf.bench.workload.RunPlan;

/**
 * Lets a run's events happen only as earlier ones are finished. As many may be under way as were
 * finished in the last second, so their number grows until each takes a second, and no further.
 */
final class ClosedLoop {
  private static final long UNDER_WAY_US = 1_000_000;

  private final RunPlan run;
  private final Tally tally;
  private final Deque<Mark> recent = new ArrayDeque<>();

  private record Mark(long timeUs, long events) {}

  ClosedLoop(RunPlan run, Tally tally) {
    this.run = run;
    this.tally = tally;
  }

  /** The events that are planned until this time may happen now. */
  synchronized long openUntilUs(long nowUs) {
    // An event that was refused whole is never finished, and must not keep its place.
    long unsaved = tally.get(Count.REFUSED_PUTS) + tally.get(Count.UNKNOWN_PUTS);
    long gone = tally.get(Count.FINISHED) + unsaved / run.subdetectors();
    recent.add(new Mark(nowUs, tally.get(Count.FINISHED)));
    while (recent.getFirst().timeUs < nowUs - UNDER_WAY_US) {
      recent.removeFirst();
    }
    long underWay = recent.getLast().events - recent.getFirst().events + run.spec().bunch();
    return run.trigger().dueUs((int) Math.min(run.events(), gone + underWay));
  }
}
