package org.evbuf.server.events;

import java.util.List;
import org.evbuf.protocol.Placement;
import org.evbuf.server.store.IncrementalSnapshot;

/**
 * What a group knows of the events of one slot: its own, or the one for which it stands in. Both
 * slots number their events from 0, so each needs its own record of them.
 */
final class Share {
  private static final int MAX_HOLES = 64;

  record Saved(long begun, long lowest, long highest) {}

  final Run run;

  /**
   * Names it in the log and in checkpoints: the run's number, with all bits inverted for guests.
   */
  final long id;

  final Finished finished;

  long begun;

  /** The span of event numbers seen, unsigned. */
  long lowest = -1;

  long highest;

  /** Once the run is retired: the whole ranges between those two that it never had. */
  List<Command.Ordinals> holes = List.of();

  /** How many of {@link Run#events} are its. It is not saved. */
  long listed;

  /** An owner that found nothing to merge looks again at this {@link Finished#additions}. */
  long mergeAfterAdditions;

  Share(Run run, long id, IncrementalSnapshot snapshot) {
    this.run = run;
    this.id = id;
    finished = new Finished(id, snapshot);
  }

  static long runOf(long id) {
    return id < 0 ? ~id : id;
  }

  int slot() {
    return id < 0 ? run.config().duties().guestSlot() : run.config().slot();
  }

  boolean has(long event) {
    return run.shareOf(event).id == id;
  }

  void onBegun(long event) {
    begun++;
    listed++;
    lowest = Long.compareUnsigned(event, lowest) < 0 ? event : lowest;
    highest = Long.compareUnsigned(event, highest) > 0 ? event : highest;
  }

  void onForgotten(long event) {
    listed--;
    finished.add(run.config().placement().ordinalInSlot(event));
  }

  /** Whether each of the slot's numbers from the lowest to the highest has begun here. */
  boolean gapless() {
    Placement placement = run.config().placement();
    return placement.ordinalInSlot(highest) - placement.ordinalInSlot(lowest) == begun - 1;
  }

  /**
   * Call before {@link #finished} goes. The ranges that the slot's other group held are kept if
   * they are all that is missing, so that the totals still name every event.
   */
  void keepHoles() {
    if (run.config().judged() && begun > 0 && finished.mergedSpans().isEmpty()) {
      Placement placement = run.config().placement();
      long width = placement.rangeWidth();
      List<Command.Ordinals> found =
          finished.holes(
              placement.ordinalInSlot(lowest), placement.ordinalInSlot(highest), MAX_HOLES + 1);
      if (found.size() <= MAX_HOLES
          && found.stream()
              .allMatch(hole -> hole.first() % width == 0 && (hole.last() + 1) % width == 0)) {
        holes = found;
      }
    }
  }

  /** How many ordinals from one to another lie in {@link #holes}. */
  long inHoles(long first, long last) {
    return holes.stream()
        .filter(hole -> hole.first() <= last && first <= hole.last())
        .mapToLong(hole -> Math.min(last, hole.last()) - Math.max(first, hole.first()) + 1)
        .sum();
  }

  Run.Trace traceOf(long event) {
    if (Long.compareUnsigned(event, lowest) < 0 || Long.compareUnsigned(highest, event) < 0) {
      return Run.Trace.NONE;
    } else if (!run.retired) {
      long ordinal = run.config().placement().ordinalInSlot(event);
      return finished.contains(ordinal)
          ? Run.Trace.FINISHED
          : finished.merged(ordinal) ? Run.Trace.UNCERTAIN : Run.Trace.NONE;
    } else if (!holes.isEmpty()) {
      long ordinal = run.config().placement().ordinalInSlot(event);
      return inHoles(ordinal, ordinal) > 0 ? Run.Trace.NONE : Run.Trace.FINISHED;
    }
    return gapless() || event == lowest || event == highest
        ? Run.Trace.FINISHED
        : Run.Trace.UNCERTAIN;
  }

  Saved saved() {
    return new Saved(begun, lowest, highest);
  }

  void restore(Saved saved) {
    begun = saved.begun;
    lowest = saved.lowest;
    highest = saved.highest;
  }
}
