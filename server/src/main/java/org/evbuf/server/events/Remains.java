package org.evbuf.server.events;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.RunRecord;
import org.jspecify.annotations.Nullable;

/**
 * The state of a replica whose log has ended for good, as when its group was salvaged elsewhere.
 */
public final class Remains {
  private final EventMachine machine;
  private final long lastAppliedOrder;
  private final Set<Long> closing = new HashSet<>();

  public Remains(EventMachine machine) {
    this.machine = machine;
    lastAppliedOrder = machine.index.counters.orders;
  }

  /**
   * Call before a part of a checkpoint is loaded, which may have events without their runs. Each
   * run is taken for open, so that it refuses no put of the log.
   */
  public void assumeRunsOf(ClusterMap map, int group) {
    for (RunRecord record : map.runs()) {
      RunConfig config = RunConfig.of(map, record, group);
      if (config != null) {
        machine.index.runs.getOrAdd(record.run()).setConfig(config.reopened());
      }
    }
  }

  /**
   * Takes in the fragments, marks and keeps of the next unapplied entry, which may have been
   * acknowledged. The rest is left out, since a delete that never committed must free nothing, and
   * such a close must hide no gap. A put behind a close saves nothing, whether or not the two
   * committed.
   */
  public void takeIn(byte[] entry, long valuesPosition) {
    Command command = entry.length == 0 ? null : Stamped.commandOf(entry);
    if (command instanceof Command.Configure terms
        && terms.config().closed()
        && !machine.queries().closed(terms.config().run())) {
      closing.add(terms.config().run());
    } else if (command instanceof Command.Put put && closing.contains(put.run())) {
      if (valuesPosition != EventMachine.NO_VALUES) {
        machine.keepPayloadsOf(entry, valuesPosition);
      }
    } else if (command instanceof Command.Configure
        || command instanceof Command.SetFingerprintKey
        || isPutOrMark(command)) {
      machine.apply(entry, valuesPosition);
    } else if (command instanceof Command.Act act) {
      takeInKeeps(act.actions(), action -> Decision.NO_RESULT);
    } else if (command instanceof Command.ActWithResults act) {
      takeInKeeps(act.actions(), act.results()::get);
    }
  }

  /** Of a run that it knows. */
  private boolean isPutOrMark(@Nullable Command command) {
    return (command instanceof Command.Put put && knows(put.run()))
        || (command instanceof Command.MarkSpan span && knows(span.run()))
        || (command instanceof Command.Mark mark && knows(mark.span().run()))
        || command instanceof Command.MarkEvents
        // Since entries are left out, later orders may mean other events here than at the owner.
        || (command instanceof Command.MarkOldest oldest
            && knows(oldest.run())
            && oldest.throughOrder() <= lastAppliedOrder);
  }

  private boolean knows(long run) {
    return machine.index.runs.get(run) != null;
  }

  private void takeInKeeps(List<Action> actions, IntFunction<byte[]> resultOf) {
    for (int i = 0; i < actions.size(); i++) {
      if (actions.get(i).kind().handsOn()) {
        Command keep =
            new Command.ActWithResults(List.of(actions.get(i)), List.of(resultOf.apply(i)));
        machine.applyInDoubt(
            () -> machine.apply(Stamped.of(logTimeMs(), keep), EventMachine.NO_VALUES));
      }
    }
  }

  /** The log time of its last entry. */
  public long logTimeMs() {
    return machine.index.counters.timeMs;
  }

  /**
   * Whether a state that has just been read lists each of its copies and keeps, if only for a
   * deleted event. The bare number of a finished event proves nothing: that may have had other
   * fragments.
   */
  public boolean areAccountedForIn(EventMachine later) {
    return held()
        .allMatch(
            event -> {
              Event there = later.index.find(event.run.number, event.number);
              return there != null
                  && (event.keepToken == 0 || event.keepToken == there.keepToken)
                  && copiesOf(event).allMatch(key -> key.isOf(there));
            });
  }

  /** Whether the owner that sent this state has yet to fetch one of its copies. */
  public boolean areNeededBy(EventMachine later) {
    return held()
        .flatMap(Remains::copiesOf)
        .anyMatch(
            key -> {
              Event there = later.eventLacking(key);
              return there != null && !there.markedLost(key.subdetector());
            });
  }

  /** A hash of its copies and keeps, which is the same in every process. */
  public long fingerprint() {
    return fingerprint(Remains::copiesOf);
  }

  /** Likewise, with the fragments that it has yet to fetch, so that sound replicas agree on it. */
  public long fingerprintOfIndex() {
    return fingerprint(
        event ->
            IntStream.range(0, event.subdetectors)
                .filter(event::has)
                .mapToObj(each -> PayloadKey.of(event, each)));
  }

  private long fingerprint(Function<Event, Stream<PayloadKey>> keysOf) {
    return held()
        .mapToLong(
            event ->
                murmurHash3(event.keepToken) + keysOf.apply(event).mapToLong(Remains::hashOf).sum())
        .sum();
  }

  private static long hashOf(PayloadKey key) {
    long ofEvent = murmurHash3(murmurHash3(key.run()) + key.event());
    return murmurHash3(murmurHash3(ofEvent + key.subdetector() + 1) + key.checksum().bits());
  }

  private Stream<Event> held() {
    return machine.index.active.inUse().stream().flatMap(run -> run.events.held().stream());
  }

  /** With the damaged ones, which may yet read right, and the empty ones. */
  private static Stream<PayloadKey> copiesOf(Event event) {
    return IntStream.range(0, event.subdetectors)
        .filter(each -> event.length(each) == 0 || event.hasCopy(each))
        .mapToObj(each -> PayloadKey.of(event, each));
  }
}
