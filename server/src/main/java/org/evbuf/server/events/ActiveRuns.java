package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.evbuf.protocol.Queue;
import org.evbuf.server.events.QueueHeads.Head;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * A group's runs that are not retired, and their sums. There may be thousands, of which few change
 * at a time. So each is <em>counted</em> into running totals, and taken out again as it changes.
 * The one that changed last is left out, and is asked directly.
 */
final class ActiveRuns {
  /** What a run was when it was counted. */
  static final class Counted {
    private final Run run;
    private final long[] figures;
    private final Footprint footprint;
    private final long timerMs;
    private final @Nullable Head firstReady;
    private final @Nullable Head firstKept;

    private Counted(Run run) {
      this.run = run;
      figures = RunFigure.allOf(run);
      footprint = Footprint.of(run);
      timerMs = run.nextTimerMs();
      firstReady = Head.of(run, Queue.READY);
      firstKept = Head.of(run, Queue.KEPT);
    }

    private boolean isCurrent() {
      Counted now = new Counted(run);
      return Arrays.equals(figures, now.figures)
          && footprint.equals(now.footprint)
          && timerMs == now.timerMs
          && Objects.equals(firstReady, now.firstReady)
          && Objects.equals(firstKept, now.firstKept);
    }
  }

  private final List<Run> all = new ArrayList<>();
  private @Nullable List<Run> inUse;

  /** Current while {@link #inUse} is, and of all the runs. */
  private int mostFilterStages;

  private final List<Run> uncounted = new ArrayList<>();
  private @Nullable Run changedLast;
  private final long[] totals = new long[RunFigure.count()];
  private Footprint totalFootprint = Footprint.NONE;
  private final NavigableSet<Counted> byTimer =
      new TreeSet<>(
          Comparator.<Counted>comparingLong(each -> each.timerMs)
              .thenComparingLong(each -> each.run.number));
  private int checked;
  private final QueueHeads readyHeads = new QueueHeads();
  private final QueueHeads keptHeads = new QueueHeads();

  void add(Run run) {
    all.add(run);
    run.among = this;
    uncounted.add(run);
    changedLast = run;
    onChange();
  }

  void remove(Run run) {
    uncount(run);
    uncounted.remove(run);
    all.remove(run);
    run.among = null;
    onChange();
  }

  void uncount(Run run) {
    changedLast = run;
    Counted counted = run.counted;
    if (counted != null) {
      run.counted = null;
      uncounted.add(run);
      byTimer.remove(counted);
      readyHeads.remove(counted.firstReady);
      keptHeads.remove(counted.firstKept);
      addToTotals(counted, -1);
    }
  }

  /** Call it when a run gets its first event, loses its last, or has new settings. */
  void onChange() {
    inUse = null;
  }

  List<Run> all() {
    return all;
  }

  /** At least those that have events, or work that is left from them. */
  List<Run> inUse() {
    if (inUse == null) {
      inUse = new ArrayList<>();
      mostFilterStages = 1;
      for (Run run : all) {
        mostFilterStages = Math.max(mostFilterStages, run.stages().filters());
        if (!run.isIdle()) {
          inUse.add(run);
        }
      }
    }
    return inUse;
  }

  int mostFilterStages() {
    var unused = inUse();
    return mostFilterStages;
  }

  long sum(RunFigure figure) {
    Run changing = countAllButOne();
    return totals[figure.place()] + (changing == null ? 0 : figure.value().applyAsLong(changing));
  }

  /** Of the events and what is remembered of them, without the runs themselves. */
  Footprint footprint() {
    Run changing = countAllButOne();
    return changing == null ? totalFootprint : totalFootprint.plus(Footprint.of(changing));
  }

  /** At least those whose {@link Run#nextTimerMs} has come. */
  List<Run> withTimersDue(long nowMs) {
    List<Run> due = new ArrayList<>();
    Run changing = countAllButOne();
    if (changing != null) {
      due.add(changing);
    }
    for (Counted counted : byTimer) {
      if (counted.timerMs > nowMs) {
        break;
      }
      due.add(counted.run);
    }
    return due;
  }

  /** Checks what one run was counted as, each in its turn. */
  void checkNext() {
    checked = checked + 1 < all.size() ? checked + 1 : 0;
    if (all.isEmpty()) {
      return;
    }
    Run run = all.get(checked);
    Counted counted = run.counted;
    Invariant.check(
        counted == null || counted.isCurrent(), "a run has changed without being counted again");
    Invariant.check(
        Math.min(run.fillingBytes, run.keptBytes) >= 0
            && run.fillingBytes + run.keptBytes <= run.payloadBytes
            && (run.events.heldCount() > 0 || run.payloadBytes == 0),
        "a run's payloads are miscounted");
  }

  /** Of the runs that {@link #countAllButOne} has counted. */
  QueueHeads headsIn(Queue queue) {
    return queue == Queue.KEPT ? keptHeads : readyHeads;
  }

  /** Returns the run that is left out, if any. */
  @Nullable Run countAllButOne() {
    if (uncounted.size() > 1) {
      for (Run run : uncounted) {
        if (!run.equals(changedLast)) {
          run.counted = new Counted(run);
          byTimer.add(run.counted);
          readyHeads.add(run.counted.firstReady);
          keptHeads.add(run.counted.firstKept);
          addToTotals(run.counted, 1);
        }
      }
      uncounted.removeIf(run -> run.counted != null);
    }
    return uncounted.isEmpty() ? null : uncounted.get(0);
  }

  private void addToTotals(Counted counted, int sign) {
    for (int place = 0; place < totals.length; place++) {
      totals[place] += sign * counted.figures[place];
    }
    totalFootprint = totalFootprint.plus(sign, counted.footprint);
  }
}
