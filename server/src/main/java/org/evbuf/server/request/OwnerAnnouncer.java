package org.evbuf.server.request;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.evbuf.protocol.Reply;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.session.ClientSession;

/**
 * Tells the readouts of each group that this node wins. Most of them then know the new owner before
 * they have a range for it, and the others send theirs again without asking anyone.
 */
public final class OwnerAnnouncer {
  private final PeerTable peers;
  private final Replicas replicas;
  private final Set<ClientSession> listeners = new LinkedHashSet<>();

  /** By group, the last term that was announced. */
  private final Map<Integer, Long> terms = new TreeMap<>();

  private Reply.Holds holds = Reply.Holds.NONE;

  public OwnerAnnouncer(PeerTable peers, Replicas replicas) {
    this.peers = peers;
    this.replicas = replicas;
  }

  /** How many clients it would tell, and so how many can send it a range at once. */
  public int listeners() {
    return listeners.size();
  }

  /** Their links. A readout greets every node, so these include those that have yet to put here. */
  public Set<ClientSession> links() {
    return Collections.unmodifiableSet(listeners);
  }

  /** Those of them that have put here. Every kind of client listens to the controller's owner. */
  public int readouts() {
    return (int) listeners.stream().filter(session -> session.hasPut).count();
  }

  /** The link has brought a put, or a greeting. */
  void subscribe(ClientSession session) {
    if (listeners.add(session)) {
      if (!holds.equals(Reply.Holds.NONE)) {
        session.announce(holds);
      }
      for (Replica replica : replicas.ofEvents()) {
        if (replica.leads()) {
          session.announce(announcementOf(replica));
        }
      }
    }
  }

  void forget(ClientSession session) {
    listeners.remove(session);
  }

  /**
   * Call in every turn. It doesn't wait for a term's first commit, as puts can travel meanwhile.
   */
  void announceNewTerms() {
    for (Replica replica : replicas.leading()) {
      if (replica instanceof EventReplica
          && replica.leads()
          && terms.getOrDefault(replica.group, 0L) != replica.term()) {
        terms.put(replica.group, replica.term());
        Reply.Owns announcement = announcementOf(replica);
        listeners.forEach(session -> session.announce(announcement));
      }
    }
  }

  /** Without this, every readout would first send its part of the range to the wrong group. */
  public void announceHolder(Reply.Forecast news) {
    listeners.stream().filter(session -> session.hasPut).forEach(each -> each.announce(news));
  }

  /** Tells every readout what must wait in it, if that has changed. */
  void announce(Reply.Holds now) {
    if (!now.equals(holds)) {
      holds = now;
      listeners.forEach(session -> session.announce(now));
    }
  }

  private Reply.Owns announcementOf(Replica replica) {
    return new Reply.Owns(replica.group, replica.term(), peers.selfId());
  }
}
