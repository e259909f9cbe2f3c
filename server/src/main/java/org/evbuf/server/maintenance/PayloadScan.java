package org.evbuf.server.maintenance;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import org.evbuf.protocol.Fragments;
import org.evbuf.server.events.FragmentSet;
import org.evbuf.server.events.Sweep;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.store.Gatherer;

/** One pass over all of a node's payloads, which reads those that are wanted, a batch at a time. */
final class PayloadScan {
  /** The events walked in a step that isn't pressing: a fraction of a millisecond's work. */
  static final int STEP_EVENTS = 256;

  private final Gatherer reader;
  private final Deque<Sweep> sweeps = new ArrayDeque<>();
  private final LongPredicate wanted;

  private boolean reading;

  PayloadScan(Replicas replicas, Gatherer reader, LongPredicate wanted) {
    this.reader = reader;
    this.wanted = wanted;
    for (EventReplica replica : replicas.ofEvents()) {
      sweeps.add(replica.queries().sweep());
    }
  }

  boolean done() {
    return sweeps.isEmpty() && !reading;
  }

  /**
   * Reads the next batch, unless one is being read. It is passed on only if all of it is intact.
   */
  void step(int maxEvents, int maxBytes, BiConsumer<FragmentSet, Fragments> then) {
    if (reading || sweeps.isEmpty()) {
      return;
    }
    FragmentSet batch = sweeps.element().step(wanted, maxEvents, maxBytes);
    if (sweeps.element().done()) {
      sweeps.remove();
    }
    reading = true;
    batch.read(
        reader,
        fragments -> {
          reading = false;
          if (fragments != null) {
            then.accept(batch, fragments);
          }
        });
  }
}
