package org.evbuf.server.peer;

/**
 * Whether one of the two links to a peer delivers, by the peer's count of the packets that it got
 * on it. An open link proves nothing: a firewall may have forgotten it, or it may have reached
 * another node. A slow link still moves the count, and so does one that the peer is slow to read.
 */
final class LinkWatch {
  static final int STALLED_MS = 3000;

  /** A link that is dialled again and again gets longer, as a large frame may need that. */
  private static final int MAX_PATIENCE_MS = 4 * STALLED_MS;

  private static final long NOT_AWAITED = Long.MAX_VALUE;

  /** Rises with each packet on the peer's link of the same kind, and while any wait to be read. */
  int received;

  private int delivered;
  private long awaitedSinceMs = NOT_AWAITED;
  private int stalledMs;
  private int redialAtStalledMs = STALLED_MS;
  private int patienceMs = STALLED_MS;
  private int sinceRedialMs;

  void onSent(long nowMs) {
    awaitedSinceMs = Math.min(awaitedSinceMs, nowMs);
  }

  void onReceipt(int count) {
    if (count != delivered) {
      delivered = count;
      restart();
    }
  }

  void restart() {
    awaitedSinceMs = NOT_AWAITED;
    stalledMs = 0;
    redialAtStalledMs = patienceMs;
  }

  /**
   * Counts time of which the peer has told, and says whether to dial again now. Word that is read
   * late may be from well before the packet was sent, and then says nothing of it.
   */
  boolean tick(int stepMs, long spokeMs) {
    stalledMs += spokeMs + PeerTable.PING_MS >= awaitedSinceMs ? stepMs : 0;
    sinceRedialMs = Math.min(sinceRedialMs + stepMs, LinkMonitor.FORGIVE_MS);
    patienceMs = sinceRedialMs == LinkMonitor.FORGIVE_MS ? STALLED_MS : patienceMs;
    if (stalledMs < redialAtStalledMs) {
      return false;
    }
    sinceRedialMs = 0;
    patienceMs = Math.min(patienceMs + STALLED_MS / 3, MAX_PATIENCE_MS);
    stalledMs = STALLED_MS;
    redialAtStalledMs = STALLED_MS + patienceMs;
    return true;
  }

  int stalledMs() {
    return stalledMs;
  }

  boolean stalled() {
    return stalledMs >= STALLED_MS;
  }
}
