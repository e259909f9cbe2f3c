package org.evbuf.server.maintenance;

import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.PayloadKey;
import org.evbuf.server.events.Payloads;
import org.evbuf.server.peer.PeerMessage;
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
  private boolean skippedDamaged;

  MissingPayloads(EventMachine events, Store store) {
    this.events = events;
    this.store = store;
  }

  /** Starts from the first again, for another holder. */
  void rewind() {
    asked.clear();
    skippedDamaged = false;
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

  /**
   * Returns whether the answer has brought anything. It may have been cut short, so only one that
   * hasn't settles the rest.
   */
  boolean onAnswer(PeerMessage.LastCopies answer) {
    events.fill(askedRun, answer.fragments(), store);
    if (asked.removeIf(key -> !events.lacks(key))) {
      return true;
    }
    // What was sent and is still lacking has failed its hash.
    FragmentTable sent = new FragmentTable(answer.fragments().table());
    skippedDamaged |=
        answer.damaged() || PayloadKey.ofRows(askedRun, sent).stream().anyMatch(asked::contains);
    asked.clear();
    return false;
  }

  /** Whether the holder has a copy that it was asked for and couldn't read. */
  boolean skippedDamaged() {
    return skippedDamaged;
  }
}
