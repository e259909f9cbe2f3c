package org.evbuf.server.cluster;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.Reply;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;

/**
 * Which node answers to each name in this node's seeds. An operator who forms the cluster needs to
 * know, and may be unable to resolve those names. {@link Joining} puts the question.
 */
public final class SeedAddresses {
  private final PeerTable peers;
  private final Map<String, Reply.SeedAddress> known = new LinkedHashMap<>();

  public SeedAddresses(PeerTable peers) {
    this.peers = peers;
  }

  /** The question may be this node's own, if it is among its seeds under another name. */
  public void onQuestion(long from, PeerMessage.WhoIs question) {
    if (from == peers.selfId()) {
      onAnswer(from, question.seed());
    } else {
      peers.send(from, new PeerMessage.IAm(question.seed()));
    }
  }

  public void onAnswer(long from, String seed) {
    known.put(seed, new Reply.SeedAddress(seed, peers.addressOf(from)));
  }

  List<Reply.SeedAddress> all() {
    return List.copyOf(known.values());
  }
}
