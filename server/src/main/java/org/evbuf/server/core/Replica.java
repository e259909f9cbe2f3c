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
import org.evbuf.server.raft.Generation;
import org.evbuf.server.raft.Leadership;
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
      append(codec.encode(command), values, waiter);
    }
  }

  /** Appends what was proposed while entries were being applied. Call it in every turn. */
  void appendDeferred() {
    for (Proposal next = deferred.poll(); next != null; next = deferred.poll()) {
      if (serving() && raft.term() == next.term) {
        append(next.command, Unpooled.EMPTY_BUFFER, next.waiter);
      } else {
        next.waiter.accept(new Reply.InDoubt());
      }
    }
  }

  private void append(byte[] command, ByteBuf values, Consumer<Reply> waiter) {
    StoredEntry entry = write(raft.log().lastIndex() + 1, raft.term(), false, command, values);
    entry.waiter = waiter;
    node.pacer().onProposed(entry.bytes());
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
    List<Frame> frames = new ArrayList<>();
    List<LogRecord.Entry> heads = new ArrayList<>();
    long[] terms = new long[message.frames().size()];
    for (ByteBuf bytes : message.frames()) {
      Frame frame = Frame.at(bytes, 0, bytes.readableBytes());
      if (frame == null
          || !frame.valuesIntact()
          || !(frame.head(LogRecord.CODEC) instanceof LogRecord.Entry head)) {
        throw new MalformedException("an entry was damaged on its way");
      }
      terms[heads.size()] = head.term();
      frames.add(frame);
      heads.add(head);
    }
    raft.onAppend(from, message.header(), terms, i -> follow(heads.get(i), frames.get(i)));
  }

  private @Nullable StoredEntry follow(LogRecord.Entry head, Frame frame) {
    boolean hasValues = frame.length() > frame.valuesOffset();
    if (hasValues
        ? !node.space().fitsAppend() || node.store().backlog() > 0.8
        : !node.space().fitsControl()) {
      Rare.APPEND_DROPPED_FOR_ROOM.reached();
      return null;
    }
    LogWriter log = node.store().log();
    long position = log.append(frame);
    node.pacer().onUrgent();
    return new StoredEntry(head, frame, position, log.promise(), node.store().segments());
  }

  void flush() {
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
  }

  private void install(Position at, Membership members, StateMachine machine) {
    contents.replace(machine);
    restart(at, members);
  }

  private void restart(Position at, Membership members) {
    epoch++;
    contents.everHeld = true;
    raft.install(at, members, machine().lacksPayloads());
  }

  List<StoredEntry> unapplied() {
    return raft.log().between(raft.log().commit(), raft.log().lastIndex());
  }

  /** Whether only a checkpoint stands between this replica and its next step. */
  boolean awaitsCheckpoint() {
    return raft.installing() || (!raft.blank() && !raft.whole() && !machine().lacksPayloads());
  }

  /**
   * Adds this replica to a checkpoint that is being cut, and adds to {@code onDurable} what must
   * follow it. Its part of the manifest can be had once its image is written.
   */
  Supplier<Manifest.Replica> save(Image.Save image, List<Runnable> onDurable) {
    boolean whole = awaitsCheckpoint() && !machine().lacksPayloads();
    RaftState state = whole ? raft.state().asWhole() : raft.state();
    if (awaitsCheckpoint()) {
      int savedEpoch = epoch;
      onDurable.add(
          () -> {
            if (epoch == savedEpoch) {
              raft.onCheckpointed(whole);
            }
          });
    }
    List<Manifest.Place> unapplied =
        unapplied().stream()
            .map(entry -> new Manifest.Place(entry.position, entry.bytes()))
            .toList();
    boolean everHeld = contents.everHeld;
    return () -> new Manifest.Replica(group, everHeld, state, image.extents(), unapplied);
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
  public void sendEntries(long to, RaftMessage.Append header, List<StoredEntry> entries) {
    sender.send(to, header, entries);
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
    ClusterMap.Group record = node.group(group);
    int place = record == null ? 0 : record.target().indexOf(node.self());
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
