package org.evbuf.audit.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.FeatureEntry;
import org.evbuf.audit.history.FeatureEntry.Counted;
import org.evbuf.audit.history.FeatureEntry.Opened;
import org.evbuf.audit.history.FeatureEntry.SpanKept;
import org.evbuf.audit.history.Interval;
import org.evbuf.protocol.RunSettings;

/** One run's {@link FeatureEntry entries}, sorted by kind and by event. */
final class StagedHistory {
  final Map<Long, StagedEvent> events = new TreeMap<>();
  private final Map<Class<?>, List<FeatureEntry>> byKind = new HashMap<>();
  private final List<Violation> violations;

  StagedHistory(List<Violation> violations) {
    this.violations = violations;
  }

  void add(FeatureEntry entry) {
    byKind.computeIfAbsent(entry.getClass(), first -> new ArrayList<>()).add(entry);
  }

  StagedEvent of(Event event) {
    return events.computeIfAbsent(event.number(), first -> new StagedEvent(event));
  }

  <T extends FeatureEntry> Stream<T> all(Class<T> kind) {
    return byKind.getOrDefault(kind, List.of()).stream().map(kind::cast);
  }

  RunSettings settings() {
    return all(Opened.class).findFirst().orElseThrow().settings();
  }

  long blockOf(Event event) {
    long size = settings().blocks().size();
    return size == 0 ? 0 : event.number() / size;
  }

  List<StagedEvent> inBlock(long block) {
    return events.values().stream().filter(each -> blockOf(each.event) == block).toList();
  }

  /** Whether the run has ended, so that the record has all that will ever become of it. */
  boolean whole() {
    return all(Counted.class).findAny().isPresent();
  }

  /** The streams of the event's spans, as far as their orders' times pass the test. */
  Set<String> spansOf(StagedEvent event, Predicate<Interval> test) {
    long number = event.event.number();
    return all(SpanKept.class)
        .filter(
            order ->
                order.span().first() <= number
                    && number <= order.span().last()
                    && test.test(order.when()))
        .map(order -> order.span().stream())
        .collect(Collectors.toSet());
  }

  boolean needs(String stream, int subdetector) {
    RunSettings run = settings();
    return run.partialStreams().stream()
        .filter(partial -> partial.name().equals(stream))
        .allMatch(partial -> partial.needed(run.subdetectors()).get(subdetector));
  }

  /** Notes a violation if {@code broken}. */
  void forbid(boolean broken, Promise promise, String rule, Object... evidence) {
    if (broken) {
      violations.add(new Violation(promise, rule, Arrays.toString(evidence)));
    }
  }
}
