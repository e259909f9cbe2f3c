package org.evbuf.server.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.NodeReport;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.peer.LinkMonitor;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;

/**
 * Takes reports to the controller through neighbours while the direct link fails, so that a cut
 * link is not taken for a dead node. Each node tells its peers how many hops its own reports take.
 * Only nodes that keep in touch help each other, since only they test that the other isn't sick.
 */
public final class ReportRelay {
  /** Ends the circles that reports go in while nobody reaches the controller. */
  private static final int MAX_HOPS = 4;

  /** One report has then gone unanswered, and the next is still in time. */
  private static final long DIRECT_MS = ControllerClient.REPORT_MS * 8 / 5;

  /** With fewer ways than this, one cut link may leave a node none. */
  private static final int LEAST_WAYS = 2;

  /** A node that is no neighbour, and has been asking for help from one time to the other. */
  private record Asker(long sinceMs, long lastMs) {}

  private final LongSupplier clockMs;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Replicas replicas;
  private final ControllerService service;
  private final Map<Long, Asker> askers = new HashMap<>();
  private long takenBy;
  private long takenMs = Long.MIN_VALUE / 2;
  private int turn;

  public ReportRelay(
      LongSupplier clockMs,
      MapMachine cachedMap,
      PeerTable peers,
      Replicas replicas,
      ControllerService service) {
    this.clockMs = clockMs;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.replicas = replicas;
    this.service = service;
  }

  /** The controller, which may be this node, has taken a report straight from it. */
  void onTaken(long controller) {
    takenBy = controller;
    takenMs = clockMs.getAsLong();
  }

  private boolean direct() {
    return clockMs.getAsLong() - takenMs <= DIRECT_MS;
  }

  /** The neighbours, and any others whose help it needs or who need its own. */
  public Set<Long> inTouch() {
    Set<Long> nodes = ways();
    nodes.addAll(askers.keySet());
    return nodes;
  }

  /** A new node has no neighbours, nor has any where groups have one replica. */
  private Set<Long> ways() {
    Set<Long> nodes = new TreeSet<>(replicas.neighbours());
    ClusterMap.Group controller = cachedMap.group(ClusterMap.CONTROLLER);
    if (nodes.size() < LEAST_WAYS && controller != null && !direct()) {
      nodes.addAll(controller.members().voters());
      nodes.remove(peers.selfId());
    }
    return nodes;
  }

  /** The controller offers no way round itself. */
  void tick() {
    askers.values().removeIf(asker -> clockMs.getAsLong() - asker.lastMs > LinkMonitor.LASTING_MS);
    int hops;
    if (direct()) {
      hops = takenBy == peers.selfId() ? Packet.Work.NO_WAY : 1;
    } else {
      int nearest = leastHops(linked(ways()));
      hops = nearest < MAX_HOPS ? nearest + 1 : Packet.Work.NO_WAY;
    }
    peers.setHopsToController(hops);
  }

  /**
   * A node that has lost most of its neighbours is better replaced, unless a group needs its word.
   */
  void sendRoundIfNeeded(NodeReport own) {
    if (!direct() && peers.links.linkFault() == Fitness.Reason.NONE) {
      Set<Long> ways = ways();
      if (2 * linked(ways).size() >= ways.size()
          || replicas.leading().stream().anyMatch(this::lacksOtherReporter)) {
        passOn(new PeerMessage.RelayedReport(own, 1));
      }
    }
  }

  private boolean lacksOtherReporter(Replica owned) {
    return owned.members().voters().stream()
        .noneMatch(voter -> peers.live(voter) && peers.hopsToController(voter) == 1);
  }

  void onRelayed(long from, PeerMessage.RelayedReport relayed) {
    boolean counts =
        !peers.sick(from)
            && (relayed.hops() > 1
                || replicas.neighbours().contains(from)
                || hasAskedLongEnough(from));
    if (counts && !service.onReport(relayed.report()) && relayed.hops() < MAX_HOPS) {
      passOn(new PeerMessage.RelayedReport(relayed.report(), relayed.hops() + 1));
    }
  }

  private boolean hasAskedLongEnough(long node) {
    long nowMs = clockMs.getAsLong();
    Asker asker =
        askers.merge(
            node, new Asker(nowMs, nowMs), (known, now) -> new Asker(known.sinceMs, nowMs));
    return nowMs - asker.sinceMs >= LinkMonitor.LASTING_MS;
  }

  /** The nearest neighbours take turns, as a link may have failed too lately to be known. */
  private void passOn(PeerMessage.RelayedReport relayed) {
    if (!direct()) {
      List<Long> linked = linked(ways());
      int hops = leastHops(linked);
      if (hops < MAX_HOPS) {
        List<Long> nearest =
            linked.stream().filter(node -> peers.hopsToController(node) == hops).toList();
        peers.send(nearest.get(Math.floorMod(turn++, nearest.size())), relayed);
      }
    } else if (takenBy != peers.selfId()) {
      peers.send(takenBy, relayed);
    }
  }

  private List<Long> linked(Set<Long> neighbours) {
    return neighbours.stream()
        .filter(node -> peers.live(node) && !peers.givesNoPayloads(node))
        .toList();
  }

  private int leastHops(List<Long> nodes) {
    return nodes.stream().mapToInt(peers::hopsToController).min().orElse(Packet.Work.NO_WAY);
  }
}
