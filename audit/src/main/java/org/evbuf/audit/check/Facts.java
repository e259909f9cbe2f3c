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
import org.evbuf.audit.history.Value;
import org.evbuf.audit.history.When;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.RunSettings;

/** A history sorted by event, and the violations found in it so far. */
final class Facts {
  private static final int SHORTEST_WINDOW_MS = 15_000;

  final NavigableMap<Event, Story> stories = new TreeMap<>();
  final List<Violation> violations = new ArrayList<>();
  final List<Entry.Outage> outages;
  private final List<Entry.Overload> overloads;
  private final List<Entry> entries;
  private final Map<Long, RunSettings> settings = new HashMap<>();
  private final Map<Long, List<Entry.Close>> closes = new HashMap<>();
  private final Set<Long> emptied = new HashSet<>();
  private long firstFullUs = Long.MAX_VALUE;

  Facts(List<Entry> entries) {
    this.entries = entries;
    outages = all(Entry.Outage.class);
    overloads = all(Entry.Overload.class);
    all(Entry.Open.class).forEach(open -> settings.put(open.run(), open.settings()));
    all(Entry.Close.class).forEach(close -> closesOf(close.run()).add(close));
    for (Entry.Put put : all(Entry.Put.class)) {
      story(put.value().key().event()).puts.add(put);
      if (put.answer() == Answer.SAVED) {
        prove(put.when(), List.of(put.value()));
      } else if (put.answer() == Answer.FULL) {
        firstFullUs = Math.min(firstFullUs, put.when().startUs());
      }
    }
    for (Entry.Claim claim : all(Entry.Claim.class)) {
      story(claim.offer().event()).claims.add(claim);
      prove(claim.when(), claim.offer().values());
    }
    for (Entry.TokenRead read : all(Entry.TokenRead.class)) {
      story(read.event()).reads.add(read);
      prove(read.when(), read.values());
    }
    for (Entry.Read read : all(Entry.Read.class)) {
      prove(read.when(), read.values());
      if (read.first().equals(read.last())) {
        story(read.first().event()).gets.add(read);
      }
    }
    all(Entry.Count.class).stream()
        .filter(count -> count.ledger().held() == 0)
        .forEach(count -> emptied.add(count.run()));
    all(Entry.Act.class).forEach(act -> story(act.event()).acts.add(act));
    for (Entry.Mark mark : all(Entry.Mark.class)) {
      between(mark.first(), mark.last()).forEach(story -> story.marks.add(mark));
    }
  }

  <T extends Entry> List<T> all(Class<T> type) {
    return entries.stream().filter(type::isInstance).map(type::cast).toList();
  }

  Story story(Event event) {
    return stories.computeIfAbsent(event, Story::new);
  }

  Collection<Story> between(Event first, Event last) {
    return stories.subMap(first, true, last, true).values();
  }

  RunSettings settingsOf(Story story) {
    return Objects.requireNonNull(settings.get(story.event.run()), "the run was never opened");
  }

  List<Entry.Close> closesOf(long run) {
    return closes.computeIfAbsent(run, unused -> new ArrayList<>());
  }

  /** Whether the event can have been marked incomplete for this reason when a call ended. */
  boolean mayBeIncomplete(Story story, Incomplete reason, When when) {
    int afterMs = settingsOf(story).incompleteAfterMs();
    return switch (reason) {
      case MARKED -> story.marks.stream().anyMatch(mark -> mark.when().mayAffect(when));
      case RUN_CLOSED ->
          closesOf(story.event.run()).stream().anyMatch(close -> close.when().mayAffect(when));
      case TIMED_OUT ->
          afterMs > 0 && story.puts.stream().anyMatch(put -> put.when().mayBeOlder(afterMs, when));
      case SPACE -> firstFullUs <= when.endUs();
      case NO, LEFT_OUT, SALVAGED -> false;
    };
  }

  /** The window that a call can count on: its run's, which only an overload may shrink. */
  int retryWindowMs(Story story, When when) {
    int windowMs = settingsOf(story).retryWindowMs();
    When window = new When(when.startUs() - windowMs * 1000L, when.endUs());
    boolean overloaded =
        overloads.stream().anyMatch(o -> o.when().mayAffect(window) && window.mayAffect(o.when()));
    return overloaded ? Math.min(windowMs, SHORTEST_WINDOW_MS) : windowMs;
  }

  /** Whether the event's run held nothing in the end. */
  boolean endedEmpty(Story story) {
    return emptied.contains(story.event.run());
  }

  /** Notes a violation if {@code broken}. */
  void forbid(boolean broken, Promise promise, String rule, Object culprit, Story story) {
    if (broken) {
      violations.add(new Violation(promise, rule, culprit + "" + story));
    }
  }

  private void prove(When when, List<Value> values) {
    values.forEach(value -> story(value.key().event()).proofs.add(new Story.Proof(when, value)));
  }
}
