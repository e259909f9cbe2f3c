package org.evbuf.server.core;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.NodeSnapshot;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.config.NodeSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerLinks;
import org.evbuf.server.replica.RecoveredState;
import org.evbuf.server.request.Addressing;
import org.evbuf.server.store.DamagedDiskException;
import org.evbuf.server.store.Disk;
import org.evbuf.server.store.Superblock;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Ticks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A whole node, without sockets, files, threads or a clock of its own. One thread gives it frames,
 * ticks and the disk's callbacks, and calls {@link #flush} after each batch of them.
 *
 * <p>Any exception but a {@link MalformedException} from {@link #onFrame} is a bug, and must stop
 * the node.
 */
public final class NodeCore implements Link.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(NodeCore.class);

  private NodeState state;

  /**
   * Recovers the node from its disk, or starts a new one if the disk is all zeros.
   *
   * @param clockMs never goes back; no safety rule depends on it
   * @throws UnusableDiskException if the disk isn't one that this version can open
   */
  public NodeCore(
      NodeSettings settings,
      Disk disk,
      Link.Dialer dialer,
      LongSupplier clockMs,
      RandomGenerator random) {
    state =
        recover(
            new NodeEnvironment(
                settings,
                disk,
                new PeerLinks(settings.limits(), dialer, clockMs),
                clockMs,
                random));
  }

  private static NodeState recover(NodeEnvironment environment) {
    RecoveredState state = environment.emptyState();
    Superblock root = state.recovery.root();
    if (root == null) {
      return new ActiveNode(environment, environment.newId(), state);
    }
    try {
      state.load();
    } catch (DamagedDiskException e) {
      CoverageMark.DISK_DAMAGED.reached();
      LOG.warn("this disk can't be trusted: {}", e.getMessage());
      return new UntrustedNode(
          environment, root.nodeId(), state.recovery.highestSequence(), state.map.map());
    }
    return new ActiveNode(environment, root.nodeId(), state);
  }

  @Override
  public void onFrame(Link link, ByteBuf frame) {
    if (link.role() == Role.NODE) {
      state.onPacket(Packet.CODEC.decode(frame));
    } else {
      onCall(link, Call.CODEC.decode(frame));
    }
  }

  private void onCall(Link link, Call call) {
    if (Addressing.isForAnotherCluster(call, map())) {
      link.send(Response.CODEC, new Response(call.id(), Addressing.wrongCluster(call, map())));
      link.flush();
    } else {
      state.onCall(link, call);
    }
  }

  @Override
  public void onClosed(Link link, Link.Ending ending, String reason) {
    state.onClosed(link);
  }

  /**
   * Call every {@link Ticks#TICK_MS}. Missed ticks are not made up, so a paused node suspects
   * nobody on waking.
   */
  public void tick() {
    state.tick();
  }

  /** Ends a turn: sends what has gathered, and starts the disk on it. */
  public void flush() {
    state = state.flush();
  }

  /** When the work that the last turn held back needs another, or {@code Long.MAX_VALUE}. */
  public long dueMs() {
    return state.dueMs();
  }

  public NodeReport report() {
    return state.report();
  }

  public NodeSnapshot snapshot() {
    return state.snapshot();
  }

  /** Walks every replica's whole state, so it is for tests and not for a node under load. */
  public List<StateDigest> digests() {
    return state.digests();
  }

  /** The present term of each replica, by group. A report has that of its last entry. */
  public Map<Integer, Long> terms() {
    return state.terms();
  }

  public ClusterMap map() {
    return state.map();
  }
}
