package org.evbuf.server.replica;

import java.util.HashSet;
import java.util.Set;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Footprint;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.raft.RaftLog;

/**
 * Limits the index that an owner's new events may take before its replicas' {@link NodeHealth}
 * counts them. An event's first fragment sets aside the index of all its fragments, up to 80 KB, so
 * one small put could otherwise take more than a node's whole heap.
 */
public final class IndexCredit {
  private final Set<Command.Key> events = new HashSet<>();
  private long bytes;
  private long earlierBytes;
  private long earlierIndex;

  /** Counts the event as begun if the credit allows. One event at a time is always allowed. */
  public boolean admit(RunConfig config, long event, long creditBytes) {
    Command.Key key = new Command.Key(config.run(), event);
    if (bytes + earlierBytes > Math.max(0, creditBytes)) {
      return events.contains(key);
    }
    if (events.add(key)) {
      bytes += Footprint.ofEvent(config.settings().subdetectors());
    }
    return true;
  }

  /** Call every few ticks. Forgets the period before last, once its entries have been applied. */
  void age(RaftLog<?> log) {
    if (log.commit() >= earlierIndex) {
      earlierIndex = log.lastIndex();
      earlierBytes = bytes;
      bytes = 0;
      events.clear();
    }
  }
}
