package org.evbuf.server.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.evbuf.protocol.ElectionStages;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.raft.PayloadStatus;
import org.evbuf.server.raft.RaftGroup;
import org.evbuf.server.raft.RaftLog;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.raft.RaftReplay;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.raft.RollbackGuard;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.StateMachine;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of one group: joins its Raft to the shared log, the peers and its state
 * machine.
 */
public abstract sealed class Replica permits EventReplica, ControllerReplica {

  private record Proposal(long term, byte[] command, Consumer<Reply> waiter) {}

  public final int group;
  final RaftGroup<StoredEntry> raft;
  private final LongSupplier clockMs;
  private final GroupCommit groupCommit;
  private final ReplicaState<?> replicaState;
  final long self;
  private final ReplicaHost host;
  private final EntryReceiver receiver;
  private final RolePolicy policy;
  private final ElectionStopwatch election = new ElectionStopwatch();
  private final Deque<Proposal> deferred = new ArrayDeque<>();

  /** The members that need the state, for {@code SnapshotTransfers} to take. */
  public final Set<Long> needState = new LinkedHashSet<>();

  /** Rises each time the state is replaced, which outdates a checkpoint under way. */
  private int epoch;

  /** Whether one of the entries that it holds back has a caller who waits for it. */
  private boolean holdsAwaited;

  Replica(ReplicaEnvironment node, ReplicaState<?> replicaState, RaftReplay<StoredEntry> replayed) {
    this.replicaState = replicaState;
    group = replicaState.group;
    self = node.peers().selfId();
    clockMs = node.clockMs();
    groupCommit = node.groupCommit();
    host = new ReplicaHost(node, this, replicaState);
    policy = new RolePolicy(group, node.store(), node.cachedMap(), node.peers());
    ReplicaRestart restart =
        new ReplicaRestart(group, node.restart(), node.cachedMap(), node.peers());
    raft = new RaftGroup<>(self, replayed, host, policy, restart, node.limits(), node.random());
    receiver = new EntryReceiver(node, replicaState, raft);
  }

  public abstract PayloadStatus payloadStatus();

  /** See {@link org.evbuf.protocol.NodeReport.Replica#completeThrough}. */
  public long completeThrough() {
    return installing() ? 0 : Math.min(appliedThrough(), raft.durableIndex());
  }

  /**
   * An idle log ends in an empty entry that records the commit before it. After a restart it stays
   * unapplied until the next entry comes, though applying it would change nothing.
   */
  long appliedThrough() {
    long commit = commit();
    boolean onlyRecordsCommit =
        log().lastIndex() == commit + 1
            && log().termAt(commit + 1) == log().termAt(commit)
            && unapplied().get(0).command.length == 0;
    return onlyRecordsCommit ? commit + 1 : commit;
  }

  /** See {@link org.evbuf.server.raft.RaftHost#lackingDigest}. */
  abstract long lackingDigest();

  /** The heap that counts against the index's limit. */
  public abstract long indexBytes();

  /**
   * What its state is charged on the disk: its largest checkpoint, with its reserve for results.
   */
  public long snapshotBytes() {
    return hasState() ? replicaState.snapshotBytes() : 0;
  }

  /** Whether this node has ever held the group's state. */
  boolean everHeld() {
    return replicaState.everHeld;
  }

  public StateMachine machine() {
    return replicaState.machine();
  }

  public long term() {
    return raft.term();
  }

  /** See {@link RaftGroup#leader}. */
  public long leader() {
    return raft.leader();
  }

  /** Whether it has won the group, whether or not it is {@link #serving}. */
  public boolean leads() {
    return raft.leadership() != null;
  }

  public @Nullable Leadership<StoredEntry> leadership() {
    return raft.leadership();
  }

  public RaftLog<StoredEntry> log() {
    return raft.log();
  }

  public long commit() {
    return raft.log().commit();
  }

  /** The latest membership in the log, committed or not. */
  public Membership members() {
    return raft.log().members();
  }

  public boolean isVoter() {
    return members().voters().contains(self);
  }

  public Membership committedMembers() {
    return raft.log().committedMembers();
  }

  public RaftState raftState() {
    return raft.state();
  }

  public RollbackGuard rollbackGuard() {
    return raft.rollbackGuard();
  }

  /** Whether it has no log: it has yet to get the group's state, or has been discarded. */
  public boolean blank() {
    return raft.blank();
  }

  /**
   * Whether it keeps events of an earlier generation. It is {@link #blank} then, so it neither
   * votes, leads nor acknowledges an entry. It only gives its payloads to those who ask.
   */
  public boolean outdated() {
    return false;
  }

  boolean hasState() {
    return !blank() || outdated();
  }

  /** Whether it has a new state that is not yet durable. */
  public boolean installing() {
    return raft.installing();
  }

  /** See {@link RaftGroup#wantsState}. */
  public boolean wantsState(long from, RaftState state) {
    return raft.wantsState(from, state);
  }

  /** See {@link RaftGroup#holdsMessagesBack}. */
  public boolean holdsMessagesBack() {
    return raft.holdsMessagesBack();
  }

  /** See {@link RaftGroup#diverge}. */
  public void diverge(long peer) {
    raft.diverge(peer);
  }

  public void onSynced(long sequence) {
    raft.onSynced(sequence);
  }

  public void onPeerLost(long node) {
    raft.onPeerLost(node);
  }

  /** Whether this replica owns the group, has its current state and takes entries. */
  public boolean serving() {
    Leadership<StoredEntry> leadership = raft.leadership();
    return leadership != null && leadership.serving();
  }

  /** Whether it has won the group, and will serve once its first entry has committed. */
  public boolean takingOver() {
    Leadership<StoredEntry> leadership = raft.leadership();
    return leadership != null && leadership.takingOver();
  }

  /** Any message but an append. */
  public void step(long from, RaftMessage message) {
    if (message instanceof RaftMessage.TimeoutNow) {
      election.onTimeoutNow();
    }
    raft.step(from, message);
  }

  /** See {@link RaftGroup#resign}. */
  public void resign(List<Long> successors) {
    raft.resign(successors);
  }

  /** See {@link ElectionStopwatch#observe}. */
  @Nullable ElectionStages observeElection(long nowMs) {
    return election.observe(group, raft, serving(), nowMs);
  }

  /** An owner whose disk is dead steps down first. */
  public void tick(long tick) {
    if (leads() && policy.diskIsDead()) {
      raft.stepDown();
    }
    // A read for a follower may end after this replica has been deposed.
    noteLostEntries();
    raft.tick(tick);
  }

  /**
   * Appends a command, in the order of the calls. The replica must be {@link #serving}.
   *
   * @param waiter is called just as the entry is applied or abandoned. What it proposes in turn has
   *     no values, and is appended once Raft has returned.
   */
  public <T> void propose(Codec<T> codec, T command, ByteBuf values, Consumer<Reply> waiter) {
    propose(codec, command, values, 0, waiter);
  }

  <T> void propose(
      Codec<T> codec, T command, ByteBuf values, int patienceMs, Consumer<Reply> waiter) {
    if (raft.log().applying()) {
      Invariant.check(!values.isReadable(), "values would be kept past their turn");
      deferred.add(new Proposal(raft.term(), codec.encode(command), waiter));
    } else {
      appendDeferred();
      appendAwaited(codec.encode(command), values, patienceMs, waiter);
    }
  }

  /** As {@link #propose}, for a command that nobody waits for. It goes with a later round. */
  <T> void proposeGathered(Codec<T> codec, T command, Consumer<Reply> waiter) {
    appendDeferred();
    append(codec.encode(command), Unpooled.EMPTY_BUFFER, waiter);
    groupCommit.onGathered(clockMs.getAsLong());
  }

  /**
   * Appends what was proposed while entries were being applied. Call it in every turn while it
   * leads, and once more.
   */
  public void appendDeferred() {
    for (Proposal next = deferred.poll(); next != null; next = deferred.poll()) {
      if (serving() && raft.term() == next.term) {
        appendAwaited(next.command, Unpooled.EMPTY_BUFFER, 0, next.waiter);
      } else {
        next.waiter.accept(new Reply.InDoubt());
      }
    }
  }

  private void appendAwaited(
      byte[] command, ByteBuf values, int patienceMs, Consumer<Reply> waiter) {
    groupCommit.onProposed(append(command, values, waiter).bytes(), patienceMs);
    holdsAwaited = true;
  }

  private StoredEntry append(byte[] command, ByteBuf values, Consumer<Reply> waiter) {
    StoredEntry entry =
        host.write(
            raft.log().lastIndex() + 1, raft.term(), LogRecord.Kind.COMMAND, command, values);
    entry.waiter = waiter;
    Objects.requireNonNull(raft.leadership()).propose(entry);
    return entry;
  }

  /** Discards the replica, and returns true, if the term is of a later generation than its log. */
  public boolean discardIfOutdated(long term) {
    boolean outdated =
        !raft.blank()
            && !raft.installing()
            && Generation.ofTerm(term) > Generation.ofIndex(raft.log().commit());
    if (outdated) {
      discard(Generation.ofTerm(term));
    }
    return outdated;
  }

  public void onEntries(long from, PeerMessage.Entries message) {
    receiver.onEntries(from, message);
  }

  void apply(StoredEntry entry) {
    replicaState.apply(entry);
  }

  /** Call it in every turn while it leads. */
  public void flush(GroupCommit.Round round) {
    Leadership<StoredEntry> leadership = raft.leadership();
    if (leadership != null
        && (round == GroupCommit.Round.ALL
            || (round == GroupCommit.Round.AWAITED && holdsAwaited))) {
      leadership.release();
      holdsAwaited = false;
    }
    noteLostEntries();
    raft.flush();
  }

  private void noteLostEntries() {
    long lostIndex = host.takeLostIndex();
    if (lostIndex > 0 && lostIndex <= raft.log().lastIndex()) {
      raft.onEntriesLost(lostIndex);
    }
  }

  // Replacing the state. Each of these needs a checkpoint before the replica goes on.

  /** Founds the group. */
  void found(Membership members) {
    long generation = Generation.ofIndex(members.index());
    if (hasState()) {
      discard(generation);
    }
    if (!hasState()) {
      onNewGeneration();
      restart(Generation.start(generation), members);
    }
  }

  /** An empty state, for an owner's items to be read into. */
  public abstract IncomingState expectState();

  /** Whether a state that it has given up still takes heap, and retains payloads. */
  public boolean releasing() {
    return replicaState.releasing();
  }

  /** Only while it is {@link #releasing}. See {@link StateMachine#releasePayloads}. */
  public void releaseSlice(int itemBytes) {
    replicaState.releaseSlice(itemBytes);
  }

  /** Tells later whether the replica has kept its state, and applied no entry to it since. */
  public BooleanSupplier unchangedFromNow() {
    int epochNow = epoch;
    long commitNow = commit();
    return () -> epoch == epochNow && commit() == commitNow;
  }

  /** The group is being founded or salvaged, so its state may take in what else the node knows. */
  void onNewGeneration() {}

  void onStateReplaced() {}

  /**
   * Starts a new generation of the group from whatever this replica has, as its only voter.
   *
   * @param survivors this node, and those that become learners
   */
  public void salvage(long generation, List<Long> survivors) {
    CoverageMark.SALVAGED.reached();
    raft.applyEverything();
    onNewGeneration();
    machine().salvage(generation);
    Position start = Generation.start(generation);
    List<Long> learners = survivors.stream().filter(node -> node != self).toList();
    restart(start, new Membership(start.index(), List.of(self), learners));
  }

  /**
   * Gives up the log, on the word of an owner of that generation. The events go too only if it
   * {@linkplain ReplicaState#isVouchedForBy vouches} for them, or a dump has them.
   */
  void discard(long generation) {
    CoverageMark.REPLICA_DISCARDED.reached();
    boolean keeps = !isVouchedForBy(generation) && keepEvents();
    epoch++;
    raft.discard();
    if (keeps) {
      raft.enterGeneration(generation);
    } else {
      replicaState.clear();
      onStateReplaced();
    }
  }

  final boolean isVouchedForBy(long generation) {
    return replicaState.isVouchedForBy(generation, self, log()) && !rollbackGuard().forgotten();
  }

  /**
   * Takes in the fragments that only its log has, and says whether it has events that no dump has.
   */
  boolean keepEvents() {
    return false;
  }

  void restart(Position at, Membership members) {
    epoch++;
    replicaState.everHeld = true;
    raft.begin(at, members);
  }

  void install(RaftState state) {
    epoch++;
    replicaState.everHeld = true;
    raft.install(state);
  }

  /** Whether only a checkpoint stands between this replica and its next step. */
  public boolean awaitsCheckpoint() {
    return raft.installing();
  }

  /** What must follow once a checkpoint that is cut now is durable. */
  Runnable afterCheckpoint() {
    return raft.installing() ? raft::onCheckpointed : () -> {};
  }

  public List<StoredEntry> unapplied() {
    return raft.log().between(raft.log().commit(), raft.log().lastIndex());
  }

  /**
   * Adds this replica to a checkpoint that is being cut, and adds to {@code onDurable} what must
   * follow it. Its part of the manifest can be had once its snapshot is written.
   */
  public Supplier<Manifest.Replica> save(
      IncrementalSnapshot.Save snapshot, List<Runnable> onDurable) {
    RaftState state = raft.state();
    int savedEpoch = epoch;
    Runnable then = afterCheckpoint();
    onDurable.add(
        () -> {
          if (epoch == savedEpoch) {
            then.run();
          }
        });
    List<Manifest.Place> unapplied = unapplied().stream().map(StoredEntry::place).toList();
    boolean everHeld = replicaState.everHeld;
    return () -> new Manifest.Replica(group, everHeld, state, snapshot.extents(), unapplied);
  }
}
