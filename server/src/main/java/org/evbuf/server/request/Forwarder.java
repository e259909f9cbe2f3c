package org.evbuf.server.request;

import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.session.OlderClients;
import org.evbuf.server.support.ByteLimits;

/**
 * Joins a client's link to one that this node dials for it, to a node that the client can't reach.
 * That node sees an ordinary client, with its own role and credit. Nothing is answered or repeated
 * here, and each link ends with the other.
 */
public final class Forwarder {
  private static final Reply UNHEARD =
      new Reply.Busy(Answer.NO_MAJORITY, "it hears no node at that address");

  /** Otherwise one client's link could become any number of links between nodes. */
  private static final Reply CHAINED =
      new Reply.Refused(Answer.INVALID, "a forwarded link can't be forwarded again");

  private final Link.Deputy deputy;
  private final ByteLimits limits;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Map<Link, Splice> byClient = new LinkedHashMap<>();

  public Forwarder(Link.Deputy deputy, ByteLimits limits, MapMachine cachedMap, PeerTable peers) {
    this.deputy = deputy;
    this.limits = limits;
    this.cachedMap = cachedMap;
    this.peers = peers;
  }

  /** Only other members of the cluster count, so a client can't have it dial anything else. */
  /** The peer at this address, if it is live. */
  Optional<Long> heardAt(String address) {
    return cachedMap.map().nodes().stream()
        .filter(node -> node.address().equals(address))
        .map(ClusterMap.Node::id)
        .filter(id -> id != peers.selfId() && peers.live(id))
        .findFirst();
  }

  void open(Link client, Call call, String address, Consumer<Reply> caller) {
    if (client.forwarded()) {
      caller.accept(CHAINED);
    } else if (heardAt(address).isPresent()) {
      byClient.put(client, new Splice(client, address));
      passOn(client, new Call(call.id(), call.clusterId(), address, Request.Locate.PING));
    } else {
      caller.accept(UNHEARD);
    }
  }

  /** Returns whether the link's calls are another node's. */
  boolean passOn(Link client, Call call) {
    Splice splice = byClient.isEmpty() ? null : byClient.get(client);
    if (splice != null) {
      splice.node.send(Call.CODEC, call);
      splice.node.flush();
      splice.pace();
    }
    return splice != null;
  }

  /** Call in every turn. */
  void resumeDrained() {
    if (!byClient.isEmpty()) {
      byClient.values().forEach(Splice::pace);
    }
  }

  void forget(Link client) {
    Splice splice = byClient.remove(client);
    if (splice != null) {
      splice.node.close();
    }
  }

  private final class Splice implements Link.Listener {
    final Link client;
    final Link node;

    Splice(Link client, String address) {
      this.client = client;
      node = deputy.dialFor(client.role(), address, this);
    }

    /** Neither end is read faster than the other takes it. */
    void pace() {
      client.pause(node.queuedBytes() > limits.forwardedLink());
      node.pause(client.queuedBytes() > limits.forwardedLink());
    }

    @Override
    public void onFrame(Link link, ByteBuf frame) {
      Response response = Response.CODEC.decode(frame);
      OlderClients.send(client, response.id(), response.reply());
      client.flush();
      pace();
    }

    @Override
    public void onClosed(Link link, Link.Ending ending, String reason) {
      client.close();
    }
  }
}
