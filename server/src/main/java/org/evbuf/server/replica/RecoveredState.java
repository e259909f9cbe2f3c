package org.evbuf.server.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.config.DumpReceipt;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.Remains;
import org.evbuf.server.peer.RollbackDetector;
import org.evbuf.server.raft.RaftLog;
import org.evbuf.server.raft.RaftReplay;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.store.DamagedDiskException;
import org.evbuf.server.store.Frame;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.StateMachine;
import org.jspecify.annotations.Nullable;

/** A node's state as its disk has it: the checkpoint, with the log after it replayed. */
public final class RecoveredState {
  public record Replica<M extends StateMachine>(
      ReplicaState<M> replicaState, RaftReplay<StoredEntry> raft) {}

  public final Recovery recovery;
  public final MapMachine map;
  public final RollbackDetector rollbackDetector = new RollbackDetector();
  public final Map<Integer, Replica<EventMachine>> eventReplicas = new TreeMap<>();
  public final DroppedEntries dropped;
  private final LongSupplier clockMs;
  private final IntPredicate wanted;
  private @Nullable Replica<MapMachine> controller;
  private final Map<Integer, StrayEntries> strays = new TreeMap<>();

  /** Null unless damaged chunks are left out. It then stands in for the runs that they held. */
  private @Nullable ClusterMap runsOfPartialIndex;

  /** Whether this is the state of an earlier run, and not that of a new identity. */
  public boolean loaded;

  /** The state of a node that holds nothing. */
  public RecoveredState(Recovery recovery, LongSupplier clockMs) {
    this(recovery, clockMs, group -> true);
  }

  /**
   * One that loads only some groups, and the map only with the controller's. No node can use it.
   */
  public RecoveredState(Recovery recovery, LongSupplier clockMs, IntPredicate wanted) {
    this.wanted = wanted;
    this.recovery = recovery;
    this.clockMs = clockMs;
    map = new MapMachine(recovery.segments());
    dropped = new DroppedEntries(recovery, clockMs);
  }

  /** Reads the disk, which must not be blank. Throws {@link DamagedDiskException}. */
  public void load() {
    loadCheckpoint();
    recovery.replay(this::replay);
    long bytes =
        map.snapshotBytesWith(controller == null ? map : controller.replicaState.machine());
    for (Replica<EventMachine> replica : eventReplicas.values()) {
      // A blank replica has no state to save, unless it is outdated.
      if (replica.raft.log().lastIndex() > 0
          || replica.replicaState.machine().queries().heldEvents() > 0) {
        bytes += replica.replicaState.comingSnapshotBytes(replica.raft.log());
      }
    }
    recovery.countIndex(bytes);
  }

  /** The first half of {@link #load}. The records of the log must then be replayed, in order. */
  public void loadCheckpoint() {
    loaded = true;
    ByteBuf bytes = Unpooled.wrappedBuffer(recovery.manifest());
    Manifest manifest = Manifest.CODEC.read(bytes);
    List<Manifest.Replica> replicas =
        manifest.replicas().stream().filter(saved -> wanted.test(saved.group())).toList();
    if (wanted.test(ClusterMap.CONTROLLER)) {
      recovery.load(List.of(new Recovery.Saved(map, manifest.map())));
    }
    rollbackDetector.restore(manifest.sequences());
    recovery.load(replicas.stream().map(this::restore).toList());
    while (bytes.isReadable()) {
      Manifest.Fork saved = Manifest.Fork.CODEC.read(bytes);
      if (wanted.test(saved.group())) {
        replicaOf(saved.group(), RaftState.BLANK).raft.fork(saved.fork());
      }
    }
    dropped.restore(manifest.dropped(), wanted, recovery);
    replicas.forEach(this::replayUnapplied);
  }

  /** In place of {@link #loadCheckpoint}, for a rescue of events whose index is damaged. */
  public void loadIntactChunks(ClusterMap runs) {
    runsOfPartialIndex = runs;
    loadCheckpoint();
  }

  private Recovery.Saved restore(Manifest.Replica saved) {
    Replica<?> replica = replicaOf(saved.group(), saved.raft());
    replica.replicaState.everHeld = saved.everHeld();
    StateMachine machine = replica.replicaState.machine();
    if (runsOfPartialIndex != null && machine instanceof EventMachine events) {
      new Remains(events).assumeRunsOf(runsOfPartialIndex, saved.group());
      return new Recovery.Saved(
          events, saved.chunks().stream().filter(recovery::isIntact).toList());
    }
    return new Recovery.Saved(machine, saved.chunks());
  }

  private void replayUnapplied(Manifest.Replica saved) {
    for (Manifest.Place place : saved.unapplied()) {
      Frame frame = Frame.at(recovery.read(place.position(), place.length()), 0, place.length());
      if (frame == null || !place.matches(frame) || !isNextEntry(frame, saved.group())) {
        recovery.onDamage("an entry of group " + saved.group() + " is damaged");
      }
      if (frame != null && place.matches(frame)) {
        replay(frame, place.position());
      }
    }
  }

  /** A block that was written to the wrong place can hold another record, whole. */
  private boolean isNextEntry(Frame frame, int group) {
    return frame.head(LogRecord.CODEC) instanceof LogRecord.AnyEntry head
        && head.group() == group
        && head.index() == replicaOf(group, RaftState.BLANK).raft.log().lastIndex() + 1;
  }

  public void replay(Frame frame, long position) {
    LogRecord record = frame.head(LogRecord.CODEC);
    if (record instanceof LogRecord.AnyEntry head && wanted.test(head.group())) {
      Replica<?> replica = replicaOf(head.group(), RaftState.BLANK);
      StoredEntry entry = new StoredEntry(head, frame, position, 0, recovery.segments());
      if (recovery.damage().isEmpty()
          || (runsOfPartialIndex == null && StrayEntries.continues(replica.raft.log(), head))) {
        replica.raft.entry(
            head.index(),
            entry,
            head.commit(),
            replica.replicaState::apply,
            gone -> replica.replicaState.abandon(gone, replica.raft.log()));
      } else if (replica.raft.log().lastIndex() > 0) {
        straysOf(head.group()).add(head, entry);
      }
    } else if (record instanceof LogRecord.Vote vote && wanted.test(vote.group())) {
      replicaOf(vote.group(), RaftState.BLANK).raft.vote(vote.term(), vote.votedFor());
    } else if (record instanceof LogRecord.PeerSequences peers) {
      rollbackDetector.restore(peers.sequences());
    }
  }

  private StrayEntries straysOf(int group) {
    return strays.computeIfAbsent(group, first -> new StrayEntries());
  }

  /** How far a group has committed by its replayed log, and by the entries beyond any damage. */
  public List<RaftState.Position> committed(int group) {
    RaftLog<StoredEntry> log = replicaOf(group, RaftState.BLANK).raft.log();
    RaftState.Position replayed = new RaftState.Position(log.commit(), log.termAt(log.commit()));
    return Stream.concat(Stream.of(replayed), straysOf(group).commitsAfter(log.commit())).toList();
  }

  /** Once the log is replayed: a group's entries that the disk has and that are not applied. */
  public List<StoredEntry> unapplied(int group) {
    return straysOf(group).withUnappliedOf(replicaOf(group, RaftState.BLANK).raft.log());
  }

  /**
   * For a stopped node: adds the fragments of unapplied entries to each replica's events, and gives
   * the receipt that a dump of all those events has earned. No node can start from this afterwards.
   */
  public DumpReceipt prepareDump() {
    List<DumpReceipt.Replica> dumped = new ArrayList<>();
    eventReplicas.forEach(
        (group, replica) -> {
          Remains remains = takeInUnapplied(replica);
          if (replica.raft.log().lastIndex() == 0
              && replica.replicaState.machine().queries().heldEvents() > 0) {
            dumped.add(new DumpReceipt.Replica(group, remains.fingerprint()));
          }
        });
    return new DumpReceipt(dumped, dropped.receipt());
  }

  /** What {@link #prepareDump} does to each replica. */
  public Remains takeInUnapplied(Replica<EventMachine> replica) {
    Remains remains = new Remains(replica.replicaState.machine());
    unapplied(replica.replicaState.group)
        .forEach(entry -> remains.takeIn(entry.command, entry.valuesPosition()));
    return remains;
  }

  public Optional<Replica<MapMachine>> controller() {
    return Optional.ofNullable(controller);
  }

  private Replica<?> replicaOf(int group, RaftState ifNew) {
    if (group != ClusterMap.CONTROLLER) {
      return eventReplicas.computeIfAbsent(
          group,
          id ->
              new Replica<>(
                  ReplicaState.ofEvents(
                      id, recovery.segments(), dropped, recovery.sizes(), clockMs),
                  new RaftReplay<>(ifNew)));
    }
    if (controller == null) {
      controller =
          new Replica<>(ReplicaState.ofController(recovery.segments()), new RaftReplay<>(ifNew));
    }
    return controller;
  }
}
