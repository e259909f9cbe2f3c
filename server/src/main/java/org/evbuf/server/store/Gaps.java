package org.evbuf.server.store;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.evbuf.protocol.wire.DeferredCopy;

/** The places in a segment's memory whose values may not have been copied there yet. */
final class Gaps {
  private record Gap(int start, DeferredCopy copy) {}

  private final NavigableMap<Integer, Gap> byEnd = new TreeMap<>();

  void add(int offset, int length, DeferredCopy copy) {
    byEnd.put(offset + length, new Gap(offset, copy));
  }

  List<DeferredCopy> copiesInto(int from, int to) {
    // Most of what is read has been written.
    if (byEnd.isEmpty() || byEnd.firstEntry().getValue().start >= to) {
      return List.of();
    }
    List<DeferredCopy> copies = new ArrayList<>();
    for (Gap gap : byEnd.tailMap(from, false).values()) {
      if (gap.start >= to) {
        break;
      }
      copies.add(gap.copy);
    }
    return copies;
  }

  void onWrittenThrough(int offset) {
    byEnd.headMap(offset, true).clear();
  }
}
