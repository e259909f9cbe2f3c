package org.evbuf.server.replica;

import java.util.List;
import java.util.function.LongSupplier;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.rulings.RunPaces;

/**
 * Neighbours tell each other how far their runs have got. A node's own wide ranges come seconds
 * apart, so they would show a burst only when half of it had waited for rulings.
 */
public final class PaceGossip {
  private final LongSupplier clockMs;
  private final PeerTable peers;
  private final Replicas replicas;

  public PaceGossip(LongSupplier clockMs, PeerTable peers, Replicas replicas) {
    this.clockMs = clockMs;
    this.peers = peers;
    this.replicas = replicas;
  }

  /** Call it when heartbeats go, so that it takes no packet. */
  public void tell() {
    List<RunPaces.Reached> news = replicas.rulingRouter.paces.takeUntold();
    if (!news.isEmpty()) {
      PeerMessage message = new PeerMessage.Paces(news);
      replicas.neighbours().forEach(neighbour -> peers.send(neighbour, message));
    }
  }

  public void hear(PeerMessage.Paces message) {
    message.runs().forEach(run -> replicas.rulingRouter.paces.onHeard(run, clockMs.getAsLong()));
  }
}
