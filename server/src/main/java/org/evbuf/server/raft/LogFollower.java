package org.evbuf.server.raft;

import java.util.function.IntFunction;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/**
 * Takes a leader's entries into the log, and tracks how far that is verified, durable and
 * acknowledged.
 */
final class LogFollower<E extends LogEntry> {
  private final RaftLog<E> log;
  private final RaftHost<E> host;
  private final HardState hardState;

  private long durableIndex;

  /** The log equals the present leader's up to here. */
  private long verified;

  private long acked;

  /** That of the present leader's last heartbeat. */
  private long round;

  /** The last entry whose acknowledgement the leader waits for. Heartbeats bring it the rest. */
  private long awaitedIndex;

  /**
   * A repair may end before any leader hears of it. It is reported all the same, so that the leader
   * has the spares fetch their copies at once.
   */
  private boolean repairUnreported;

  LogFollower(RaftLog<E> log, RaftHost<E> host, HardState hardState) {
    this.log = log;
    this.host = host;
    this.hardState = hardState;
    durableIndex = log.lastIndex();
    verified = log.commit();
  }

  long durableIndex() {
    return durableIndex;
  }

  /**
   * Returns false, and tells the leader, if the entries don't continue this log. See {@link
   * RaftGroup#onAppend}.
   */
  boolean append(
      long from, RaftMessage.Append append, long[] digests, IntFunction<@Nullable E> write) {
    if (log.lacks(append.prevIndex(), append.prevDigest())) {
      long resumeAfter = append.prevIndex() > log.lastIndex() ? log.lastIndex() : log.commit();
      hardState.send(from, new RaftMessage.Reject(hardState.term(), append.attempt(), resumeAfter));
      return false;
    }
    long index = append.prevIndex();
    for (int i = 0; i < digests.length; i++, index++) {
      if (log.lacks(index + 1, digests[i])) {
        // If the entry here is committed, the leader will disown the next acknowledgement.
        E entry = index < log.commit() ? null : write.apply(i);
        if (entry == null) {
          break;
        }
        if (index < log.lastIndex()) {
          CoverageMark.LOG_TRUNCATED.reached();
          log.truncateAfter(index, host::abandon);
          durableIndex = Math.min(durableIndex, index);
          verified = Math.min(verified, index);
        }
        log.append(entry);
        // One by one, so that the host sees what each takes before it writes the next.
        log.commitThrough(Math.min(append.commit(), index + 1), host::apply);
      }
    }
    verified = Math.max(verified, index);
    awaitedIndex = append.awaited() ? index : awaitedIndex;
    commitThrough(append.commit());
    return true;
  }

  void onHeartbeat(RaftMessage.Heartbeat heartbeat) {
    round = heartbeat.round();
    commitThrough(heartbeat.commit());
  }

  /** Only entries that are known to be the leader's are committed. */
  private void commitThrough(long leadersCommit) {
    log.commitThrough(Math.min(leadersCommit, verified), host::apply);
  }

  /** Whether the log has this entry of the leader's, and so all before it. */
  boolean verify(long index, long digest) {
    boolean has = !log.lacks(index, digest);
    if (has) {
      verified = Math.max(verified, index);
    }
    return has;
  }

  void onSynced(long sequence) {
    durableIndex = Math.max(durableIndex, log.baseIndex());
    while (durableIndex < log.lastIndex() && log.get(durableIndex + 1).sequence() <= sequence) {
      durableIndex++;
    }
  }

  /** Whether the leader waits for an acknowledgement that can now be given. */
  boolean owesAck() {
    return acked < Math.min(awaitedIndex, Math.min(verified, durableIndex));
  }

  void acknowledge(long leader) {
    acked = Math.min(verified, durableIndex);
    PayloadStatus payloads =
        takeUnreportedRepair() ? PayloadStatus.REPAIRING : host.payloadStatus();
    hardState.send(
        leader,
        new RaftMessage.Ack(
            hardState.term(),
            round,
            acked,
            log.digestAt(acked),
            payloads,
            host.lackingDigest(),
            host.damagedShare(),
            log.commit()));
  }

  void noteRepair() {
    repairUnreported |= host.payloadStatus() == PayloadStatus.REPAIRING;
  }

  boolean takeUnreportedRepair() {
    boolean unreported = repairUnreported;
    repairUnreported = false;
    return unreported;
  }

  void onNewTerm() {
    verified = log.commit();
    acked = 0;
    round = 0;
  }

  void onStateReplaced() {
    durableIndex = log.commit();
    onNewTerm();
  }

  /** An entry can commit before it is durable here, and is tracked until it is. */
  void trim(long index) {
    log.trimThrough(Math.min(index, durableIndex));
  }
}
