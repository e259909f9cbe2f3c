package org.evbuf.server.inspect;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Limits;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.Remains;
import org.evbuf.server.events.Sweep;
import org.evbuf.server.raft.RaftLog;
import org.evbuf.server.replica.RecoveredState;
import org.evbuf.server.replica.StoredEntry;
import org.evbuf.server.store.DamagedDiskException;
import org.evbuf.server.store.Disk;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.server.store.Superblock;

/**
 * What a stopped node's disk holds, with every payload checked against its hash.
 *
 * @param damage what makes the disk untrustworthy, or empty; damaged payloads alone don't
 */
public record DiskInspection(
    int formatVersion,
    long nodeId,
    long clusterId,
    long mapVersion,
    String damage,
    List<Replica> replicas) {

  /**
   * One replica, with the fragments of its unapplied entries, since those may have been saved.
   *
   * @param contents a hash of its fragments and keeps as of {@code appliedIndex}, in hexadecimal;
   *     empty for the controller
   * @param lackingBytes payload that it had yet to fetch from its peers
   * @param setAside it has no log any more, and keeps its events for a dump
   */
  public record Replica(
      int group,
      long term,
      long appliedIndex,
      long lastIndex,
      String contents,
      long storedBytes,
      long lackingBytes,
      long damagedFragments,
      Map<Long, Ledger> runs,
      boolean setAside) {}

  /** Reads the whole disk and writes nothing. Throws {@link UnusableDiskException}. */
  public static DiskInspection of(Disk disk, StoreSizes sizes) {
    RecoveredState state = new RecoveredState(new Recovery(disk, sizes), () -> 0);
    Superblock root = state.recovery.root();
    int format = state.recovery.format();
    if (root == null) {
      return new DiskInspection(format, 0, 0, 0, "", List.of());
    }
    try {
      state.load();
    } catch (DamagedDiskException e) {
      return new DiskInspection(
          format, root.nodeId(), root.clusterId(), 0, e.toString(), List.of());
    }
    List<Replica> replicas =
        Stream.concat(
                state.controller().stream().map(DiskInspection::inspectController),
                state.eventReplicas.values().stream().map(replica -> inspect(replica, state)))
            .filter(replica -> replica.lastIndex() > 0 || replica.setAside())
            .toList();
    return new DiskInspection(
        format, root.nodeId(), root.clusterId(), state.map.map().version(), "", replicas);
  }

  private static Replica inspectController(RecoveredState.Replica<?> replica) {
    RaftLog<StoredEntry> log = replica.raft().log();
    return new Replica(
        ClusterMap.CONTROLLER,
        log.termAt(log.lastIndex()),
        log.commit(),
        log.lastIndex(),
        "",
        0,
        0,
        0,
        Map.of(),
        false);
  }

  private static Replica inspect(
      RecoveredState.Replica<EventMachine> replica, RecoveredState state) {
    RaftLog<StoredEntry> log = replica.raft().log();
    int group = replica.replicaState().group;
    long term = log.termAt(log.lastIndex());
    EventMachine events = replica.replicaState().machine();
    String contents = HexFormat.of().toHexDigits(new Remains(events).fingerprintOfIndex());
    state.takeInUnapplied(replica);
    events.payloads().damagedCopies().trustAll();
    long storedBytes = events.payloads().storedBytes();
    long lackingBytes = events.payloads().lackingBytes();
    for (Sweep sweep = events.queries().sweep(); !sweep.done(); ) {
      sweep.step(position -> true, Integer.MAX_VALUE, Limits.MAX_BATCH_BYTES).check(state.recovery);
    }
    Map<Long, Ledger> runs = new TreeMap<>();
    events.queries().activeRuns().forEach(run -> runs.put(run, events.queries().ledger(run)));
    return new Replica(
        group,
        term,
        log.commit(),
        log.lastIndex(),
        contents,
        storedBytes,
        lackingBytes,
        events.payloads().takeDamagedFragments(),
        runs,
        log.lastIndex() == 0 && events.queries().heldEvents() > 0);
  }
}
