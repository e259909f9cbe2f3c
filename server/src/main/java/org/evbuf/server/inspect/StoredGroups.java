package org.evbuf.server.inspect;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.config.DumpReceipt;
import org.evbuf.server.controller.GroupLosses;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.StoredEvents;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.replica.RecoveredState;
import org.evbuf.server.store.DamagedDiskException;
import org.evbuf.server.store.Disk;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.server.store.Superblock;

/**
 * Reads a stopped node's replicas one at a time, and writes nothing. So the heap holds only one
 * group's index, and damage to that costs no other group.
 */
public final class StoredGroups {
  /**
   * What the disk holds of one group.
   *
   * @param events those that the intact parts of its checkpoint and of the log have
   * @param dropped the puts and keeps that it has dropped from the group's log
   * @param damage why the events are not all there, or empty
   * @param receipt what a dump of them earns
   * @param committed the places in its log that are known to be committed
   */
  public record Group(
      Optional<StoredEvents> events,
      Optional<DroppedEvents> dropped,
      String damage,
      DumpReceipt receipt,
      List<Position> committed) {
    private static Group unreadable(String damage) {
      return new Group(Optional.empty(), Optional.empty(), damage, DumpReceipt.NONE, List.of());
    }
  }

  private record Loaded(RecoveredState state, boolean hasCheckpoint, String damage) {}

  private final Disk disk;
  private final StoreSizes sizes;
  private final SortedSet<Integer> groups = new TreeSet<>();
  private final long nodeId;
  private final Loaded common;

  /** Throws {@link org.evbuf.server.store.UnusableDiskException}. */
  public StoredGroups(Disk disk, StoreSizes sizes) {
    this.disk = disk;
    this.sizes = sizes;
    common =
        load(
            group -> {
              groups.add(group);
              return group == ClusterMap.CONTROLLER;
            });
    groups.remove(ClusterMap.CONTROLLER);
    Superblock root = common.state.recovery.root();
    nodeId = root == null ? 0 : root.nodeId();
  }

  public long nodeId() {
    return nodeId;
  }

  public SortedSet<Integer> groups() {
    return groups;
  }

  /** What is wrong with the list of groups, the map or the log, or empty. */
  public String damage() {
    return common.damage;
  }

  /** Takes one of the {@link #groups}. */
  public Group read(int group) {
    Loaded whole = load(each -> each == group);
    if (whole.hasCheckpoint) {
      return read(group, whole);
    }
    try {
      return read(
          group,
          load(each -> each == group, state -> state.loadIntactChunks(common.state.map.map())));
    } catch (RuntimeException e) {
      // What is left of an index need not hold together, and that must cost no other group.
      return Group.unreadable(whole.damage + ", and its rest is of no use: " + e);
    }
  }

  private Group read(int group, Loaded loaded) {
    RecoveredState.Replica<EventMachine> replica = loaded.state.eventReplicas.get(group);
    if (!loaded.hasCheckpoint || replica == null) {
      return Group.unreadable(loaded.damage);
    }
    EventMachine machine = replica.replicaState().machine();
    Set<Command.Key> undecided = StoredEvents.undecidedIn(machine);
    DumpReceipt receipt = loaded.state.prepareDump();
    machine.followMap(common.state.map.map());
    StoredEvents events = new StoredEvents(machine, loaded.state.recovery);
    events.noteUndecided(undecided);
    loaded.state.unapplied(group).forEach(entry -> events.noteUnapplied(entry.command));
    return new Group(
        Optional.of(events),
        Optional.of(
            new DroppedEvents(
                loaded.state.dropped.all(), loaded.state.recovery, common.state.map.map())),
        loaded.damage,
        loaded.damage.isEmpty() ? receipt : DumpReceipt.NONE,
        loaded.state.committed(group));
  }

  /**
   * Whether the disk, as it reads now, has a fragment or a committed entry that its group lacks.
   * One that can't say what it has may, since a read error can pass.
   */
  public boolean makesUpFor(GroupLosses losses) {
    Group own = read(losses.group());
    StoredEvents events = own.events.orElse(null);
    return events == null
        ? !isListed() || groups.contains(losses.group())
        : (losses.forks().stream().anyMatch(fork -> own.committed.stream().anyMatch(fork::leftOut))
            || losses.fragments().stream()
                .anyMatch(lost -> events.hasIntact(lost.run(), lost.event(), lost.subdetector())));
  }

  /**
   * Whether the disk may have events that a salvage has gone on without. What can't be read counts
   * as such, since a read error may pass.
   *
   * @param generations by group: the one whose owner has let this node go
   */
  public boolean mayHoldMoreThan(List<Long> generations) {
    if (groups.tailSet(generations.size()).stream().anyMatch(this::mayHoldEvents)) {
      // A salvaged controller has forgotten that group, so no owner has spoken for it.
      return true;
    }
    return IntStream.range(0, generations.size())
        .filter(
            group ->
                group != ClusterMap.CONTROLLER && Generation.isOfSalvage(generations.get(group)))
        .anyMatch(
            group ->
                !isListed()
                    || (groups.contains(group) && mayHoldMore(group, generations.get(group))));
  }

  /** Whether its {@link #groups} are known. */
  public boolean isListed() {
    return common.hasCheckpoint || !groups.isEmpty();
  }

  private boolean mayHoldEvents(int group) {
    Group stored = read(group);
    return !stored.damage.isEmpty()
        || stored.events.stream().anyMatch(each -> !each.held().isEmpty());
  }

  private boolean mayHoldMore(int group, long generation) {
    Loaded loaded = load(each -> each == group);
    RecoveredState.Replica<EventMachine> replica = loaded.state.eventReplicas.get(group);
    if (replica == null) {
      return true;
    } else if (replica.replicaState().isVouchedForBy(generation, nodeId, replica.raft().log())) {
      return false;
    } else if (!loaded.hasCheckpoint
        || (!loaded.damage.isEmpty() && replica.raft().log().lastIndex() > 0)) {
      return true;
    }
    loaded.state.takeInUnapplied(replica);
    return replica.replicaState().machine().queries().heldEvents() > 0;
  }

  private Loaded load(IntPredicate wanted) {
    return load(wanted, RecoveredState::loadCheckpoint);
  }

  private Loaded load(IntPredicate wanted, Consumer<RecoveredState> loadCheckpoint) {
    RecoveredState state =
        new RecoveredState(new Recovery(disk, sizes).forRescue(), () -> 0, wanted);
    boolean hasCheckpoint = false;
    try {
      if (state.recovery.root() != null) {
        loadCheckpoint.accept(state);
        hasCheckpoint = true;
        state.recovery.replay(state::replay);
      }
      return new Loaded(state, hasCheckpoint, state.recovery.damage());
    } catch (DamagedDiskException e) {
      return new Loaded(state, hasCheckpoint, String.valueOf(e.getMessage()));
    }
  }
}
