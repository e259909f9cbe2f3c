package org.evbuf.server.raft;

import java.util.List;
import org.evbuf.server.raft.RaftMessage.Append;
import org.evbuf.server.support.ByteLimits;

/**
 * Sends a leader's entries: to chosen followers as their windows allow, and to spares in batches.
 */
final class Replicator<E extends LogEntry> {
  static final int PROBE_TICKS = 4;

  /** A spare gets its entries this often at least. */
  private static final int SPARE_TICKS = 4 * Leadership.HEARTBEAT_TICKS;

  private final long term;
  private final RaftLog<E> log;
  private final RaftHost<E> host;
  private final ByteLimits limits;
  private final List<Progress> followers;
  private boolean sparesDue;

  Replicator(
      long term, RaftLog<E> log, RaftHost<E> host, ByteLimits limits, List<Progress> followers) {
    this.term = term;
    this.log = log;
    this.host = host;
    this.limits = limits;
    this.followers = followers;
  }

  void tick(long tick) {
    sparesDue |= tick % SPARE_TICKS == 0;
    for (Progress follower : followers) {
      if (follower.live()
          && follower.match < follower.sent
          && ++follower.stalledTicks >= (follower.chosen ? PROBE_TICKS : SPARE_TICKS)) {
        // An empty append queues behind the entries, so it is rejected only if they were lost.
        follower.stalledTicks = 0;
        send(follower, follower.sent);
      }
    }
  }

  /** Entries after {@code releasedIndex} wait for a later round. */
  void flush(long releasedIndex) {
    for (Progress follower : followers) {
      replicate(
          follower, follower.chosen ? dueToChosen(follower, releasedIndex) : dueToSpare(follower));
    }
    sparesDue = false;
  }

  private void replicate(Progress follower, long due) {
    long windowBytes =
        Math.max(limits.followerWindow(), log.bytesBetween(log.commit(), log.lastIndex()));
    while (follower.sent < due
        && follower.live()
        && follower.pausedTicks == 0
        && follower.sent >= log.baseIndex()
        && travellingBytes(follower, Math.max(follower.match, follower.rewoundTo), follower.sent)
            < windowBytes
        && host.canSendEntries(follower.node)) {
      long last = follower.sent + 1;
      while (last < due
          && travellingBytes(follower, follower.sent, last + 1) <= limits.appendMessage()) {
        last++;
      }
      send(follower, last);
    }
    if (follower.sent < log.baseIndex() && follower.silentTicks <= PROBE_TICKS) {
      host.sendState(follower.node);
    }
  }

  /**
   * A learner gets no entry of this term before a majority of the voters has one. Otherwise its log
   * could outrank that of every voter left. The best of those may need its vote, because of a
   * promotion that never committed. The learner would refuse it, and never stand itself.
   */
  private long dueToChosen(Progress follower, long releasedIndex) {
    boolean takingOver = log.termAt(log.commit()) < term;
    return takingOver && !log.members().voters().contains(follower.node)
        ? log.commit()
        : releasedIndex;
  }

  /**
   * A spare gets its entries before the node's other groups push them out of memory. Nothing may
   * overtake a read from the disk, so a slow disk would hold up the spare that is to replace it.
   */
  private long dueToSpare(Progress spare) {
    boolean due =
        spare.sent < log.commit()
            && spare.sent >= log.baseIndex()
            && (sparesDue
                || log.bytesBetween(spare.sent, log.commit()) >= limits.spareBatch()
                || host.leavingMemory(log.get(spare.sent + 1)));
    return due ? log.commit() : 0;
  }

  private long bareThrough(Progress follower) {
    return follower.chosen ? follower.bareThrough : log.commit();
  }

  private long travellingBytes(Progress follower, long after, long last) {
    long lastBare = Math.max(after, Math.min(last, bareThrough(follower)));
    return log.bareBytesBetween(after, lastBare) + log.bytesBetween(lastBare, last);
  }

  private void send(Progress follower, long last) {
    long prev = follower.sent;
    if (prev >= log.baseIndex() && host.canSendEntries(follower.node)) {
      Append header =
          new Append(
              term, prev, log.digestAt(prev), log.commit(), follower.attempt, follower.chosen);
      follower.sent = last;
      host.sendEntries(follower.node, header, log.between(prev, last), bareThrough(follower));
    }
  }
}
