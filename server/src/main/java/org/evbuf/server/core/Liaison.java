package org.evbuf.server.core;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;

/**
 * This node's dealings with the cluster at large: joining it, keeping its map fresh, and reporting
 * to the controller.
 */
final class Liaison {
  private static final long REPORT_MS = 1000;
  private static final long SEARCH_MS = 200;
  private static final long SOON_MS = 50;

  /**
   * How long a newer map is waited for before asking for it, since its edit is usually on the way.
   */
  private static final long MAP_GRACE_MS = 150;

  private static final long MAP_RETRY_MS = 1000;

  private final Shared node;
  private final ControllerDesk desk;
  private final Supplier<NodeReport> report;
  private long controller;
  private String controllerAddress = "";
  private long confirmedMs;
  private long reportedMs;
  private boolean reportSoon;
  private long newerMapHolder;
  private long askForMapAtMs;
  private int guesses;

  Liaison(Shared node, ControllerDesk desk, Supplier<NodeReport> report) {
    this.node = node;
    this.desk = desk;
    this.report = report;
    guesses = node.random().nextInt(1 << 16);
  }

  void reportSoon() {
    reportSoon = true;
  }

  void tick() {
    long nowMs = node.nowMs();
    if (node.map().clusterId() == 0) {
      join(nowMs);
      return;
    }
    if (newerMapHolder != 0
        && node.peers().vitalsOf(newerMapHolder).mapVersion() <= node.map().version()) {
      newerMapHolder = 0;
    } else if (newerMapHolder != 0 && nowMs >= askForMapAtMs) {
      node.peers().send(newerMapHolder, new PeerMessage.WantMap(node.map().version()));
      askForMapAtMs = nowMs + MAP_RETRY_MS;
    }
    if (desk.owner() != 0) {
      follow(desk.owner(), node.peers().addressOf(desk.owner()));
      confirmedMs = nowMs;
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
  }

  /** However large the cluster, its hurry must not swamp a controller that is already behind. */
  private long spacedMs(long leastMs) {
    return Math.max(leastMs, Math.min(node.map().nodes().size() / 2, REPORT_MS));
  }

  private void join(long nowMs) {
    List<String> seeds = node.settings().seeds();
    if (nowMs - reportedMs >= SEARCH_MS && !seeds.isEmpty()) {
      reportedMs = nowMs;
      for (int asked = 0; asked < Math.min(3, seeds.size()); asked++) {
        node.peers()
            .sendNow(
                0, seeds.get(guesses++ % seeds.size()), false, List.of(new PeerMessage.WantMap(0)));
      }
    }
  }

  private void send(PeerMessage.Report message, boolean searching) {
    if (controller == node.self()) {
      desk.onReport(message.report());
    } else if (controller != 0) {
      node.peers().sendNow(controller, controllerAddress, false, List.of(message));
      node.peers().resetIfSilent(controller);
    }
    if (searching) {
      List<String> addresses = new ArrayList<>(node.settings().seeds());
      for (long member : node.map().groups().get(ClusterMap.CONTROLLER).candidates()) {
        addresses.add(node.peers().addressOf(member));
      }
      node.peers()
          .sendNow(
              0, addresses.get(node.random().nextInt(addresses.size())), false, List.of(message));
    }
  }

  void onWantMap(long from, long knownVersion) {
    List<byte[]> edits = node.cachedMap().editsSince(knownVersion);
    node.peers()
        .sendBulk(
            from,
            edits != null
                ? new PeerMessage.MapEdits(edits)
                : new PeerMessage.MapCopy(node.cachedMap().encoded()));
  }

  void onVitals(long from, Vitals vitals) {
    if (vitals.mapVersion() > node.map().version()) {
      // An edit takes longer to reach more nodes.
      long graceMs = Math.max(MAP_GRACE_MS, node.map().nodes().size());
      askForMapAtMs = newerMapHolder == 0 ? node.nowMs() + graceMs : askForMapAtMs;
      newerMapHolder = from;
    }
  }

  void onReport(long from, NodeReport peerReport) {
    desk.onReport(peerReport);
    boolean known = node.nowMs() - confirmedMs <= 2 * REPORT_MS;
    node.peers()
        .send(
            from,
            known
                ? new PeerMessage.ControllerIs(controller, controllerAddress)
                : new PeerMessage.ControllerIs(0, ""));
  }

  void onControllerIs(long from, PeerMessage.ControllerIs hint) {
    if (hint.node() == from) {
      confirmedMs = node.nowMs();
    }
    if (hint.node() != node.self() && (hint.node() != 0 || from == controller)) {
      follow(hint.node(), hint.address());
    }
  }

  private void follow(long owner, String address) {
    reportSoon |= owner != controller;
    controller = owner;
    controllerAddress = address;
  }

  void onAskToRejoin(PeerMessage.AskToRejoin ask) {
    if (!desk.onAskToRejoin(ask)
        && ask.hops() < 2
        && controller != 0
        && controller != node.self()) {
      node.peers()
          .sendNow(
              controller,
              controllerAddress,
              false,
              List.of(new PeerMessage.AskToRejoin(ask.node(), ask.address(), ask.hops() + 1)));
    }
  }
}
