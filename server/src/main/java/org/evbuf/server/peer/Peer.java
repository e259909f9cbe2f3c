package org.evbuf.server.peer;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Fitness;
import org.evbuf.server.scheduler.TransitDelay;

/** What a node knows of another, and of the links between them. */
final class Peer {
  private static final long NOT_ARRIVING = Long.MAX_VALUE;

  final long id;
  final List<PeerMessage> outbox = new ArrayList<>();
  final LinkWatch control = new LinkWatch();
  final LinkWatch data = new LinkWatch();
  final LinkMeter meter = new LinkMeter();
  String address = "";
  NodeHealth health = NodeHealth.UNKNOWN;
  long heardMs = Long.MIN_VALUE / 2;

  /** The same by the time that this node has run. */
  long heardRanMs = heardMs;

  /** When it sent its newest word, by this node's clock. */
  long spokeMs = heardMs;

  /** By its clock, how far its links have been watched. */
  private long watchedMs;

  long sentMs;
  long dataSentMs;

  /** When its links are dialled afresh unless it is heard, by the time that this node has run. */
  long resetAtMs;

  long largeProbeMs;

  /** When its data link was last tried, while its data took a detour. */
  long directProbeMs;

  Packet.Work work = Packet.Work.NONE;
  boolean loggedSick;

  /** It says that its data link to this node has stalled. */
  boolean missesUs;

  TransitDelay transit = new TransitDelay();
  int transitMs;
  int dataTransitMs;

  /** When it sent the newest data that has come, by its clock. */
  long newestDataMs = Long.MIN_VALUE;

  /** When it sent that, by this node's clock. */
  private long dataSpokeMs = heardMs;

  /** When the next packet on its data link was first seen to be arriving. */
  private long arrivingSinceMs = NOT_ARRIVING;

  /** When its data link last brought anything, by the time that this node has run. */
  long dataMovedMs = Long.MIN_VALUE / 2;

  /** How long that had been on its way, at most. */
  long dataQueuedMs;

  long congestedUntilMs = Long.MIN_VALUE;

  /** See {@link Packet.Timing#yourWayMs}. */
  long wayMs = Packet.Timing.UNTIMED;

  /** It has seen this boot, and found no fault with its disk. */
  boolean vouched;

  Peer(long id) {
    this.id = id;
  }

  LinkWatch link(boolean bulk) {
    return bulk ? data : control;
  }

  /**
   * Takes the times and the word of a packet that has just been heard.
   *
   * @param unreadMs how long it may have waited for this node, which is no fault of the link
   */
  void note(Packet packet, boolean forThisNode, boolean knowsThisBoot, int unreadMs) {
    Packet.Timing timing = packet.work().timing();
    transitMs = transit.onMessage(timing.sentMs(), heardMs);
    if (packet.work().onDataLink()) {
      dataTransitMs = Math.max(0, transitMs - unreadMs);
      arrivingSinceMs = NOT_ARRIVING;
      // A link that was given up may go on delivering beside the next, and would inflate its rate.
      if (timing.sentMs() >= newestDataMs) {
        newestDataMs = timing.sentMs();
        dataSpokeMs = transit.sentAtMs(timing.sentMs(), heardMs);
        meter.onData(Packet.CODEC.size(packet), dataTransitMs, heardMs);
      }
    } else if (timing.sentMs() != 0) {
      wayMs = heardMs - timing.sentMs();
      if (knowsThisBoot && timing.yourWayMs() != Packet.Timing.UNTIMED) {
        meter.onRoundTrip(wayMs + timing.yourWayMs());
      }
    }
    // The control link has long since brought newer word than a packet from a congested link.
    if (!packet.work().onDataLink() || timing.sentMs() >= work.timing().sentMs()) {
      health = packet.health();
      work = packet.work();
      spokeMs = heardMs - transitMs;
      missesUs = forThisNode ? work.dataLinkStalled() : missesUs;
    }
  }

  /** Its data link has brought a packet or a part of one, or has some that wait to be read. */
  void onDataMoved(long nowMs, long ranMs) {
    dataMovedMs = ranMs;
    dataQueuedMs = nowMs - dataSpokeMs;
  }

  /** More has come of a large packet, which has so been held up for as long at least. */
  void onDataArriving(long nowMs, int unreadMs) {
    arrivingSinceMs = Math.min(arrivingSinceMs, nowMs);
    dataTransitMs = (int) Math.max(dataTransitMs, nowMs - arrivingSinceMs - unreadMs);
  }

  /**
   * The time that its word has covered since the last call, by its own clock. So word that is late,
   * or lies unread here, holds nothing against a link. Nor does a pause of either node.
   */
  int takeToldMs() {
    long toldMs = work.timing().sentMs() - watchedMs;
    watchedMs = work.timing().sentMs();
    return toldMs < 0 || toldMs > PeerTable.LIVE_MS ? 0 : (int) toldMs;
  }

  /** Its own verdict, and what only the links with it show, as a cut may part just two nodes. */
  Fitness fitness() {
    Fitness own = health.load().fitness();
    if (control.stalled() || data.stalled()) {
      return own.atBest(Fitness.Reason.DEAF);
    }
    return missesUs ? own.atBest(Fitness.Reason.MUTE) : own;
  }
}
