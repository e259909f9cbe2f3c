package org.evbuf.server.raft;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.evbuf.protocol.Membership;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.Invariant;

/** The entries that a replica still tracks: all unapplied ones, and those that a peer may need. */
public final class RaftLog<E extends LogEntry> {
  private static final int KEPT_DIGESTS = ByteLimits.DEFAULT.trailEntries();

  private final List<E> entries = new ArrayList<>();

  /** The low bits of the digests of the last entries before {@link #baseIndex}. */
  private final IntArrayList trimmed = new IntArrayList();

  private final RunningTotal bytes = new RunningTotal();
  private final RunningTotal bareBytes = new RunningTotal();
  private History history = History.NONE;
  private long baseIndex;
  private long baseTerm;
  private long baseDigest;
  private long commit;
  private boolean applying;
  private Membership committedMembers = Membership.NONE;
  private Membership members = Membership.NONE;

  RaftLog() {}

  void reset(RaftState state) {
    entries.clear();
    trimmed.clear();
    trimmed.addAll(state.trail());
    bytes.truncate(0);
    bareBytes.truncate(0);
    baseIndex = state.index();
    baseTerm = state.indexTerm();
    baseDigest = state.digest();
    commit = state.index();
    committedMembers = state.members();
    members = state.members();
    history = state.history();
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

  /** See {@link Digests}. */
  public long digestAt(long index) {
    return index == baseIndex ? baseDigest : get(index).digest();
  }

  /** That of the committed log. */
  public History history() {
    return history;
  }

  void remember(Forks.Fork fork) {
    history = history.with(fork);
  }

  History.Tip tipOf(long self) {
    return new History.Tip(
        positionAt(commit),
        digestAt(commit),
        history.of(self).map(History.Presence::digest).orElse(0L));
  }

  /** The low bits of the digests of at most so many entries up to {@code last}, trimmed or not. */
  List<Integer> trail(long last, int most) {
    long oldest = baseIndex - trimmed.size();
    IntArrayList trail = new IntArrayList();
    for (long index = Math.max(oldest, last - most + 1); index <= last; index++) {
      trail.add(index < baseIndex ? trimmed.getInt((int) (index - oldest)) : (int) digestAt(index));
    }
    return trail;
  }

  /** The newest membership, committed or not: the one in force. */
  public Membership members() {
    return members;
  }

  public Membership committedMembers() {
    return committedMembers;
  }

  /** Whether the log has an entry of this term there. It may yet be of another history. */
  boolean hasTermAt(long index, long term) {
    return index <= commit || (index <= lastIndex() && termAt(index) == term);
  }

  /** Whether the log lacks the entry with this digest. Of a trimmed one it can't tell. */
  boolean lacks(long index, long digest) {
    return index > lastIndex() || (index >= baseIndex && digestAt(index) != digest);
  }

  /** Whether it lacks any of what that node has committed. */
  boolean leftOut(long node, History.Tip tip) {
    long index = tip.at().index();
    return index < baseIndex ? history.leftOut(node, tip) : lacks(index, tip.digest());
  }

  /** Whether {@link #leftOut} can't tell. */
  boolean forgot(long node, History.Tip tip) {
    return tip.at().index() < baseIndex && history.forgot(node, tip);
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
      if (!Forks.sameEra(termAt(commit - 1), entry.term())) {
        remember(new Forks.Fork(positionAt(commit - 1), entry.term()));
      }
      RollCall call = entry.rollCall();
      history = call == null ? history : history.after(call, commit, entry.digest());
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
      for (long each = baseIndex; each < last; each++) {
        trimmed.add((int) digestAt(each));
      }
      baseTerm = termAt(last);
      baseDigest = digestAt(last);
      baseIndex = last;
      entries.subList(0, count).clear();
      bytes.dropFirst(count);
      bareBytes.dropFirst(count);
      forgetDigestsBefore(baseIndex - KEPT_DIGESTS);
    }
  }

  void forgetDigestsBefore(long index) {
    long kept = Math.max(0, Math.min(baseIndex - index, trimmed.size()));
    trimmed.removeElements(0, trimmed.size() - (int) kept);
    trimmed.trim(2 * KEPT_DIGESTS);
  }

  /** How many entries are held up to the index. */
  private int heldThrough(long index) {
    return index <= baseIndex ? 0 : offset(index + 1);
  }

  private int offset(long index) {
    return Math.toIntExact(index - baseIndex - 1);
  }
}
