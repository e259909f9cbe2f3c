package org.evbuf.server.request;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Request;
import org.evbuf.server.metrics.LateReadouts;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.session.ClientSession;

/**
 * A link that stays silent may be one that its readout has left. So the question is put again on
 * that client's other links, here and at the neighbours, which pass the answer back.
 */
public final class LagRelay {
  private final LongSupplier clockMs;
  private final PeerTable peers;
  private final OwnerAnnouncer announcer;
  private final LateReadouts readouts;

  /** The neighbours that await an answer from each link. */
  private final Map<ClientSession, Set<Long>> askers = new HashMap<>();

  public LagRelay(
      LongSupplier clockMs, PeerTable peers, OwnerAnnouncer announcer, LateReadouts readouts) {
    this.clockMs = clockMs;
    this.peers = peers;
    this.announcer = announcer;
    this.readouts = readouts;
  }

  void seek(Collection<Long> clients, Set<Long> neighbours) {
    PeerMessage.SeekReadouts question = new PeerMessage.SeekReadouts(clients.stream().toList());
    neighbours.forEach(neighbour -> peers.send(neighbour, question));
    announcer.links().stream()
        .filter(link -> clients.contains(link.client()))
        .forEach(ClientSession::askForLag);
  }

  void onMessage(long from, PeerMessage.OfReadouts message) {
    if (message instanceof PeerMessage.ReadoutsLag found) {
      readouts.onAnswer(found.answer(), clockMs.getAsLong());
    } else if (message instanceof PeerMessage.SeekReadouts question) {
      Set<Long> clients = Set.copyOf(question.clients());
      for (ClientSession link : announcer.links()) {
        if (clients.contains(link.client())) {
          askers.computeIfAbsent(link, first -> new TreeSet<>()).add(from);
          link.askForLag();
        }
      }
    }
  }

  void onAnswer(ClientSession link, Request.TellLag answer) {
    link.setClient(answer.client());
    readouts.onAnswer(answer, clockMs.getAsLong());
    Set<Long> waiting = askers.remove(link);
    if (waiting != null) {
      waiting.forEach(neighbour -> peers.send(neighbour, new PeerMessage.ReadoutsLag(answer)));
    }
  }

  void forget(ClientSession link) {
    askers.remove(link);
  }
}
