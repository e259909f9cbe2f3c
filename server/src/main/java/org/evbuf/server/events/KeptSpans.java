package org.evbuf.server.events;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Stages;

/**
 * A run's {@link KeptSpan}s in one group. From the entry that adds a span on, an event of it that
 * would wait for a filter, or go without being archived, goes to the archivers instead: see {@link
 * EventIndex#moveOn}. The owner sends on those that wait already, in short steps, and gives none of
 * them to a filter meanwhile.
 */
final class KeptSpans {
  private final Run run;
  private List<KeptSpan> spans = List.of();

  /**
   * The parts in which events may still wait for a filter, newest first. It is not saved: starting
   * again is only slower.
   */
  private final Deque<KeptSpan> unswept = new ArrayDeque<>(0);

  KeptSpans(Run run) {
    this.run = run;
  }

  /** Returns whether they have changed. */
  boolean set(List<KeptSpan> current) {
    if (spans.equals(current)) {
      return false;
    }
    // A follower sweeps nothing, so its parts would pile up.
    if (unswept.size() > 2 * KeptSpan.MOST || !spans.stream().allMatch(old -> isIn(current, old))) {
      unswept.clear();
      spans = List.of();
    }
    current.forEach(this::addNewParts);
    spans = current;
    return true;
  }

  private void addNewParts(KeptSpan span) {
    long first = span.first();
    for (KeptSpan old : spans) {
      if (span.contains(old)) {
        if (old.first() != first) {
          unswept.push(new KeptSpan(first, old.first() - 1, span.stream()));
        }
        if (old.last() == span.last()) {
          return;
        }
        first = old.last() + 1;
      }
    }
    unswept.push(new KeptSpan(first, span.last(), span.stream()));
  }

  private static boolean isIn(List<KeptSpan> some, KeptSpan part) {
    return some.stream().anyMatch(span -> span.contains(part));
  }

  boolean cover(long event) {
    for (int i = 0; i < spans.size(); i++) {
      if (spans.get(i).covers(event)) {
        return true;
      }
    }
    return false;
  }

  /** The streams of a kept event's keep and of its spans. The latter take no room in the index. */
  String streamsOf(Event event) {
    return event.isKept()
        ? streamsOf(event, event.keepToken != 0 || event.quarantined, event.stream)
        : event.stream;
  }

  /**
   * What they are once it is with the archivers: by a verdict of its own, or by its spans alone.
   */
  String streamsOf(Event event, boolean ownVerdict, String ownStreams) {
    if (!cover(event.number)) {
      return ownStreams;
    }
    List<String> streams = new ArrayList<>();
    if (ownVerdict) {
      streams.add(ownStreams.isEmpty() ? Runs.nameOfNoStream(event.quarantined) : ownStreams);
    }
    spans.stream().filter(span -> span.covers(event.number)).forEach(s -> streams.add(s.stream()));
    return String.join(",", streams);
  }

  /** The events that archivers hold, and to which these spans would add a stream. */
  List<Event> claimsOutdatedBy(List<KeptSpan> coming, EventIndex index) {
    if (spans.equals(coming)) {
      return List.of();
    }
    return index.leased.all().stream()
        .filter(event -> event.run == run && event.isKept())
        .filter(event -> countOver(event, coming) > countOver(event, spans))
        .toList();
  }

  private static long countOver(Event event, List<KeptSpan> some) {
    return some.stream().filter(span -> span.covers(event.number)).count();
  }

  /** For the owner: adds the next step if there is one, and returns the most that it looked at. */
  int addDue(int stepEvents, List<Command> commands) {
    KeptSpan part = unswept.peek();
    if (part == null) {
      return 0;
    }
    long last = run.endOfStep(part.first(), part.last(), stepEvents);
    if (!waitingForFilters(part.first(), last).isEmpty()) {
      commands.add(new Command.KeepSpan(run.number, part.first(), last));
    } else {
      unswept.pop();
      if (last != part.last()) {
        unswept.push(new KeptSpan(last + 1, part.last(), part.stream()));
      }
    }
    return Math.min(stepEvents, run.events.heldCount());
  }

  static void apply(EventIndex index, Command.KeepSpan step) {
    Run run = index.runs.active(step.run());
    if (run != null) {
      run.keptSpans
          .waitingForFilters(step.firstEvent(), step.lastEvent())
          .forEach(event -> index.moveOn(event, Stages.ARCHIVE));
    }
  }

  private List<Event> waitingForFilters(long first, long last) {
    return run.events.held(first, last).stream().filter(Event::waitsForFilter).toList();
  }
}
