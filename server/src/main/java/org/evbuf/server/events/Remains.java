package org.evbuf.server.events;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The state of a replica whose log has ended for good, as when its group was salvaged elsewhere.
 */
public final class Remains {
  private final EventMachine machine;

  public Remains(EventMachine machine) {
    this.machine = machine;
  }

  /**
   * Takes in the fragments of the next unapplied entry, which may have been acknowledged. Other
   * commands are left out, since a delete that never committed must free nothing.
   */
  public void keepPutsOf(byte[] entry, long valuesPosition) {
    Command command = entry.length == 0 ? null : Stamped.commandOf(entry);
    if (command instanceof Command.Put || command instanceof Command.Configure) {
      machine.apply(entry, valuesPosition);
    }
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
