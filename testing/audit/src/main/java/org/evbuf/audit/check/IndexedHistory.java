package org.evbuf.audit.check;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.Interval;
import org.evbuf.audit.history.Value;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.RunSettings;

/** A history sorted by event, and the violations found in it so far. */
final class IndexedHistory {
  /** For how long before its first refusal the buffer may be 85% full. */
  private static final long NEARLY_FULL_US = 5_000_000;

  private static final int SHORTEST_WINDOW_MS = 15_000;
  private static final int DEFAULT_WINDOW_MS = 300_000;

  final NavigableMap<Event, EventHistory> eventHistories = new TreeMap<>();
  final List<Violation> violations = new ArrayList<>();
  final List<Entry.Outage> outages;
  private final List<Entry.Overload> overloads;
  private final List<Entry> entries;
  private final Map<Long, RunSettings> settings = new HashMap<>();
  private final Map<Long, List<Entry.Close>> closes = new HashMap<>();
  private final Set<Long> emptied = new HashSet<>();
  private long firstFullUs = Long.MAX_VALUE;

  IndexedHistory(List<Entry> entries) {
    this.entries = entries;
    outages = all(Entry.Outage.class);
    overloads = all(Entry.Overload.class);
    all(Entry.Open.class).forEach(open -> settings.put(open.run(), open.settings()));
    all(Entry.Close.class).forEach(close -> closesOf(close.run()).add(close));
    for (Entry.Put put : all(Entry.Put.class)) {
      eventHistory(put.value().key().event()).puts.add(put);
      if (put.answer() == Answer.SAVED) {
        prove(put.when(), List.of(put.value()));
      } else if (put.answer() == Answer.FULL) {
        firstFullUs = Math.min(firstFullUs, put.when().startUs());
      }
    }
    for (Entry.Claim claim : all(Entry.Claim.class)) {
      eventHistory(claim.offer().event()).claims.add(claim);
      prove(claim.when(), claim.offer().values());
    }
    for (Entry.TokenRead read : all(Entry.TokenRead.class)) {
      eventHistory(read.event()).reads.add(read);
      prove(read.when(), read.values());
    }
    for (Entry.Read read : all(Entry.Read.class)) {
      prove(read.when(), read.values());
      if (read.first().equals(read.last())) {
        eventHistory(read.first().event()).gets.add(read);
      }
    }
    all(Entry.Count.class).stream()
        .filter(count -> count.ledger().held() == 0)
        .forEach(count -> emptied.add(count.run()));
    all(Entry.Act.class).forEach(act -> eventHistory(act.event()).acts.add(act));
    all(Entry.TakeBack.class).forEach(call -> eventHistory(call.event()).takeBacks.add(call));
    for (Entry.Discard discard : all(Entry.Discard.class)) {
      if (discard.answer() == Answer.OK || discard.answer() == Answer.UNKNOWN) {
        ofRun(discard.run()).forEach(eventHistory -> eventHistory.discards.add(discard));
      }
    }
    for (Entry.Mark mark : all(Entry.Mark.class)) {
      between(mark.first(), mark.last()).forEach(eventHistory -> eventHistory.marks.add(mark));
    }
  }

  <T extends Entry> List<T> all(Class<T> type) {
    return entries.stream().filter(type::isInstance).map(type::cast).toList();
  }

  EventHistory eventHistory(Event event) {
    return eventHistories.computeIfAbsent(event, EventHistory::new);
  }

  Collection<EventHistory> between(Event first, Event last) {
    return eventHistories.subMap(first, true, last, true).values();
  }

  Collection<EventHistory> ofRun(long run) {
    return between(new Event(run, 0), new Event(run, -1));
  }

  RunSettings settingsOf(EventHistory eventHistory) {
    return Objects.requireNonNull(
        settings.get(eventHistory.event.run()), "the run was never opened");
  }

  List<Entry.Close> closesOf(long run) {
    return closes.computeIfAbsent(run, unused -> new ArrayList<>());
  }

  /** Whether the event can have been marked incomplete for this reason when a call ended. */
  boolean mayBeIncomplete(EventHistory eventHistory, Incomplete reason, Interval when) {
    RunSettings run = settingsOf(eventHistory);
    return switch (reason) {
      case MARKED -> eventHistory.marks.stream().anyMatch(mark -> mark.when().mayAffect(when));
      case RUN_CLOSED ->
          closesOf(eventHistory.event.run()).stream()
              .anyMatch(close -> close.when().mayAffect(when));
      case TIMED_OUT -> mayHaveOutlasted(eventHistory, run.incompleteAfterMs(), when);
      case SPACE ->
          mayHaveOutlasted(eventHistory, run.fullAfterMs(), when)
              && firstFullUs - NEARLY_FULL_US <= when.endUs();
      case NO, LEFT_OUT, SALVAGED, REPLAYED, BLOCK_CLOSED -> false;
    };
  }

  private static boolean mayHaveOutlasted(EventHistory eventHistory, int timeoutMs, Interval when) {
    return timeoutMs > 0
        && eventHistory.puts.stream().anyMatch(put -> put.when().mayBeOlder(timeoutMs, when));
  }

  /**
   * The window that a call can count on: its run's. Only an overload may shrink it, and only the
   * default.
   */
  int retryWindowMs(EventHistory eventHistory, Interval when) {
    int windowMs = settingsOf(eventHistory).retryWindowMs();
    Interval window = new Interval(when.startUs() - windowMs * 1000L, when.endUs());
    boolean overloaded =
        overloads.stream().anyMatch(o -> o.when().mayAffect(window) && window.mayAffect(o.when()));
    return overloaded && windowMs == DEFAULT_WINDOW_MS ? SHORTEST_WINDOW_MS : windowMs;
  }

  /** Whether the event's run held nothing in the end. */
  boolean endedEmpty(EventHistory eventHistory) {
    return emptied.contains(eventHistory.event.run());
  }

  /** Notes a violation if {@code broken}. */
  void forbid(
      boolean broken, Promise promise, String rule, Object culprit, EventHistory eventHistory) {
    if (broken) {
      violations.add(new Violation(promise, rule, culprit + "" + eventHistory));
    }
  }

  private void prove(Interval when, List<Value> values) {
    values.forEach(
        value -> eventHistory(value.key().event()).proofs.add(new EventHistory.Proof(when, value)));
  }
}
