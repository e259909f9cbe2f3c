package org.evbuf.server.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.evbuf.protocol.Membership;
import org.evbuf.server.raft.RaftMessage.Ack;
import org.evbuf.server.raft.RaftMessage.Append;
import org.evbuf.server.raft.RaftMessage.VoteReply;
import org.evbuf.server.support.ByteLimits;

/** Replica 1 of a group, whose peers and disk do only what the test says. */
final class FakeHost implements RaftHost<FakeHost.Entry>, RaftPolicy, RestartHost {
  static final long SELF = 1;

  record Entry(
      long index,
      long term,
      long digest,
      Membership membership,
      RollCall rollCall,
      int bytes,
      long sequence)
      implements LogEntry {
    Entry(long index, long term, Membership membership, int bytes, long sequence) {
      this(index, term, digestOf(index, term), membership, null, bytes, sequence);
    }

    @Override
    public int bareBytes() {
      return bytes;
    }
  }

  final RaftGroup<Entry> raft;
  final List<Long> applied = new ArrayList<>();
  final List<Long> abandoned = new ArrayList<>();
  private final List<RaftMessage> sent = new ArrayList<>();
  final List<Long> gone = new ArrayList<>();
  boolean mayHaveForgotten;
  Membership mapsMembers = Membership.NONE;

  /** By follower, the indexes of the entries that it has been sent. */
  final Map<Long, List<Long>> sentWhole = new HashMap<>();

  final Map<Long, List<Long>> sentBare = new HashMap<>();
  final Map<Long, Integer> expectedMs = new HashMap<>();
  int membersSyncMs;
  final List<Long> takenOut = new ArrayList<>();
  final List<Long> unfit = new ArrayList<>();
  PayloadStatus payloads = PayloadStatus.COMPLETE;
  private long sequence;

  /** A group of these voters, founded at index 1. */
  FakeHost(Long... voters) {
    this(false, voters);
  }

  FakeHost(boolean mayHaveForgotten, Long... voters) {
    this.mayHaveForgotten = mayHaveForgotten;
    Membership members = new Membership(1, List.of(voters), List.of());
    RaftState founded = new RaftState(0, 0, 1, 0, members, RaftState.Position.NONE);
    raft =
        new RaftGroup<>(
            SELF,
            new RaftReplay<>(founded),
            this,
            this,
            this,
            ByteLimits.DEFAULT,
            new SplittableRandom(1));
  }

  /** Unless a test says otherwise, there is one history, in which a position names an entry. */
  static long digestOf(long index, long term) {
    return Digests.ofPosition(index, term);
  }

  void sync() {
    raft.onSynced(sequence);
  }

  void tick(int ticks) {
    for (int tick = 0; tick < ticks; tick++) {
      raft.tick(tick);
    }
  }

  /** The messages of one kind among those sent since the last call. */
  <M extends RaftMessage> List<M> take(Class<M> kind) {
    List<M> messages = sent.stream().filter(kind::isInstance).map(kind::cast).toList();
    sent.clear();
    return messages;
  }

  /** Takes entries of the given terms from a leader, unsynced. */
  void follow(long leader, Append header, long... terms) {
    long[] digests = new long[terms.length];
    Arrays.setAll(digests, i -> digestOf(header.prevIndex() + 1 + i, terms[i]));
    raft.onAppend(leader, header, digests, i -> write(header.prevIndex() + 1 + i, terms[i], null));
  }

  /** Wins the next term with these votes. Its first entry is left unsynced. */
  Leadership<Entry> win(long... voters) {
    tick(100);
    long term = raft.term() + 1;
    for (boolean pre : new boolean[] {true, false}) {
      for (long voter : voters) {
        raft.step(voter, new VoteReply(term, pre, true));
      }
    }
    sync();
    return raft.leadership();
  }

  /** A follower's acknowledgement. */
  void ack(long from, long round, long index) {
    raft.step(from, ackOf(round, index, PayloadStatus.COMPLETE, 0));
  }

  /** That of a follower which has this log's entry. */
  Ack ackOf(long round, long index, PayloadStatus status, long commit) {
    long digest = index < raft.log().baseIndex() ? 0 : raft.log().digestAt(index);
    return new Ack(raft.term(), round, index, digest, status, 0, DamagedShare.NONE, commit);
  }

  @Override
  public void send(long to, RaftMessage message) {
    sent.add(message);
  }

  @Override
  public boolean canSendEntries(long to) {
    return true;
  }

  @Override
  public void sendEntries(long to, Append header, List<Entry> entries, long bareThrough) {
    sent.add(header);
    entries.forEach(
        entry ->
            (entry.index <= bareThrough ? sentBare : sentWhole)
                .computeIfAbsent(to, first -> new ArrayList<>())
                .add(entry.index));
  }

  @Override
  public boolean leavingMemory(Entry entry) {
    return false;
  }

  @Override
  public boolean lacksOnlyLost() {
    return false;
  }

  @Override
  public boolean lacksOnlyLostOnAll() {
    return false;
  }

  @Override
  public boolean lacksLost() {
    return false;
  }

  @Override
  public DamagedShare damagedShare() {
    return DamagedShare.NONE;
  }

  @Override
  public long lackingDigest() {
    return 0;
  }

  @Override
  public PayloadStatus payloadStatus() {
    return payloads;
  }

  @Override
  public boolean getsNoEntries(long peer) {
    return false;
  }

  @Override
  public boolean silent(long peer) {
    return false;
  }

  @Override
  public boolean choosesAll() {
    return false;
  }

  @Override
  public int expectedMs(long follower) {
    return expectedMs.getOrDefault(follower, 0);
  }

  @Override
  public int syncMs(long member) {
    return membersSyncMs;
  }

  @Override
  public int ownSyncMs() {
    return 0;
  }

  @Override
  public int preferenceFor(long follower) {
    return (int) follower;
  }

  @Override
  public int keptEntries() {
    return 32_768;
  }

  @Override
  public int usualCommitMs() {
    return 0;
  }

  @Override
  public void sendState(long to) {}

  @Override
  public long saveVote(long term, long votedFor) {
    return ++sequence;
  }

  @Override
  public Entry write(long index, long term, Membership membership) {
    return new Entry(index, term, membership, 1, ++sequence);
  }

  @Override
  public Entry writeRollCall(long index, long term, RollCall call) {
    return new Entry(index, term, digestOf(index, term), null, call, 1, ++sequence);
  }

  @Override
  public void apply(Entry entry) {
    applied.add(entry.index);
  }

  @Override
  public void abandon(Entry entry) {
    abandoned.add(entry.index);
  }

  @Override
  public long latestSequence() {
    return sequence;
  }

  @Override
  public int rank() {
    return 0;
  }

  @Override
  public boolean everHeld() {
    return true;
  }

  @Override
  public boolean fitToLead(List<Long> voters) {
    return true;
  }

  @Override
  public boolean mayHaveForgotten() {
    return mayHaveForgotten;
  }

  @Override
  public Membership mapsMembers() {
    return mapsMembers;
  }

  @Override
  public boolean declaredLost(long node) {
    return false;
  }

  @Override
  public boolean needsRelief(long node) {
    return unfit.contains(node);
  }

  @Override
  public int paceOf(long node) {
    return 1;
  }

  @Override
  public boolean overfull(long node) {
    return false;
  }

  @Override
  public boolean takenOut(long node) {
    return takenOut.contains(node);
  }

  @Override
  public boolean gone(long node) {
    return gone.contains(node);
  }

  @Override
  public void onWaitGivenUp() {}

  @Override
  public void onDiverged(long peer) {}
}
