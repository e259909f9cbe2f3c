package org.evbuf.gateway;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.evbuf.protocol.Answer;

/** A gateway's counts since it started. Any thread may use it. */
public final class GatewayCounts {
  final LongAdder commands = new LongAdder();
  final LongAdder refusedConnections = new LongAdder();
  final LongAdder droppedConnections = new LongAdder();
  private final Map<String, LongAdder> errors = new ConcurrentHashMap<>();

  GatewayCounts() {
    // A series that is there from the start shows its first error as a rise.
    for (Answer answer : List.of(Answer.FULL, Answer.NO_MAJORITY, Answer.UNKNOWN)) {
      errors.put(answer.name(), new LongAdder());
    }
  }

  void onError(String name) {
    errors.computeIfAbsent(name, any -> new LongAdder()).increment();
  }

  public long answeredCommands() {
    return commands.sum();
  }

  /** By the error's name. Each refused fragment of a batch counts. */
  public Map<String, Long> errors() {
    return errors.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, each -> each.getValue().sum()));
  }

  /** Those beyond the limit. */
  public long refusedConnections() {
    return refusedConnections.sum();
  }

  /** Those that the gateway closed, as its log says. */
  public long droppedConnections() {
    return droppedConnections.sum();
  }
}
