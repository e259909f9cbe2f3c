package org.evbuf.server.maintenance;

import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.PayloadKey;
import org.evbuf.server.events.Payloads;
import org.evbuf.server.store.Store;
import org.jspecify.annotations.Nullable;

/** The payloads that a replica lacks, as requests to one holder after another. */
final class MissingPayloads {
  private final EventMachine events;
  private final Store store;
  private final Set<PayloadKey> asked = new LinkedHashSet<>();
  private long askedRun;
  private Iterator<PayloadKey> unasked = Collections.emptyIterator();
  private @Nullable PayloadKey next;

  MissingPayloads(EventMachine events, Store store) {
    this.events = events;
    this.store = store;
  }

  /** Starts from the first again, for another holder. */
  void rewind() {
    asked.clear();
    unasked = events.payloads().lackingKeys();
    advance();
  }

  private void advance() {
    next = unasked.hasNext() ? unasked.next() : null;
  }

  /** The same until it is answered, and null once the holder has been asked for all. */
  Payloads.@Nullable Wanted request() {
    if (asked.isEmpty()) {
      long bytes = 0;
      while (next != null
          && (asked.isEmpty() || next.run() == askedRun)
          && bytes < store.sizes().chunkBytes() * 4L) {
        if (events.lacks(next)) {
          asked.add(next);
          askedRun = next.run();
          bytes += next.length() + FragmentTable.ROW_BYTES;
        }
        advance();
      }
    }
    return asked.isEmpty() ? null : new Payloads.Wanted(askedRun, PayloadKey.table(asked));
  }

  /** An answer may have been cut short, so only one that brings nothing settles the rest. */
  void onAnswer(Fragments answer) {
    events.fill(askedRun, answer, store);
    int before = asked.size();
    asked.removeIf(key -> !events.lacks(key));
    if (asked.size() == before) {
      asked.clear();
    }
  }
}
