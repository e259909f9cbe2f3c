package org.evbuf.server.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.server.config.NodeSettings;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;

/**
 * This node as a client of the controller: joins the cluster, keeps the cached map fresh, and sends
 * reports.
 */
public final class ControllerClient {
  /** The beat of all routine work between the nodes and the controller. */
  public static final long REPORT_MS = 1000;

  private static final long BLOCKS_MS = 5000;

  /** A node that lacks the controller or a cluster asks so often. */
  public static final long SEARCH_MS = 200;

  /** News is reported, and planned for, no sooner than this after the last time. */
  static final long SOON_MS = 50;

  /**
   * How long a newer map is waited for before asking for it, since its edit is usually on the way.
   */
  private static final long MAP_GRACE_MS = 150;

  private final NodeSettings settings;
  private final LongSupplier clockMs;
  private final RandomGenerator random;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final ControllerService service;
  private final GroupCensus census;
  private final ReportRelay relay;
  private final Supplier<NodeReport> report;
  private final Joining joining;
  private long controller;
  private String controllerAddress = "";
  private long confirmedMs;
  private long reportedMs;
  private long blocksToldMs;
  private boolean reportSoon;
  private long newerMapHolder;
  private long askForMapAtMs;

  public ControllerClient(
      NodeSettings settings,
      LongSupplier clockMs,
      RandomGenerator random,
      MapMachine cachedMap,
      PeerTable peers,
      ControllerService service,
      GroupCensus census,
      ReportRelay relay,
      Supplier<NodeReport> report) {
    this.settings = settings;
    this.clockMs = clockMs;
    this.random = random;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.service = service;
    this.census = census;
    this.relay = relay;
    this.report = report;
    joining = new Joining(settings, clockMs, cachedMap, peers, random.nextInt(1 << 16));
  }

  public void reportSoon() {
    reportSoon = true;
  }

  public void tick() {
    long nowMs = clockMs.getAsLong();
    if (cachedMap.map().clusterId() == 0) {
      joining.tick();
      return;
    }
    if (newerMapHolder != 0
        && peers.healthOf(newerMapHolder).mapVersion() <= cachedMap.map().version()) {
      newerMapHolder = 0;
    } else if (newerMapHolder != 0 && nowMs >= askForMapAtMs) {
      peers.send(newerMapHolder, new PeerMessage.WantMap(cachedMap.map().version()));
      askForMapAtMs = nowMs + REPORT_MS;
    }
    if (service.owner() != 0) {
      follow(service.owner(), peers.addressOf(service.owner()));
      confirmedMs = nowMs;
    }
    if (service.speaksForMajority()) {
      joining.inviteSeeds();
    }
    // A report that its receiver hasn't confirmed in good time may not have reached the controller.
    boolean searching =
        controller == 0
            || (confirmedMs < reportedMs && nowMs - confirmedMs > REPORT_MS + 3 * SEARCH_MS);
    if (nowMs - reportedMs
        >= (searching ? spacedMs(SEARCH_MS) : reportSoon ? spacedMs(SOON_MS) : REPORT_MS)) {
      reportedMs = nowMs;
      reportSoon = false;
      send(new PeerMessage.Report(report.get()), searching);
    }
    relay.tick();
  }

  /** It is lost unless the controller is known, and is still its group's owner. */
  public void tell(PeerMessage.OfSalvage news) {
    if (controller == peers.selfId()) {
      service.onSalvageNews(news);
    } else if (controller != 0) {
      peers.sendNow(controller, controllerAddress, false, List.of(news));
    }
  }

  public void onSalvageNews(PeerMessage.OfSalvage news) {
    service.onSalvageNews(news);
  }

  /** Whether the controller has lately answered this node. */
  boolean confirmed() {
    return controller != 0 && clockMs.getAsLong() - confirmedMs <= 2 * REPORT_MS;
  }

  /** Early reports are spaced wider in a large cluster, so that they can't swamp the controller. */
  private long spacedMs(long leastMs) {
    return Math.max(leastMs, Math.min(cachedMap.map().nodes().size() / 2, REPORT_MS));
  }

  private void send(PeerMessage.Report message, boolean searching) {
    List<PeerMessage> messages = new ArrayList<>(census.question());
    if (clockMs.getAsLong() - blocksToldMs >= BLOCKS_MS) {
      blocksToldMs = clockMs.getAsLong();
      PeerMessage.BlockProgress progress = service.ownBlockProgress();
      service.onBlockProgress(progress, service::onFinalBlocks);
      messages.add(progress);
    }
    messages.add(message);
    if (controller == peers.selfId()) {
      census.askSelf();
      if (service.onReport(message.report())) {
        relay.onTaken(controller);
      }
    } else if (controller != 0) {
      peers.sendNow(controller, controllerAddress, false, messages);
      peers.links.resetIfSilent(controller);
    }
    relay.sendRoundIfNeeded(message.report());
    if (searching) {
      List<String> addresses = new ArrayList<>(settings.seeds());
      for (long member : cachedMap.map().groups().get(ClusterMap.CONTROLLER).candidates()) {
        addresses.add(peers.addressOf(member));
      }
      peers.sendNow(0, addresses.get(random.nextInt(addresses.size())), false, messages);
    }
  }

  public void onInvitation(long from, PeerMessage.Invitation invitation) {
    if (cachedMap.map().clusterId() == 0) {
      joining.onInvitation(peers.addressOf(from), invitation);
    }
  }

  public void onMap(long from, ClusterMap map) {
    if (cachedMap.map().clusterId() == 0) {
      joining.onMap(from, map);
    } else {
      cachedMap.adopt(map);
    }
  }

  /** A node that is in no cluster says so with its empty map. */
  public void onWantMap(long from, long knownVersion) {
    List<byte[]> edits = knownVersion == 0 ? null : cachedMap.editsSince(knownVersion);
    peers.sendBulk(
        from,
        edits != null
            ? new PeerMessage.MapEdits(edits)
            : new PeerMessage.MapCopy(cachedMap.encoded()));
  }

  public void onHealth(long from, NodeHealth health) {
    if (health.mapVersion() > cachedMap.map().version()) {
      // An edit takes longer to reach more nodes.
      long graceMs = Math.max(MAP_GRACE_MS, cachedMap.map().nodes().size());
      askForMapAtMs = newerMapHolder == 0 ? clockMs.getAsLong() + graceMs : askForMapAtMs;
      newerMapHolder = from;
    } else if (health.mapVersion() == 0 && cachedMap.map().node(from).isPresent()) {
      // It lost power before it had saved the map. It asks only its seeds, which may be dead.
      onWantMap(from, 0);
    }
  }

  public void onReport(long from, NodeReport peerReport) {
    // A node that is sick to its neighbours too goes unheard, and is replaced like a dead one.
    boolean taken = !peers.sick(from) && service.onReport(peerReport);
    if (controller == peers.selfId()) {
      peers.links.probeIfAsked(from);
    }
    peers.send(
        from,
        confirmed()
            ? new PeerMessage.ControllerIs(controller, controllerAddress, taken)
            : new PeerMessage.ControllerIs(0, "", taken));
  }

  public void onRelayedReport(long from, PeerMessage.RelayedReport relayed) {
    // The neighbour may not know yet that the node is never to be heard again.
    if (!cachedMap.isLost(relayed.report().id())) {
      relay.onRelayed(from, relayed);
    }
  }

  public void onControllerIs(long from, PeerMessage.ControllerIs hint) {
    if (hint.tookReport()) {
      relay.onTaken(from);
    }
    if (hint.node() == from) {
      confirmedMs = clockMs.getAsLong();
    }
    if (hint.node() != peers.selfId() && (hint.node() != 0 || from == controller)) {
      follow(hint.node(), hint.address());
    }
  }

  private void follow(long owner, String address) {
    reportSoon |= owner != controller;
    controller = owner;
    controllerAddress = address;
  }

  public void onAskToRejoin(PeerMessage.AskToRejoin ask) {
    if (!service.onAskToRejoin(ask)
        && ask.hops() < 2
        && controller != 0
        && controller != peers.selfId()) {
      peers.sendNow(
          controller,
          controllerAddress,
          false,
          List.of(
              new PeerMessage.AskToRejoin(
                  ask.node(), ask.address(), ask.groupsOnDisk(), ask.hops() + 1)));
    }
  }

  public void onAskIfNeeded(long from, PeerMessage.AskIfNeeded ask) {
    service.answerIfOwner(ask, answer -> peers.send(from, answer));
  }

  public void onBlockProgress(long from, PeerMessage.BlockProgress progress) {
    service.onBlockProgress(progress, answer -> peers.send(from, answer));
  }

  public void onFinalBlocks(PeerMessage.FinalBlocks blocks) {
    service.onFinalBlocks(blocks);
  }

  public void onNotNeeded(PeerMessage.NotNeeded answer) {
    service.onNotNeeded(answer);
  }
}
