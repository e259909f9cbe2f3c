package org.evbuf.server.replica;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.raft.PayloadStatus;
import org.evbuf.server.raft.RaftReplay;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.support.CoverageMark;

/** A replica of the controller's group, whose state is the map. */
public final class ControllerReplica extends Replica {
  public final RandomGenerator random;
  private final ReplicaState<MapMachine> state;
  private final MapMachine cachedMap;

  ControllerReplica(
      ReplicaEnvironment node, ReplicaState<MapMachine> state, RaftReplay<StoredEntry> replayed) {
    super(node, state, replayed);
    random = node.random();
    this.state = state;
    cachedMap = node.cachedMap();
  }

  /** The map as this replica's log has it. The node's cached map may be newer. */
  public MapMachine records() {
    return state.machine();
  }

  @Override
  public PayloadStatus payloadStatus() {
    return PayloadStatus.COMPLETE;
  }

  @Override
  long lackingDigest() {
    return 0;
  }

  /** The map has a bound of its own. */
  @Override
  public long indexBytes() {
    return 0;
  }

  @Override
  void onNewGeneration() {
    records().adopt(cachedMap.map());
  }

  /** The cached map may alone know a run, but it may also be of the history that is given up. */
  @Override
  public void salvage(long generation, List<Long> survivors) {
    if (records().partsFrom(cachedMap.map())) {
      raft.applyEverything();
      records().skipTo(cachedMap.map().version());
    }
    // The others hold no payload, so they are of no use to it.
    super.salvage(generation, List.of(self));
  }

  /** Salvages the controller, and shuts out every node but the survivors. */
  public void beginLineage(long generation, List<ClusterMap.Node> survivors, long id) {
    salvage(generation, List.of(self));
    records().beginLineage(id, nodesAfterSalvage(records().map(), survivors));
  }

  /** A survivor may have joined or moved since there was a controller to record that. */
  private List<ClusterMap.Node> nodesAfterSalvage(ClusterMap map, List<ClusterMap.Node> survivors) {
    Map<Long, ClusterMap.Node> nodes = new LinkedHashMap<>();
    map.nodes().forEach(node -> nodes.put(node.id(), absent(node)));
    for (ClusterMap.Node survivor : survivors) {
      ClusterMap.Node known = map.node(survivor.id()).orElse(survivor);
      if (!known.lost()) {
        nodes.put(known.id(), known.heardAt(survivor.address(), survivor.zone()));
      } else if (known.id() == self) {
        nodes.put(self, survivor);
      }
    }
    return List.copyOf(nodes.values());
  }

  /** One that was drained and has gone holds nothing that the status need warn of. */
  private static ClusterMap.Node absent(ClusterMap.Node node) {
    if (node.lost()) {
      return node;
    }
    return node.away() ? node.declaredLost() : node.shutOut();
  }

  @Override
  public IncomingState expectState() {
    return new Incoming();
  }

  private final class Incoming implements IncomingState {
    private final MapMachine next = state.emptyMachine();

    @Override
    public MapMachine machine() {
      return next;
    }

    @Override
    public void install(RaftState raftState) {
      CoverageMark.STATE_INSTALLED.reached();
      state.replace(next);
      ControllerReplica.this.install(raftState);
    }
  }
}
