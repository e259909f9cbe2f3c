package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.evbuf.protocol.Incomplete;
import org.jspecify.annotations.Nullable;

/**
 * An owner's timers: leases, the time an event may fill, and the retry window. They only ever lead
 * to commands. A new owner starts leases and filling times again, so failover costs nobody a claim.
 */
public final class Timers {
  private static final int MAX_EXPIRIES = 512;

  /**
   * An event that has been filling for this long, but not yet for four times that, is reported as
   * late.
   */
  private static final int LATE_MS = 1000;

  private static final int LATE_SAMPLE = 512;

  private final EventIndex index;
  private final RetryWindow retryWindow;
  private final LastResort lastResort;
  private final long startMs;

  /** The most events that one entry changes as a rule, so that applying it is a short step. */
  private final int stepEvents;

  public Timers(EventMachine machine, int stepEvents) {
    this.stepEvents = stepEvents;
    index = machine.index;
    retryWindow = new RetryWindow(index, stepEvents);
    lastResort = new LastResort(index);
    startMs = index.clockMs.getAsLong();
    index.leased.all().forEach(event -> event.deadlineMs = startMs + event.leaseMs);
  }

  /**
   * The commands that are due.
   *
   * @param goneBudgetBytes the heap that deleted events may take; past it the retry window shrinks
   * @param stuckMs for how long a replica's node has refused new events, if it has nothing to drain
   */
  public List<Command> due(long goneBudgetBytes, long stuckMs) {
    long nowMs = index.clockMs.getAsLong();
    List<Command> commands = new ArrayList<>();
    List<Command.Lease> expired = new ArrayList<>();
    for (Event event = index.leased.last;
        event != null && expired.size() < MAX_EXPIRIES;
        event = event.previous) {
      if (event.deadlineMs < nowMs) {
        expired.add(new Command.Lease(event.key(), event.token, event.renewals));
      }
    }
    if (!expired.isEmpty()) {
      commands.add(new Command.Expire(expired));
    }
    for (Run run : index.active) {
      timeOut(run, nowMs, commands);
    }
    lastResort.addDue(nowMs, stuckMs, commands);
    retryWindow.addDue(nowMs, goneBudgetBytes, commands);
    return commands;
  }

  /**
   * Applying new terms marks every filling event that they complete or close, which may be most of
   * the index. While they are many, this gives the entry that marks the oldest few in the same way.
   */
  public @Nullable Command stepToward(RunTerms terms) {
    Run run = index.runs.get(terms.run());
    if (run == null || run.filling.size <= stepEvents) {
      return null;
    }
    boolean completed = Objects.requireNonNull(run.filling.first).completeUnder(terms);
    if (!completed && !terms.closed()) {
      return null;
    }
    List<Event> oldest =
        run.filling.leading(stepEvents, event -> event.completeUnder(terms) == completed);
    // Short steps might never catch up with the events that begin meanwhile.
    return oldest.size() < stepEvents / 2
        ? null
        : new Command.MarkOldest(
            run.number,
            lastOf(oldest).order,
            completed ? Incomplete.LEFT_OUT : Incomplete.RUN_CLOSED);
  }

  private void timeOut(Run run, long nowMs, List<Command> commands) {
    int afterMs = run.terms().settings().incompleteAfterMs();
    if (afterMs > 0 && nowMs - startMs > afterMs) {
      List<Event> overdue =
          run.filling.leading(stepEvents, event -> nowMs - event.sinceMs > afterMs);
      if (!overdue.isEmpty()) {
        commands.add(
            new Command.MarkOldest(run.number, lastOf(overdue).order, Incomplete.TIMED_OUT));
        if (nowMs - run.timedOutMs > 2 * LATE_MS || run.timedOutWithout.length == 0) {
          run.timedOutWithout = new int[run.subdetectors()];
          run.timedOutMs = nowMs;
        }
        overdue.forEach(event -> countAbsent(event, run.timedOutWithout));
      }
    }
  }

  /** By subdetector, how many recent events have waited long for it, or timed out without it. */
  public int[] lateBySubdetector(long runNumber) {
    Run run = Objects.requireNonNull(index.runs.get(runNumber));
    long nowMs = index.clockMs.getAsLong();
    int[] counts =
        nowMs - run.timedOutMs < 4 * LATE_MS
            ? Arrays.copyOf(run.timedOutWithout, run.subdetectors())
            : new int[run.subdetectors()];
    int sampled = 0;
    for (Event event = run.filling.last;
        event != null && nowMs - event.sinceMs < 4 * LATE_MS && sampled < LATE_SAMPLE;
        event = event.previous) {
      if (nowMs - event.sinceMs >= LATE_MS) {
        countAbsent(event, counts);
        sampled++;
      }
    }
    return counts;
  }

  private static void countAbsent(Event event, int[] counts) {
    RunTerms terms = event.run.terms();
    for (int subdetector = 0; subdetector < counts.length; subdetector++) {
      counts[subdetector] +=
          event.has(subdetector) || terms.leavesOut(subdetector, event.number) ? 0 : 1;
    }
  }

  private static Event lastOf(List<Event> events) {
    return events.get(events.size() - 1);
  }
}
