package org.evbuf.server.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.evbuf.protocol.ElectionStages;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.Payloads;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.FollowerPolicy;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.raft.PayloadStatus;
import org.evbuf.server.raft.RaftGroup;
import org.evbuf.server.raft.RaftHost;
import org.evbuf.server.raft.RaftLog;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.raft.RaftReplay;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.raft.RollbackGuard;
import org.evbuf.server.scheduler.Load;
import org.evbuf.server.store.Frame;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.LogWriter;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.StateMachine;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's replica of one group: joins its Raft to the shared log, the peers and its state
 * machine.
 */
public final class Replica implements RaftHost<StoredEntry> {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  /** While the farm keeps up, nearly every event is deleted sooner than this. */
  public static final long LATE_COPY_MS = 3000;

  private record Proposal(long term, byte[] command, Consumer<Reply> waiter) {}

  public final int group;
  private final RaftGroup<StoredEntry> raft;
  private final LongSupplier clockMs;
  private final Store store;
  private final Space space;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final GroupCommit groupCommit;
  private final Load load;
  private final ReplicaState replicaState;
  private final EntrySender sender;
  private final RolePolicy policy;
  private final ElectionTimer election = new ElectionTimer();
  private final Deque<Proposal> deferred = new ArrayDeque<>();

  /** The members that need the state, for {@code SnapshotTransfers} to take. */
  public final Set<Long> needState = new LinkedHashSet<>();

  /** Rises each time the state is replaced, which outdates a checkpoint under way. */
  private int epoch;

  /** How much of what has been fetched into the present state is in a durable checkpoint. */
  private long savedFetchedBytes;

  /** Whether one of the entries that it holds back has a caller who waits for it. */
  private boolean holdsAwaited;

  public Replica(
      ByteLimits limits,
      LongSupplier clockMs,
      RandomGenerator random,
      Store store,
      Space space,
      MapMachine cachedMap,
      PeerTable peers,
      GroupCommit groupCommit,
      Load load,
      ReplicaState replicaState,
      RaftReplay<StoredEntry> replayed) {
    this.clockMs = clockMs;
    this.store = store;
    this.space = space;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.groupCommit = groupCommit;
    this.replicaState = replicaState;
    group = replicaState.group;
    sender = new EntrySender(store, peers, group);
    policy = new RolePolicy(group, store, cachedMap, peers);
    this.load = load;
    raft = new RaftGroup<>(peers.selfId(), replayed, this, limits, random);
  }

  public StateMachine machine() {
    return replicaState.machine();
  }

  /** The state machine of any group but the controller's. */
  public EventMachine events() {
    return (EventMachine) replicaState.machine();
  }

  @Override
  public boolean everHeld() {
    return replicaState.everHeld;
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

  public Membership committedMembers() {
    return raft.log().committedMembers();
  }

  public RaftState raftState() {
    return raft.state();
  }

  public RollbackGuard rollbackGuard() {
    return raft.rollbackGuard();
  }

  /** Whether it has no state: it has yet to get one, or has discarded it. */
  public boolean blank() {
    return raft.blank();
  }

  /** Whether it has a new state that is not yet durable. */
  public boolean installing() {
    return raft.installing();
  }

  /** Whether the payloads that it lacks are due at once. */
  public boolean mustFetchNow() {
    return raft.mustFetchNow();
  }

  /** See {@link RaftGroup#wantsState}. */
  public boolean wantsState(long from, long leaderTerm, Position at) {
    return raft.wantsState(from, leaderTerm, at);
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

  /** See {@link ElectionTimer#observe}. */
  @Nullable ElectionStages observeElection(long nowMs) {
    return election.observe(group, raft, serving(), nowMs);
  }

  /** An owner whose disk has stalled steps down first, if another member would do better. */
  public void tick(long tick) {
    if (leads() && policy.shouldStepDown(members().voters())) {
      raft.stepDown();
    }
    raft.tick(tick);
  }

  /**
   * Appends a command, in the order of the calls. The replica must be {@link #serving}.
   *
   * @param waiter is called just as the entry is applied or abandoned. What it proposes in turn has
   *     no values, and is appended once Raft has returned.
   */
  public <T> void propose(Codec<T> codec, T command, ByteBuf values, Consumer<Reply> waiter) {
    if (raft.log().applying()) {
      Invariant.check(!values.isReadable(), "values would be kept past their turn");
      deferred.add(new Proposal(raft.term(), codec.encode(command), waiter));
    } else {
      appendDeferred();
      append(codec.encode(command), values, true, waiter);
    }
  }

  /** As {@link #propose}, for a command that nobody waits for. It goes with a later round. */
  <T> void proposeGathered(Codec<T> codec, T command, Consumer<Reply> waiter) {
    appendDeferred();
    append(codec.encode(command), Unpooled.EMPTY_BUFFER, false, waiter);
  }

  /** Appends what was proposed while entries were being applied. Call it in every turn. */
  public void appendDeferred() {
    for (Proposal next = deferred.poll(); next != null; next = deferred.poll()) {
      if (serving() && raft.term() == next.term) {
        append(next.command, Unpooled.EMPTY_BUFFER, true, next.waiter);
      } else {
        next.waiter.accept(new Reply.InDoubt());
      }
    }
  }

  private void append(byte[] command, ByteBuf values, boolean awaited, Consumer<Reply> waiter) {
    StoredEntry entry = write(raft.log().lastIndex() + 1, raft.term(), false, command, values);
    entry.waiter = waiter;
    if (awaited) {
      holdsAwaited = true;
      groupCommit.onProposed(entry.bytes());
    } else {
      groupCommit.onGathered(clockMs.getAsLong());
    }
    Objects.requireNonNull(raft.leadership()).propose(entry);
  }

  /**
   * Discards the replica, and returns true, if the term shows that its group was salvaged without
   * it.
   */
  public boolean discardIfOutdated(long term) {
    boolean outdated =
        !raft.blank()
            && !raft.installing()
            && Generation.ofTerm(term) > Generation.ofIndex(raft.log().commit());
    if (outdated) {
      discard();
    }
    return outdated;
  }

  public void onEntries(long from, PeerMessage.Entries message) {
    List<Frame> frames = Frame.allIn(message.spans());
    List<LogRecord.AnyEntry> heads = new ArrayList<>(frames.size());
    long[] terms = new long[frames.size()];
    for (Frame frame : frames) {
      if (!frame.valuesIntact()
          || !(frame.head(LogRecord.CODEC) instanceof LogRecord.AnyEntry head)) {
        throw new MalformedException("an entry was damaged on its way");
      }
      terms[heads.size()] = head.term();
      heads.add(head);
    }
    raft.onAppend(
        from, message.header(), terms, i -> follow(heads.get(i), frames.get(i), message.header()));
  }

  /**
   * A committed entry can wait for room, or be skipped by a state. The group may be blocked until
   * one that isn't committed is taken, so that one gets the last of the room.
   */
  private boolean hasRoomFor(LogRecord.AnyEntry head, Frame frame, boolean committed) {
    if (committed && !space.index.fitsPut() && isPut(head)) {
      return false;
    } else if (frame.length() == frame.valuesOffset()) {
      return space.fitsControl();
    }
    return store.takesEntries()
        && (space.fitsAppend()
            || (!committed && space.admitBlocking(group, frame.length(), clockMs.getAsLong())));
  }

  private boolean isPut(LogRecord.AnyEntry head) {
    return machine() instanceof EventMachine
        && !head.isMembership()
        && head.content().length > 0
        && EventMachine.isPut(head.content());
  }

  private @Nullable StoredEntry follow(
      LogRecord.AnyEntry head, Frame frame, RaftMessage.Append header) {
    if (!hasRoomFor(head, frame, head.index() <= header.commit())) {
      CoverageMark.APPEND_DROPPED_FOR_ROOM.reached();
      return null;
    }
    LogWriter log = store.log();
    long position = log.append(frame);
    if (head instanceof LogRecord.BareEntry) {
      CoverageMark.BARE_ENTRY_STORED.reached();
    }
    if (frame.length() > frame.valuesOffset()) {
      load.onCopy(peers.transitMsOf(raft.leader()), frame.length());
    }
    if (header.awaited()) {
      groupCommit.onUrgent();
    } else {
      groupCommit.onGathered(clockMs.getAsLong());
    }
    return new StoredEntry(head, frame, position, log.promise(), store.segments());
  }

  public void flush(GroupCommit.Round round) {
    Leadership<StoredEntry> leadership = raft.leadership();
    if (leadership != null
        && (round == GroupCommit.Round.ALL
            || (round == GroupCommit.Round.AWAITED && holdsAwaited))) {
      leadership.release();
      holdsAwaited = false;
    }
    long lostIndex = sender.takeLostIndex();
    if (lostIndex > 0 && lostIndex <= raft.log().lastIndex()) {
      raft.onEntriesLost(lostIndex);
    }
    raft.flush();
  }

  // Replacing the state. Each of these needs a checkpoint before the replica goes on.

  /** Founds the group, with the given state. */
  void found(Membership members, Consumer<StateMachine> fill) {
    StateMachine machine = replicaState.emptyMachine();
    fill.accept(machine);
    install(Generation.start(0), members, machine);
  }

  /** A state for an owner's items to be read into. */
  public StateMachine emptyMachine() {
    return replicaState.emptyMachine();
  }

  /** Takes an owner's state. Payloads that this replica already holds are kept. */
  public void receive(Position at, Membership members, StateMachine machine) {
    CoverageMark.STATE_INSTALLED.reached();
    machine.received(machine());
    for (StoredEntry entry : unapplied()) {
      if (entry.hasValues() && machine instanceof EventMachine events) {
        events.keepPayloadsOf(entry.command, entry.valuesPosition());
      }
    }
    install(at, members, machine);
  }

  /** Starts a new generation of the group from whatever this replica has, as its only member. */
  public void salvage(long generation) {
    CoverageMark.SALVAGED.reached();
    raft.applyEverything();
    if (machine() instanceof MapMachine records) {
      records.adopt(cachedMap.map());
    }
    machine().salvage(generation);
    Position start = Generation.start(generation);
    restart(start, new Membership(start.index(), List.of(peers.selfId()), List.of()));
  }

  void discard() {
    CoverageMark.REPLICA_DISCARDED.reached();
    epoch++;
    raft.discard();
    replicaState.replace(replicaState.emptyMachine());
    savedFetchedBytes = 0;
  }

  private void install(Position at, Membership members, StateMachine machine) {
    replicaState.replace(machine);
    savedFetchedBytes = 0;
    restart(at, members);
  }

  private void restart(Position at, Membership members) {
    epoch++;
    replicaState.everHeld = true;
    raft.install(at, members);
  }

  public List<StoredEntry> unapplied() {
    return raft.log().between(raft.log().commit(), raft.log().lastIndex());
  }

  /** Whether only a checkpoint stands between this replica and its next step. */
  public boolean awaitsCheckpoint() {
    return raft.installing()
        || (fetchedBytes() > savedFetchedBytes
            && raft.mustFetchNow()
            && events().payloads().lackingBytes() == 0);
  }

  private long fetchedBytes() {
    return machine() instanceof EventMachine events ? events.payloads().fetchedBytes() : 0;
  }

  /**
   * Adds this replica to a checkpoint that is being cut, and adds to {@code onDurable} what must
   * follow it. Its part of the manifest can be had once its snapshot is written.
   */
  public Supplier<Manifest.Replica> save(
      IncrementalSnapshot.Save snapshot, List<Runnable> onDurable) {
    RaftState state = raft.state();
    int savedEpoch = epoch;
    boolean installing = raft.installing();
    long fetchedBytes = fetchedBytes();
    onDurable.add(
        () -> {
          if (epoch == savedEpoch) {
            onSaved(installing, fetchedBytes);
          }
        });
    List<Manifest.Place> unapplied =
        unapplied().stream()
            .map(entry -> new Manifest.Place(entry.position, entry.bytes()))
            .toList();
    boolean everHeld = replicaState.everHeld;
    return () -> new Manifest.Replica(group, everHeld, state, snapshot.extents(), unapplied);
  }

  private void onSaved(boolean installed, long fetchedBytes) {
    boolean fetched = fetchedBytes > savedFetchedBytes;
    savedFetchedBytes = fetchedBytes;
    if (installed) {
      raft.onCheckpointed();
    } else if (fetched) {
      raft.onSavedOutsideLog();
    }
  }

  // Raft's effects.

  @Override
  public void send(long to, RaftMessage message) {
    peers.send(to, new PeerMessage.Raft(group, message));
  }

  @Override
  public boolean canSendEntries(long to) {
    return sender.canSend(to);
  }

  @Override
  public void sendEntries(
      long to, RaftMessage.Append header, List<StoredEntry> entries, long bareThrough) {
    sender.send(to, header, entries, bareThrough);
  }

  @Override
  public boolean leavingMemory(StoredEntry entry) {
    return store.segments().leavingMemory(entry.position);
  }

  @Override
  public PayloadStatus payloadStatus() {
    if (!(machine() instanceof EventMachine events)) {
      return PayloadStatus.COMPLETE;
    }
    Payloads payloads = events.payloads();
    if (payloads.repairing() || payloads.fetchedAtLastRepair() > savedFetchedBytes) {
      return PayloadStatus.REPAIRING;
    }
    return payloads.lackingBytes() > 0 || payloads.fetchedBytes() > savedFetchedBytes
        ? PayloadStatus.LATE
        : PayloadStatus.COMPLETE;
  }

  @Override
  public FollowerPolicy followerPolicy() {
    return policy;
  }

  @Override
  public int keptEntries() {
    return policy.keptEntries();
  }

  @Override
  public void sendState(long to) {
    needState.add(to);
  }

  @Override
  public long saveVote(long term, long votedFor) {
    groupCommit.onUrgent();
    store
        .log()
        .append(LogRecord.CODEC, new LogRecord.Vote(group, term, votedFor), Unpooled.EMPTY_BUFFER);
    return store.log().promise();
  }

  @Override
  public StoredEntry write(long index, long term, @Nullable Membership membership) {
    byte[] content =
        membership == null ? StoredEntry.NO_COMMAND : StoredEntry.MEMBERSHIP.encode(membership);
    return write(index, term, membership != null, content, Unpooled.EMPTY_BUFFER);
  }

  private StoredEntry write(
      long index, long term, boolean isMembership, byte[] content, ByteBuf values) {
    LogRecord.Entry head =
        new LogRecord.Entry(group, index, term, raft.log().commit(), isMembership, content);
    LogWriter log = store.log();
    long position = log.append(LogRecord.CODEC, head, values);
    return new StoredEntry(head, log.lastFrame(), position, log.promise(), store.segments());
  }

  @Override
  public void apply(StoredEntry entry) {
    replicaState.apply(entry);
    if (machine() instanceof EventMachine events) {
      space.index.onGrown(events.takeBegunBytes());
    }
  }

  @Override
  public void abandon(StoredEntry entry) {
    replicaState.abandon(entry);
  }

  @Override
  public long latestSequence() {
    return store.log().sequence();
  }

  @Override
  public int rank() {
    return policy.rankOf(peers.selfId());
  }

  @Override
  public boolean fitToLead() {
    return policy.fitToLead();
  }

  @Override
  public boolean restarted() {
    return peers.restart.happened();
  }

  @Override
  public boolean declaredLost(long peer) {
    return cachedMap.isLost(peer);
  }

  @Override
  public boolean takenOut(long peer) {
    return cachedMap.isOut(peer);
  }

  @Override
  public boolean gone(long peer) {
    return peers.restart.gone(peer);
  }

  @Override
  public void onWaitGivenUp() {
    LOG.warn(
        "Group {} goes on after this node's restart without the word of a voter that is lost, or"
            + " has been silent for {} s",
        group,
        RollbackGuard.WAIT_S);
  }

  @Override
  public void onDiverged(long peer) {
    LOG.error(
        "Group {} has two histories: while this node was away, {} went on without entries that are"
            + " committed here, so a disk was rolled back. This copy is kept, and takes no part."
            + " See \"Two histories\" in docs/operations.md",
        group,
        peers.addressOf(peer));
  }
}
