package org.evbuf.server.replica;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.evbuf.server.raft.RaftLog;

/**
 * A group's intact entries that a rescue has found beyond damage. They are never applied, since
 * what came before them is unknown, but their fragments may have been saved.
 */
final class StrayEntries {
  private final NavigableMap<Long, StoredEntry> byIndex = new TreeMap<>();
  private long commit;

  /** Whether the damage can have hidden nothing between the log's last entry and this one. */
  static boolean continues(RaftLog<?> log, LogRecord.AnyEntry head) {
    return head.index() == log.lastIndex() + 1 && head.term() == log.termAt(log.lastIndex());
  }

  void add(LogRecord.AnyEntry head, StoredEntry entry) {
    add(head.index(), entry);
    commit = Math.max(commit, head.commit());
  }

  /** The highest index that any of them knew to be committed. */
  long commit() {
    return commit;
  }

  private void add(long index, StoredEntry entry) {
    byIndex.merge(index, entry, (one, other) -> one.term() >= other.term() ? one : other);
  }

  /** These and the log's unapplied entries, in order. Of two at an index, the later term's. */
  List<StoredEntry> withUnappliedOf(RaftLog<StoredEntry> log) {
    long index = log.commit();
    for (StoredEntry entry : log.between(log.commit(), log.lastIndex())) {
      add(++index, entry);
    }
    return List.copyOf(byIndex.tailMap(log.commit(), false).values());
  }
}
