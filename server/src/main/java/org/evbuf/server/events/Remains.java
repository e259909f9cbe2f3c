package org.evbuf.server.events;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Decision;
import org.jspecify.annotations.Nullable;

/**
 * The state of a replica whose log has ended for good, as when its group was salvaged elsewhere.
 */
public final class Remains {
  private final EventMachine machine;

  public Remains(EventMachine machine) {
    this.machine = machine;
  }

  /**
   * Takes in the fragments and keeps of the next unapplied entry, which may have been acknowledged.
   * The rest is left out, since a delete that never committed must free nothing.
   */
  public void takeIn(byte[] entry, long valuesPosition) {
    Command command = entry.length == 0 ? null : Stamped.commandOf(entry);
    if (command instanceof Command.Put || command instanceof Command.Configure) {
      machine.apply(entry, valuesPosition);
    } else if (command instanceof Command.Act act) {
      takeInKeeps(act.actions(), action -> Decision.NO_RESULT);
    } else if (command instanceof Command.ActWithResults act) {
      takeInKeeps(act.actions(), act.results()::get);
    }
  }

  private void takeInKeeps(List<Action> actions, IntFunction<byte[]> resultOf) {
    for (int i = 0; i < actions.size(); i++) {
      if (actions.get(i).kind() == Action.Kind.KEEP) {
        Command keep =
            new Command.ActWithResults(List.of(actions.get(i)), List.of(resultOf.apply(i)));
        machine.apply(Stamped.CODEC.encode(Stamped.of(logTimeMs(), keep)), EventMachine.NO_VALUES);
      }
    }
  }

  /** The log time of its last entry. */
  public long logTimeMs() {
    return machine.index.counters.timeMs;
  }

  /**
   * Whether a state that has just been read lists each of its copies, or shows it finished.
   *
   * <p>Of an event that was finished long ago only the number is left. That will do for a survivor,
   * whose log was no newer than the heir's, and without whose word no fragment was dropped. Another
   * node may have the very fragment that such an event went on without.
   */
  public boolean areAccountedForIn(EventMachine later, long self) {
    later.index.endRuns();
    boolean survivor = later.lastSalvage().survivors().contains(self);
    return copies().allMatch(key -> accountsFor(later.index.runs.get(key.run()), key, survivor));
  }

  private static boolean accountsFor(@Nullable Run run, PayloadKey key, boolean ofSurvivor) {
    if (run == null) {
      return false;
    }
    Event event = run.events.get(key.event());
    if (event != null) {
      return key.isOf(event);
    }
    return ofSurvivor
        ? run.forgot(key.event())
        : run.incomplete == 0 && run.traceOf(key.event()) == Run.Trace.FINISHED;
  }

  /** A hash of its copies, which is the same in every process. */
  public long fingerprint() {
    return copies().mapToLong(Remains::hashOf).sum();
  }

  private static long hashOf(PayloadKey key) {
    long ofEvent = murmurHash3(murmurHash3(key.run()) + key.event());
    return murmurHash3(murmurHash3(ofEvent + key.subdetector() + 1) + key.hash());
  }

  /** With the damaged ones, which may yet read right, and the empty ones. */
  private Stream<PayloadKey> copies() {
    return machine.index.active.inUse().stream()
        .flatMap(run -> run.held.values().stream())
        .flatMap(
            event ->
                IntStream.range(0, event.subdetectors)
                    .filter(each -> event.length(each) == 0 || event.hasCopy(each))
                    .mapToObj(each -> PayloadKey.of(event, each)));
  }
}
