package org.evbuf.server.cluster;

import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.NodeReport;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;

/**
 * Takes reports to the controller through neighbours while the direct link fails, so that a cut
 * link is not taken for a dead node. Each node tells its peers how many hops its own reports take.
 * Only neighbours help each other, since only they keep testing that the other isn't sick.
 */
public final class ReportRelay {
  /** Ends the circles that reports go in while nobody reaches the controller. */
  private static final int MAX_HOPS = 4;

  /** One report has then gone unanswered, and the next is still in time. */
  private static final long DIRECT_MS = ControllerClient.REPORT_MS * 8 / 5;

  private final LongSupplier clockMs;
  private final PeerTable peers;
  private final Replicas replicas;
  private final ControllerService service;
  private long takenBy;
  private long takenMs = Long.MIN_VALUE / 2;
  private int turn;

  public ReportRelay(
      LongSupplier clockMs, PeerTable peers, Replicas replicas, ControllerService service) {
    this.clockMs = clockMs;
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

  /** The controller offers no way round itself. */
  void tick() {
    int hops;
    if (direct()) {
      hops = takenBy == peers.selfId() ? Packet.Work.NO_WAY : 1;
    } else {
      int nearest = leastHops(linked(replicas.neighbours()));
      hops = nearest < MAX_HOPS ? nearest + 1 : Packet.Work.NO_WAY;
    }
    peers.setHopsToController(hops);
  }

  /**
   * A node that has lost most of its neighbours is better replaced, unless a group needs its word.
   */
  void sendRoundIfNeeded(NodeReport own) {
    if (!direct() && peers.linkFault() == Fitness.Reason.NONE) {
      Set<Long> neighbours = replicas.neighbours();
      if (2 * linked(neighbours).size() >= neighbours.size()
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
        !peers.sick(from) && (relayed.hops() > 1 || replicas.neighbours().contains(from));
    if (counts && !service.onReport(relayed.report()) && relayed.hops() < MAX_HOPS) {
      passOn(new PeerMessage.RelayedReport(relayed.report(), relayed.hops() + 1));
    }
  }

  /** The nearest neighbours take turns, as a link may have failed too lately to be known. */
  private void passOn(PeerMessage.RelayedReport relayed) {
    if (!direct()) {
      List<Long> linked = linked(replicas.neighbours());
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
