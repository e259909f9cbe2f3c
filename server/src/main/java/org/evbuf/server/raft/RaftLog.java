package org.evbuf.server.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.evbuf.protocol.Membership;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.support.Invariant;

/** The entries that a replica still tracks: all unapplied ones, and those that a peer may need. */
public final class RaftLog<E extends LogEntry> {
  private final List<E> entries = new ArrayList<>();

  private final RunningTotal bytes = new RunningTotal();
  private final RunningTotal bareBytes = new RunningTotal();
  private final Forks forks = new Forks();
  private long baseIndex;
  private long baseTerm;
  private long commit;
  private boolean applying;
  private Membership committedMembers = Membership.NONE;
  private Membership members = Membership.NONE;

  RaftLog() {}

  void reset(long index, long term, Membership membership) {
    entries.clear();
    bytes.truncate(0);
    bareBytes.truncate(0);
    baseIndex = index;
    baseTerm = term;
    commit = index;
    committedMembers = membership;
    members = membership;
  }

  /** The index before the first entry held. */
  long baseIndex() {
    return baseIndex;
  }

  public long lastIndex() {
    return baseIndex + entries.size();
  }

  /** Entries are applied as they commit, so this is the applied index too. */
  public long commit() {
    return commit;
  }

  /** Whether an entry is being applied, during which the log must not change. */
  public boolean applying() {
    return applying;
  }

  public long termAt(long index) {
    return index == baseIndex ? baseTerm : get(index).term();
  }

  Position lastPosition() {
    return positionAt(lastIndex());
  }

  Position positionAt(long index) {
    return new Position(index, termAt(index));
  }

  /** Those of the committed log. They outlive a new state, which continues the same history. */
  public Forks forks() {
    return forks;
  }

  List<Forks.Fork> uncommittedForks() {
    List<Forks.Fork> found = new ArrayList<>();
    for (long index = commit + 1; index <= lastIndex(); index++) {
      ifForkAt(index, found::add);
    }
    return found;
  }

  private void ifForkAt(long index, Consumer<Forks.Fork> then) {
    if (termAt(index - 1) != termAt(index)) {
      then.accept(new Forks.Fork(positionAt(index - 1), termAt(index)));
    }
  }

  /** The newest membership, committed or not: the one in force. */
  public Membership members() {
    return members;
  }

  public Membership committedMembers() {
    return committedMembers;
  }

  /** Whether the log has this entry. Whatever is committed here agrees with every leader. */
  boolean has(long index, long term) {
    return index <= commit || (index <= lastIndex() && termAt(index) == term);
  }

  /** Whether a log that has this entry has all that is committed here. */
  boolean isContinuedBy(Position entry) {
    return entry.index() >= commit && entry.term() == termAt(Math.min(entry.index(), lastIndex()));
  }

  E get(long index) {
    return entries.get(offset(index));
  }

  /** The entries after {@code after}, up to {@code last}. */
  public List<E> between(long after, long last) {
    return List.copyOf(entries.subList(offset(after + 1), offset(last + 1)));
  }

  /** The size of the entries after {@code after} that are still held, up to {@code last}. */
  public long bytesBetween(long after, long last) {
    return bytes.between(heldThrough(after), heldThrough(last));
  }

  /** Likewise, without their payloads. */
  long bareBytesBetween(long after, long last) {
    return bareBytes.between(heldThrough(after), heldThrough(last));
  }

  void append(E entry) {
    Invariant.check(!applying, "an entry was appended while another was being applied");
    bytes.add(entry.bytes());
    bareBytes.add(entry.bareBytes());
    entries.add(entry);
    members = Objects.requireNonNullElse(entry.membership(), members);
  }

  void truncateAfter(long index, Consumer<E> abandon) {
    Invariant.check(index >= commit, "a committed entry would be truncated");
    between(index, lastIndex()).forEach(abandon);
    entries.subList(offset(index + 1), entries.size()).clear();
    bytes.truncate(entries.size());
    bareBytes.truncate(entries.size());
    members = committedMembers;
    for (E entry : between(commit, index)) {
      members = Objects.requireNonNullElse(entry.membership(), members);
    }
  }

  void commitThrough(long index, Consumer<E> apply) {
    while (commit < index) {
      E entry = get(++commit);
      committedMembers = Objects.requireNonNullElse(entry.membership(), committedMembers);
      ifForkAt(commit, forks::add);
      applying = true;
      apply.accept(entry);
      applying = false;
    }
  }

  /** Stops tracking applied entries up to {@code index}. */
  void trimThrough(long index) {
    long last = Math.min(index, commit);
    if (last > baseIndex) {
      int count = offset(last + 1);
      baseTerm = termAt(last);
      baseIndex = last;
      entries.subList(0, count).clear();
      bytes.dropFirst(count);
      bareBytes.dropFirst(count);
    }
  }

  /** How many entries are held up to the index. */
  private int heldThrough(long index) {
    return index <= baseIndex ? 0 : offset(index + 1);
  }

  private int offset(long index) {
    return Math.toIntExact(index - baseIndex - 1);
  }
}
