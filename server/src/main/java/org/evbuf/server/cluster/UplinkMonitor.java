package org.evbuf.server.cluster;

import java.util.List;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.support.Ticks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has an owner resign whose entries queue for seconds on its data links, while its followers commit
 * their own groups' quickly. It can't hand over, as that waits for those very entries.
 *
 * <p>A full follower holds up commits but no link, and where all are slow no follower is quick.
 */
public final class UplinkMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(UplinkMonitor.class);

  /** A handover waits about this long for the entries under way. */
  private static final int MAX_COMMIT_LAG_MS = 1500;

  private static final int QUICK_MS = MAX_COMMIT_LAG_MS / 3;

  /** Together with that lag, long enough for a stalled link to have been dialled again. */
  private static final int PATIENCE_TICKS = 2500 / Ticks.TICK_MS;

  private final PeerTable peers;
  private final Replicas replicas;
  private long keptUpAtTick;

  public UplinkMonitor(PeerTable peers, Replicas replicas) {
    this.peers = peers;
    this.replicas = replicas;
  }

  public void tick(long ticks) {
    List<Replica> owned = replicas.held().stream().filter(Replica::leads).toList();
    peers.setCommitLagMs(owned.stream().mapToInt(UplinkMonitor::commitLagMs).max().orElse(0));
    List<Replica> lagging =
        owned.stream().filter(each -> commitLagMs(each) > MAX_COMMIT_LAG_MS).toList();
    if (lagging.isEmpty()) {
      keptUpAtTick = ticks;
    } else if (ticks - keptUpAtTick > PATIENCE_TICKS
        && lagging.stream().anyMatch(this::mayResign)) {
      LOG.warn("This node's data takes seconds to reach its peers, so it gives its groups up");
      owned.stream().filter(this::mayResign).forEach(each -> each.resign(successorsIn(each)));
      peers.onSlowUplink();
    }
  }

  private static int commitLagMs(Replica replica) {
    Leadership<?> leadership = replica.leadership();
    long ticks = leadership == null ? 0 : leadership.commitLagTicks();
    return (int) Math.min(ticks * Ticks.TICK_MS, Integer.MAX_VALUE);
  }

  private boolean mayResign(Replica replica) {
    return replica.members().isQuorum(this::isHeldUp) && !successorsIn(replica).isEmpty();
  }

  private List<Long> successorsIn(Replica replica) {
    return replica.members().voters().stream().filter(this::isHeldUp).filter(this::isFit).toList();
  }

  /** Whether the node gets this one's entries late, though its own don't wait. */
  private boolean isHeldUp(long node) {
    return node != peers.selfId()
        && peers.live(node)
        && peers.dataLinkCongested(node)
        && peers.commitLagMsOf(node) <= QUICK_MS;
  }

  /** One that has just resigned says that it is slow, so no group comes back to it. */
  private boolean isFit(long node) {
    NodeHealth health = peers.healthOf(node);
    return !health.slow() && health.load().putMs() <= QUICK_MS;
  }
}
