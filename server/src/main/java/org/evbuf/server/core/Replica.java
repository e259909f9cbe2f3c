package org.evbuf.server.core;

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
import java.util.function.Supplier;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.Payloads;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.raft.PayloadStatus;
import org.evbuf.server.raft.RaftGroup;
import org.evbuf.server.raft.RaftHost;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.raft.RaftReplay;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.store.Frame;
import org.evbuf.server.store.Image;
import org.evbuf.server.store.LogWriter;
import org.evbuf.server.store.StateMachine;
import org.evbuf.server.support.Invariant;
import org.evbuf.server.support.Rare;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's replica of one group: joins its Raft to the shared log, the peers and its state
 * machine.
 */
final class Replica implements RaftHost<StoredEntry> {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  /** A disk that has been at one sync for this long has stalled. */
  static final long STALLED_SYNC_MS = 1000;

  private static final long DEAD_SYNC_MS = 3000;

  /** A follower or a disk is late after this many times what puts usually take, and two ticks. */
  private static final int LATE_FACTOR = 2;

  private record Proposal(long term, byte[] command, Consumer<Reply> waiter) {}

  final int group;
  final RaftGroup<StoredEntry> raft;
  private final Shared node;
  private final Contents contents;
  private final EntrySender sender;
  private final Deque<Proposal> deferred = new ArrayDeque<>();

  /** The members that need the state, for {@link StateTransfers} to take. */
  final Set<Long> needState = new LinkedHashSet<>();

  /** Rises each time the state is replaced, which outdates a checkpoint under way. */
  private int epoch;

  /** How much of what has been fetched into the present state is in a durable checkpoint. */
  private long savedFetchedBytes;

  /** Whether one of the entries that it holds back has a caller who waits for it. */
  private boolean holdsAwaited;

  Replica(Shared node, Contents contents, RaftReplay<StoredEntry> replayed) {
    this.node = node;
    this.contents = contents;
    group = contents.group;
    sender = new EntrySender(node, group);
    raft = new RaftGroup<>(node.self(), replayed, this, node.random());
  }

  StateMachine machine() {
    return contents.machine();
  }

  /** The state machine of any group but the controller's. */
  EventMachine events() {
    return (EventMachine) contents.machine();
  }

  @Override
  public boolean everHeld() {
    return contents.everHeld;
  }

  /** Whether this replica owns the group, has its current state and takes entries. */
  boolean serving() {
    Leadership<StoredEntry> leadership = raft.leadership();
    return leadership != null && leadership.serving();
  }

  /**
   * Whether an owner's disk has stalled, and stepping down would help. It wouldn't while the other
   * voters' disks are slow too, as when they share one.
   */
  boolean shouldMakeWay() {
    long syncMs = node.store().activity().runningSyncMs();
    return syncMs >= DEAD_SYNC_MS
        || (syncMs >= STALLED_SYNC_MS
            && raft.log().members().voters().stream()
                .anyMatch(
                    voter ->
                        voter != node.self()
                            && node.peers().live(voter)
                            && !node.peers().vitalsOf(voter).slow()));
  }

  /**
   * Appends a command, in the order of the calls. The replica must be {@link #serving}.
   *
   * @param waiter is called just as the entry is applied or abandoned. What it proposes in turn has
   *     no values, and is appended once Raft has returned.
   */
  <T> void propose(Codec<T> codec, T command, ByteBuf values, Consumer<Reply> waiter) {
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
  void appendDeferred() {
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
      node.pacer().onProposed(entry.bytes());
    } else {
      node.pacer().onGathered(node.nowMs());
    }
    Objects.requireNonNull(raft.leadership()).propose(entry);
  }

  /**
   * Discards the replica, and returns true, if a term shows that its group was salvaged without it.
   */
  boolean meet(long term) {
    boolean outdated =
        !raft.blank()
            && !raft.installing()
            && Generation.ofTerm(term) > Generation.ofIndex(raft.log().commit());
    if (outdated) {
      discard();
    }
    return outdated;
  }

  void onEntries(long from, PeerMessage.Entries message) {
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
        from,
        message.header(),
        terms,
        i -> follow(heads.get(i), frames.get(i), message.header().awaited()));
  }

  private @Nullable StoredEntry follow(LogRecord.AnyEntry head, Frame frame, boolean awaited) {
    boolean hasValues = frame.length() > frame.valuesOffset();
    if (hasValues
        ? !node.space().fitsAppend() || !Priority.FOLLOWING.admitted(node)
        : !node.space().fitsControl()) {
      Rare.APPEND_DROPPED_FOR_ROOM.reached();
      return null;
    }
    LogWriter log = node.store().log();
    long position = log.append(frame);
    if (head instanceof LogRecord.BareEntry) {
      Rare.BARE_ENTRY_STORED.reached();
    }
    if (awaited) {
      node.pacer().onUrgent();
    } else {
      node.pacer().onGathered(node.nowMs());
    }
    return new StoredEntry(head, frame, position, log.promise(), node.store().segments());
  }

  void flush(Pacer.Round round) {
    Leadership<StoredEntry> leadership = raft.leadership();
    if (leadership != null
        && (round == Pacer.Round.ALL || (round == Pacer.Round.AWAITED && holdsAwaited))) {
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
    StateMachine machine = contents.emptyMachine();
    fill.accept(machine);
    install(Generation.start(0), members, machine);
  }

  /** Takes an owner's state. Payloads that this replica already holds are kept. */
  void receive(Position at, Membership members, List<byte[]> pieces) {
    Rare.STATE_INSTALLED.reached();
    StateMachine machine = contents.emptyMachine();
    for (byte[] piece : pieces) {
      for (ByteBuf in = Unpooled.wrappedBuffer(piece); in.isReadable(); ) {
        machine.readItem(in);
      }
    }
    machine.received(machine());
    for (StoredEntry entry : unapplied()) {
      if (entry.hasValues() && machine instanceof EventMachine events) {
        events.keepPayloadsOf(entry.command, entry.valuesPosition());
      }
    }
    install(at, members, machine);
  }

  /** Starts a new generation of the group from whatever this replica has, as its only member. */
  void salvage(long generation) {
    Rare.SALVAGED.reached();
    raft.applyEverything();
    if (machine() instanceof MapMachine records) {
      records.adopt(node.map());
    }
    machine().salvage(generation);
    Position start = Generation.start(generation);
    restart(start, new Membership(start.index(), List.of(node.self()), List.of()));
  }

  void discard() {
    Rare.REPLICA_DISCARDED.reached();
    epoch++;
    raft.discard();
    contents.replace(contents.emptyMachine());
    savedFetchedBytes = 0;
  }

  private void install(Position at, Membership members, StateMachine machine) {
    contents.replace(machine);
    savedFetchedBytes = 0;
    restart(at, members);
  }

  private void restart(Position at, Membership members) {
    epoch++;
    contents.everHeld = true;
    raft.install(at, members);
  }

  List<StoredEntry> unapplied() {
    return raft.log().between(raft.log().commit(), raft.log().lastIndex());
  }

  /** Whether only a checkpoint stands between this replica and its next step. */
  boolean awaitsCheckpoint() {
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
   * follow it. Its part of the manifest can be had once its image is written.
   */
  Supplier<Manifest.Replica> save(Image.Save image, List<Runnable> onDurable) {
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
    boolean everHeld = contents.everHeld;
    return () -> new Manifest.Replica(group, everHeld, state, image.extents(), unapplied);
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
    node.peers().send(to, new PeerMessage.Raft(group, message));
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
  public boolean prefersAllCopiesAt(long follower) {
    return !(machine() instanceof EventMachine events)
        || (events.queries().backlogMs() > PayloadRepair.LATE_COPY_MS
            && !node.delay().pressed()
            && !shouldSpare(follower));
  }

  @Override
  public int preferenceFor(long follower) {
    // A preferred owner that follows has lent the group or just come back, and is best spared.
    int last = node.map().shape().replicas();
    int rank = rankOf(follower);
    return (rank == 0 ? last : rank) + (shouldSpare(follower) ? last : 0);
  }

  private boolean shouldSpare(long follower) {
    Vitals vitals = node.peers().vitalsOf(follower);
    return vitals.slow() || vitals.strained();
  }

  @Override
  public int lateTicks() {
    return 2 + (int) (LATE_FACTOR * node.delay().withChosenFollowersMs() / NodeCore.TICK_MS);
  }

  @Override
  public void sendState(long to) {
    needState.add(to);
  }

  @Override
  public long saveVote(long term, long votedFor) {
    node.pacer().onUrgent();
    node.store()
        .log()
        .append(LogRecord.CODEC, new LogRecord.Vote(group, term, votedFor), Unpooled.EMPTY_BUFFER);
    return node.store().log().promise();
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
    LogWriter log = node.store().log();
    long position = log.append(LogRecord.CODEC, head, values);
    return new StoredEntry(head, log.lastFrame(), position, log.promise(), node.store().segments());
  }

  @Override
  public void apply(StoredEntry entry) {
    contents.apply(entry);
  }

  @Override
  public void abandon(StoredEntry entry) {
    contents.abandon(entry);
  }

  @Override
  public long latestMark() {
    return node.store().log().mark();
  }

  @Override
  public int patienceTicks() {
    return node.peers().patience.extraTicks();
  }

  @Override
  public int rank() {
    return rankOf(node.self());
  }

  private int rankOf(long member) {
    ClusterMap.Group record = node.group(group);
    int place = record == null ? 0 : record.target().indexOf(member);
    return place < 0 ? node.map().shape().replicas() : place;
  }

  @Override
  public boolean fitToLead() {
    return node.store().activity().runningSyncMs() < STALLED_SYNC_MS;
  }

  @Override
  public boolean restarted() {
    return node.peers().restart.happened();
  }

  @Override
  public boolean restartWaitIsOver() {
    return node.peers().restart.waitIsOver();
  }

  @Override
  public boolean gone(long peer) {
    return node.peers().restart.gone(peer);
  }

  @Override
  public void onWaitGivenUp() {
    LOG.warn(
        "Group {} has waited {} s since this node's restart for its other voters, and goes on"
            + " trusting this disk",
        group,
        Restart.WAIT_S);
  }

  @Override
  public void onDiverged(long peer) {
    LOG.error(
        "Group {} has two histories: while this node was away, {} went on without entries that are"
            + " committed here, so a disk was rolled back. This copy is kept, and takes no part."
            + " See \"Two histories\" in docs/operations.md",
        group,
        node.peers().addressOf(peer));
  }
}
