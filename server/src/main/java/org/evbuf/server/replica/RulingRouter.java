package org.evbuf.server.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.evbuf.protocol.Reply;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.rulings.AwaitedGuests;
import org.evbuf.server.rulings.RunPaces;

/** Carries messages about rulings between groups' owners, which may be on one node. */
public final class RulingRouter {
  final RunPaces paces = new RunPaces();
  final AwaitedGuests guests = new AwaitedGuests();

  private final PeerTable peers;
  private final Replicas replicas;
  private final Deque<PeerMessage.OfRulings> toSelf = new ArrayDeque<>();
  private Consumer<Reply.Forecast> readouts = news -> {};

  RulingRouter(PeerTable peers, Replicas replicas) {
    this.peers = peers;
    this.replicas = replicas;
  }

  public void announceTo(Consumer<Reply.Forecast> listener) {
    readouts = listener;
  }

  void announce(Reply.Forecast news) {
    readouts.accept(news);
  }

  void send(long node, PeerMessage.OfRulings message) {
    if (node == peers.selfId()) {
      toSelf.add(message);
    } else {
      peers.send(node, message);
    }
  }

  /** A follower passes the message on to its owner, unless it has been passed on already. */
  public void onMessage(long from, PeerMessage.OfRulings message) {
    Replica replica = replicas.get(message.group());
    OwnerState owner = replica == null ? null : replicas.ownerState(replica);
    if (owner != null) {
      owner.holders.onMessage(message.message());
    } else if (replica != null
        && from == message.message().from().node()
        && !replica.leads()
        && replica.leader() != 0) {
      peers.send(replica.leader(), message);
    }
  }

  /** Has each owner send and propose what is due. */
  public void flush() {
    do {
      while (!toSelf.isEmpty()) {
        onMessage(peers.selfId(), toSelf.remove());
      }
      for (Replica replica : replicas.leading()) {
        OwnerState owner = replicas.ownerState(replica);
        if (owner != null) {
          owner.holders.flush();
        }
      }
    } while (!toSelf.isEmpty());
  }
}
