package org.evbuf.server.cluster;

import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.server.config.NodeSettings;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.controller.Planner;
import org.evbuf.server.maintenance.Checkpointer;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.support.Refusals;

/** Founds a cluster, on an operator's order. */
public final class Bootstrap {
  /** A node that has just started gives its seeds this long to tell it of a cluster. */
  private static final long LISTEN_MS = 500;

  private final NodeSettings settings;
  private final LongSupplier clockMs;
  private final RandomGenerator random;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final SeedAddresses seedAddresses;
  private final Replicas replicas;
  private final Checkpointer checkpointer;

  private final long startMs;

  public Bootstrap(
      NodeSettings settings,
      LongSupplier clockMs,
      RandomGenerator random,
      MapMachine cachedMap,
      PeerTable peers,
      SeedAddresses seedAddresses,
      Replicas replicas,
      Checkpointer checkpointer) {
    this.settings = settings;
    this.clockMs = clockMs;
    this.random = random;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.seedAddresses = seedAddresses;
    this.replicas = replicas;
    this.checkpointer = checkpointer;

    startMs = clockMs.getAsLong();
  }

  public void form(ClusterMap.Shape shape, Consumer<Reply> caller) {
    if (cachedMap.map().clusterId() != 0) {
      caller.accept(
          Refusals.invalid(
              "the node is already in cluster " + Long.toHexString(cachedMap.map().clusterId())));
    } else if (clockMs.getAsLong() - startMs < LISTEN_MS) {
      caller.accept(Refusals.STARTING);
    } else {
      ClusterMap.Node founder =
          new ClusterMap.Node(peers.selfId(), settings.address(), settings.zone(), false);
      cachedMap.adopt(Planner.found(random.nextLong(1, Long.MAX_VALUE), shape, founder));
      replicas.followMap();
      checkpointer.request(() -> caller.accept(new Reply.Done()));
    }
  }

  /** Adds what an operator needs to choose a founder, or to find survivors that have moved. */
  public Reply.Description describe(NodeReport report) {
    return new Reply.Description(report, settings.seeds(), seedAddresses.all(), peers.contacts());
  }

  public Restarts restarts() {
    return new Restarts(settings.installation(), () -> cachedMap.map().nextLevel());
  }
}
