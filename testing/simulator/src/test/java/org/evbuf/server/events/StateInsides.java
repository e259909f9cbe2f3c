package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.evbuf.server.store.Item;
import org.evbuf.server.store.StateMachine;

/** What only this package can tell of a state. */
public final class StateInsides {
  private StateInsides() {}

  public static Stream<Item> itemsOf(StateMachine machine) {
    Stream<Run> runs =
        machine instanceof EventMachine events
            ? events.index.runs.from(0).stream()
            : Stream.empty();
    return Stream.concat(machine.eagerItems(), runs.flatMap(StateInsides::itemsOf));
  }

  private static Stream<Item> itemsOf(Run run) {
    return Stream.concat(
        run.shares().stream().flatMap(share -> share.finished.blocks()), run.events.all());
  }

  /** For each run, what replicas would compare. It moves the log time on. */
  public static List<Long> comparedDigests(EventMachine machine) {
    List<Long> digests = new ArrayList<>();
    for (Run run : List.copyOf(machine.index.runs.from(0))) {
      machine.comparison.apply(new Command.Compare(0, 0, 0, new Command.Key(run.number, 0), 1_000));
      machine.index.passTime(machine.index.counters.timeMs + 60_000);
      digests.add(((Command.Compare) machine.comparison.due(0).orElseThrow()).lastDigest());
    }
    return digests;
  }
}
