package org.evbuf.server.events;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.PartialStream;
import org.evbuf.protocol.RunSettings;

/** What one run's streams need of a kept event. */
final class PartialKeeps {
  private final List<PartialStream> streams;
  private final Map<String, BitSet> neededByStream = new HashMap<>();

  PartialKeeps(RunSettings settings) {
    streams = settings.partialStreams();
    streams.forEach(each -> neededByStream.put(each.name(), each.needed(settings.subdetectors())));
  }

  /** Frees the fragments that none of a kept event's streams needs. */
  void freeUnneeded(Event event, EventIndex index) {
    if (streams.isEmpty()) {
      return;
    }
    BitSet unneeded = unneededBy(event);
    index.snapshot.touch(event);
    for (int each = unneeded.nextSetBit(0); each >= 0; each = unneeded.nextSetBit(each + 1)) {
      if (event.has(each)) {
        index.payloads.release(event, each, each + 1);
        event.free(each);
      }
    }
  }

  private BitSet unneededBy(Event event) {
    BitSet unneeded = new BitSet();
    unneeded.set(0, event.subdetectors);
    for (String name : namesOf(event)) {
      BitSet needed = neededByStream.get(name);
      if (needed == null) {
        return new BitSet();
      }
      unneeded.andNot(needed);
    }
    return unneeded;
  }

  /** A keep that named no stream has the empty name, which needs all. */
  private static List<String> namesOf(Event event) {
    return List.of(event.streams().split(",", -1));
  }

  Optional<Grant.Partial> forArchiver(Event event) {
    if (streams.isEmpty() || !event.isKept()) {
      return Optional.empty();
    }
    List<String> names = namesOf(event);
    return describe(event, streams.stream().filter(each -> names.contains(each.name())).toList());
  }

  /** A dump's file has every copy, whatever its stream. */
  static Optional<Grant.Partial> forDump(Event event) {
    return describe(event, List.of());
  }

  private static Optional<Grant.Partial> describe(Event event, List<PartialStream> its) {
    BitSet freed = new BitSet();
    for (int subdetector = 0; subdetector < event.subdetectors; subdetector++) {
      freed.set(subdetector, event.isFreed(subdetector));
    }
    return freed.isEmpty() && its.isEmpty()
        ? Optional.empty()
        : Optional.of(new Grant.Partial(freed.toByteArray(), its));
  }
}
