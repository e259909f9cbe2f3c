package org.evbuf.server.core;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RecentCounts;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.SalvageState;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.cluster.ControllerClient;
import org.evbuf.server.controller.GroupLosses;
import org.evbuf.server.controller.NeededDisks;
import org.evbuf.server.inspect.StoredGroups;
import org.evbuf.server.metrics.Stats;
import org.evbuf.server.peer.Marker;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.replica.RecoveredState;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.Cadence;
import org.evbuf.server.support.Refusals;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node whose disk is damaged or has been rolled back. It has forgotten promises, so it takes no
 * part in any group. Once the controller finds that every group can do without its data, it starts
 * empty, under a new identity. One that was declared lost keeps its data instead, and stays idle.
 * So does one that may have events which a salvage or a second history has gone on without.
 */
final class UntrustedNode implements NodeState {
  private static final Logger LOG = LoggerFactory.getLogger(UntrustedNode.class);
  private static final String UNTRUSTED =
      "the node's disk can't be trusted; it rejoins empty once its groups have a majority without it";

  private static final String LOST =
      "this node was declared lost, so it keeps its data and takes no part. To use its machine"
          + " again, start it on an empty folder. If a group was salvaged without it, first save its"
          + " events with evbuf dump";

  private static final String SHUT_OUT =
      "this node missed a salvage of the controller, so it keeps its data and takes no part. It may"
          + " have the only copies of events. Stop it, save them with evbuf dump, and start it on an"
          + " empty folder";

  private final NodeEnvironment environment;
  private final Packet.Sender self;
  private final long clusterId;
  private final long sequence;
  private final ClusterMap map;
  private final StoredGroups stored;
  private final List<String> addresses;
  private final Cadence asking = new Cadence(ControllerClient.SEARCH_MS);
  private final Cadence reminding = new Cadence(ControllerClient.REPORT_MS);

  private boolean mayRejoin;
  private boolean keepsEvents;
  private Optional<GroupLosses> keptFor = Optional.empty();
  private boolean declaredLost;
  private boolean shutOut;

  /** Whether the leave came from a later lineage than the map's. */
  private boolean mapOutdated;

  /**
   * Peers are told the {@code sequence}, so that an older copy of this disk can't pass for it
   * later. They are told the {@code clusterId} even if the map can't be read, since any other
   * cluster can do without this disk.
   */
  UntrustedNode(
      NodeEnvironment environment, long clusterId, long id, long sequence, ClusterMap map) {
    this.clusterId = clusterId;
    this.sequence = sequence;
    this.environment = environment;
    this.map = map;
    stored = new StoredGroups(environment.disk(), environment.settings().sizes());
    self = new Packet.Sender(id, environment.settings().address(), 0, 0);
    addresses =
        Stream.concat(
                environment.settings().seeds().stream(),
                map.nodes().stream().map(ClusterMap.Node::address))
            .filter(address -> !address.equals(self.address()))
            .distinct()
            .collect(Collectors.toCollection(ArrayList::new));
    environment.links().closeAll();
    new Marker(environment.markers().of(id)).vouchForNone();
  }

  /** It is {@code shutOut} if a node of a later lineage has said so. */
  static UntrustedNode declaredLost(
      NodeEnvironment environment, long clusterId, long id, ClusterMap map, boolean shutOut) {
    UntrustedNode node = new UntrustedNode(environment, clusterId, id, 0, map);
    node.onDeclaredLost(shutOut);
    return node;
  }

  private String whyIdle() {
    if (!declaredLost) {
      return UNTRUSTED;
    }
    return shutOut ? SHUT_OUT : LOST;
  }

  private void onDeclaredLost(boolean byLaterLineage) {
    declaredLost = true;
    shutOut = byLaterLineage;
    LOG.error(whyIdle());
  }

  @Override
  public void onPacket(Packet packet) {
    boolean later = packet.lineage() > map.lineage().id();
    if (declaredLost || packet.lineage() < map.lineage().id()) {
      return;
    } else if (packet.to() != self.id()) {
      answerReturnCheck(packet);
    } else if (packet.messages().contains(new PeerMessage.DeclaredLost())) {
      onDeclaredLost(later);
      if (later) {
        // After a restart it may reach no current node.
        environment.emptyState().recovery.recordShutOut();
      }
    } else {
      for (PeerMessage message : packet.messages()) {
        if (message instanceof PeerMessage.Rejoin leave && !mayRejoin && !stillKeeps(leave)) {
          mapOutdated = later;
          onLeave(leave);
        }
      }
      if (!addresses.contains(packet.from().address())) {
        addresses.add(packet.from().address());
      }
      if (packet.asksToCompare()) {
        send(packet.from().address(), new PeerMessage.Gone(self.id()));
      }
    }
  }

  private void answerReturnCheck(Packet packet) {
    for (PeerMessage message : packet.messages()) {
      if (message instanceof PeerMessage.AskIfCurrent question) {
        send(
            packet.from().address(),
            new PeerMessage.Current(question.number(), question.address(), false, 0));
      }
    }
  }

  /** A group's losses end with their events, so the disk is read again once they have changed. */
  private boolean stillKeeps(PeerMessage.Rejoin leave) {
    return keepsEvents && keptFor.map(leave.losses()::contains).orElse(true);
  }

  private void onLeave(PeerMessage.Rejoin leave) {
    keptFor = leave.losses().stream().filter(stored::makesUpFor).findFirst();
    keepsEvents = keptFor.isPresent() || mayHoldMoreThan(leave.generations());
    mayRejoin = !keepsEvents;
    if (keepsEvents) {
      LOG.error(
          "{}. Stop it, save them with evbuf dump, and start it on an empty folder",
          SalvageState.DISK_KEPT);
    }
  }

  private boolean mayHoldMoreThan(List<Long> generations) {
    return environment.emptyState().recovery.diverged()
        || (generations.stream().anyMatch(Generation::isOfSalvage)
            && new StoredGroups(environment.disk(), environment.settings().sizes())
                .mayHoldMoreThan(generations));
  }

  @Override
  public void onCall(Link link, Call call) {
    link.send(Response.CODEC, new Response(call.id(), replyTo(call.request())));
    link.flush();
  }

  private Reply replyTo(Request request) {
    if (!(request instanceof Request.Describe)) {
      return Refusals.elsewhere(request, new Reply.Busy(Answer.NO_MAJORITY, whyIdle()));
    }
    // By this answer the status tells it from a node that is down.
    return new Reply.Refused(Answer.DAMAGED, description());
  }

  private String description() {
    if (declaredLost) {
      return SalvageState.DISK_KEPT
          + (shutOut ? ", since it missed a salvage" : ", since it was declared lost");
    }
    return keepsEvents ? SalvageState.DISK_KEPT : UNTRUSTED;
  }

  @Override
  public void onClosed(Link link) {}

  @Override
  public void tick(long number) {
    if (!declaredLost && asking.takeTick()) {
      sendToAny(
          new PeerMessage.AskToRejoin(
              self.id(),
              self.address(),
              stored.isListed() ? List.copyOf(stored.groups()) : NeededDisks.ANY_GROUP,
              0));
    } else if (shutOut && reminding.takeTick()) {
      // The salvaged map may lack this node, and the status can name it only once it is there.
      sendToAny(new PeerMessage.ShutOut(self.id(), self.address()));
    }
  }

  private void sendToAny(PeerMessage message) {
    if (!addresses.isEmpty()) {
      send(addresses.get(environment.random().nextInt(addresses.size())), message);
    }
  }

  private void send(String address, PeerMessage message) {
    Packet packet =
        new Packet(
            self,
            clusterId,
            map.lineage().id(),
            0,
            sequence,
            0,
            NodeHealth.UNKNOWN,
            List.of(message));
    environment.links().send(address, false, packet);
  }

  @Override
  public NodeState flush() {
    environment.links().flush();
    environment.links().takeBroken();
    if (!mayRejoin) {
      return this;
    }
    LOG.warn(
        "every group has a majority without this node, so it rejoins empty, under a new identity");
    RecoveredState empty = environment.emptyState();
    empty.map.adopt(mapOutdated ? ClusterMap.NONE : map);
    return new ActiveNode(environment, environment.newId(), empty).flush();
  }

  @Override
  public NodeReport report() {
    return new NodeReport(
        clusterId,
        self.id(),
        self.address(),
        environment.settings().zone(),
        map.version(),
        new NodeReport.Gauges(
            environment.disk().sizeBytes(),
            0,
            0,
            0,
            true,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            false,
            false,
            Fitness.USUAL.atBest(Fitness.Reason.SILENT),
            List.of()),
        new Stats().counters(new Store.Activity(0, 0, 0, 0, 0)),
        List.of(),
        List.of(),
        List.of(),
        RecentCounts.NONE,
        NodeReport.Costs.NONE,
        List.of(),
        NodeReport.Kin.NONE);
  }

  @Override
  public ClusterMap map() {
    return map;
  }
}
