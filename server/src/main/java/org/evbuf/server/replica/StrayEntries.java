package org.evbuf.server.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evbuf.server.raft.RaftLog;
import org.evbuf.server.raft.RaftState.Position;

/**
 * A group's intact entries that a rescue has found beyond damage. They are never applied, since
 * what came before them is unknown, but their fragments may have been saved.
 */
final class StrayEntries {
  private final NavigableMap<Long, StoredEntry> byIndex = new TreeMap<>();
  private final List<Position> commits = new ArrayList<>();

  /** Whether the damage can have hidden nothing between the log's last entry and this one. */
  static boolean continues(RaftLog<?> log, LogRecord.AnyEntry head) {
    return head.index() == log.lastIndex() + 1 && head.term() == log.termAt(log.lastIndex());
  }

  void add(LogRecord.AnyEntry head, StoredEntry entry) {
    add(head.index(), entry);
    if (commits.isEmpty() || head.commit() > commits.get(commits.size() - 1).index()) {
      commits.add(new Position(head.commit(), head.term()));
    }
  }

  /**
   * What they knew to be committed beyond this index, each with the term of the owner that first
   * said so. The committed entry is in that owner's log, so its own term is no later.
   */
  Stream<Position> commitsAfter(long index) {
    return commits.stream().filter(commit -> commit.index() > index);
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
