package org.evbuf.client.core.claim;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.evbuf.client.core.routing.MapIndex;
import org.evbuf.client.core.routing.MapRefresher;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.ConnectionPool;
import org.evbuf.client.core.rpc.NodeConnection;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.net.Link;
import org.jspecify.annotations.Nullable;

/**
 * Every node's offer for one queue, in a random order of this client's own, and the watches that
 * fetch them.
 */
final class NodeOffers {
  /** A node that has granted nothing would otherwise be asked again at once. */
  static final int BACKOFF_MS = 50;

  /** A small cluster is surveyed in one round trip. */
  private static final int FIRST_WAVE = 8;

  /** An event that is this much younger than another is as good to take. */
  private static final int ORDER_SLACK_MS = 500;

  /** Hears what the nodes say. */
  interface Listener {
    /** The node has made an offer, in answer to a watch or a claim. */
    void onOffer(NodeOffer node, NodeOffer.Asked answering);

    /** A request ended without an offer. */
    void onNoOffer();

    /** Asking again won't help. */
    void onRefused(Answer answer, String message);
  }

  private final Queue queue;
  private final Optional<Runs> runs;
  private final ClientContext context;
  private final ConnectionPool connections;
  private final MapRefresher maps;
  private final Listener listener;

  /**
   * The places of the nodes that may have events. A worker hears from a few of hundreds, and looks
   * for the oldest after each event.
   */
  private final BitSet offering = new BitSet();

  private List<NodeOffer> all = List.of();
  private MapIndex listed = MapIndex.NONE;
  private long serial;
  private boolean anyHeadStart;

  NodeOffers(
      Queue queue,
      Optional<Runs> runs,
      ClientContext context,
      ConnectionPool connections,
      MapRefresher maps,
      Listener listener) {
    this.queue = queue;
    this.runs = runs;
    this.context = context;
    this.connections = connections;
    this.maps = maps;
    this.listener = listener;
  }

  /** The same list for as long as the map stays the same. Newcomers get random places. */
  List<NodeOffer> all() {
    if (!listed.equals(maps.mapIndex())) {
      boolean sameNodes = listed.addresses.equals(maps.mapIndex().addresses);
      listed = maps.mapIndex();
      anyHeadStart =
          listed.map.runTable().unclosed().stream()
              .anyMatch(run -> run.settings().headStartMs() > 0);
      if (!sameNodes) {
        Map<String, NodeOffer> known = new HashMap<>();
        all.forEach(node -> known.put(node.connection.address, node));
        all = new ArrayList<>();
        for (String address : listed.addresses) {
          all.add(known.computeIfAbsent(address, unused -> new NodeOffer(connections.at(address))));
        }
        context.shuffle(all);
        offering.clear();
        for (int place = 0; place < all.size(); place++) {
          all.get(place).place = place;
          offering.set(place);
        }
      }
    }
    return all;
  }

  /**
   * The node that seems to have the oldest event. A stale offer can only make a node look older
   * than it is, so a node that falls behind is never passed over, however slowly it answers.
   */
  @Nullable NodeOffer oldest(long nowMs) {
    NodeOffer best = null;
    List<NodeOffer> nodes = all();
    for (int place = offering.nextSetBit(0); place >= 0; place = offering.nextSetBit(place + 1)) {
      NodeOffer node = nodes.get(place);
      if (node.events(nowMs) == 0) {
        offering.clear(place);
      } else if (node.claimable(nowMs)
          && (best == null || node.oldestReadyAtMs < best.oldestReadyAtMs)) {
        best = node;
      }
    }
    return best;
  }

  /**
   * The least age of events that a claim at this node should take, because the other nodes had
   * older ones. The node's own offer may be stale, and a claim that can come back empty is cheaper
   * than a poll before each.
   */
  long minAgeMs(NodeOffer chosen, long nowMs) {
    return offering.stream()
        .mapToObj(all::get)
        .filter(other -> !other.equals(chosen) && other.claimable(nowMs))
        .mapToLong(other -> other.heardMs - other.oldestReadyAtMs - ORDER_SLACK_MS)
        .reduce(0, Math::max);
  }

  /** Whether an open run's next event may go ahead of all that a node has offered. */
  boolean anyHeadStart() {
    return anyHeadStart;
  }

  /** The number of the last watch or claim sent. */
  long serial() {
    return serial;
  }

  long nextSerial(NodeOffer node) {
    node.lastAskedSerial = ++serial;
    return serial;
  }

  /** Asks what the node has now. */
  void poll(NodeOffer node) {
    watch(node, 1, 0);
  }

  /** Asks the node to answer once it has events. This ends any earlier watch there. */
  void watch(NodeOffer node, int wanted, int waitMs) {
    if (node.asked != NodeOffer.Asked.NOTHING) {
      node.connection.forget(node.watchId);
    }
    NodeOffer.Asked asked = waitMs == 0 ? NodeOffer.Asked.POLLED : NodeOffer.Asked.PARKED;
    long number = nextSerial(node);
    node.asked = asked;
    node.askedMs = context.nowMs();
    node.answerDueMs = node.askedMs + waitMs;
    node.watchId =
        node.connection.send(
            new Request.Watch(queue, wanted, waitMs, runs),
            new NodeConnection.Handler() {
              @Override
              public void onReply(Reply reply) {
                node.asked = NodeOffer.Asked.NOTHING;
                if (asked == NodeOffer.Asked.POLLED) {
                  onAnswer(node, node.askedMs);
                }
                if (reply instanceof Reply.Offer offer) {
                  onOffer(node, offer, number, asked);
                } else {
                  onOtherReply(node, reply);
                }
              }

              @Override
              public void onLost(Link.Ending ending, String reason) {
                node.asked = NodeOffer.Asked.NOTHING;
                NodeOffers.this.onLost(node, ending, reason);
              }
            });
  }

  /** A poll or a claim has been answered. */
  void onAnswer(NodeOffer node, long sentMs) {
    context.rtt.recordWorker(context.nowMs() - sentMs);
    node.answeredAfter(context.nowMs() - sentMs);
  }

  void onOffer(NodeOffer node, Reply.Offer offer, long number, NodeOffer.Asked answering) {
    node.note(offer, number, context.nowMs());
    if (node.place < all.size()) {
      offering.set(node.place);
    }
    maps.heardOfVersion(offer.mapVersion(), node.connection);
    listener.onOffer(node, answering);
    if (!offer.olderNode().isEmpty()) {
      all().stream()
          .filter(older -> older.connection.address.equals(offer.olderNode()))
          .filter(older -> older.asked == NodeOffer.Asked.NOTHING && older.connection.mayTry())
          .filter(older -> older.events(context.nowMs()) == 0)
          .forEach(this::poll);
    }
  }

  void onOtherReply(NodeOffer node, Reply reply) {
    node.declines = true;
    backOff(node);
    if (reply instanceof Reply.Refused refused) {
      listener.onRefused(refused.answer(), refused.message());
    }
  }

  void onLost(NodeOffer node, Link.Ending ending, String reason) {
    backOff(node);
    if (ending == Link.Ending.DENIED) {
      listener.onRefused(Answer.DENIED, reason);
    }
  }

  private void backOff(NodeOffer node) {
    node.forgetOffer();
    node.backoffUntilMs = context.nowMs() + context.jitter(BACKOFF_MS);
    listener.onNoOffer();
  }

  /**
   * Polls the nodes that have not been asked since a request number, in growing waves, so that a
   * search which soon finds an event opens few links.
   *
   * @return whether every node has now answered or been given up on
   */
  boolean survey(long afterSerial, long nowMs) {
    List<NodeOffer> unasked = new ArrayList<>();
    int asked = 0;
    boolean awaited = false;
    boolean waveOver = true;
    for (NodeOffer node : all()) {
      if (node.asked == NodeOffer.Asked.POLLED) {
        boolean recent = nowMs - node.askedMs < NodeConnection.OVERDUE_MS;
        waveOver &= !recent;
        awaited |= recent || node.connection.usable();
        asked++;
      } else if (answeredSince(node, afterSerial, nowMs)) {
        asked++;
      } else if (node.connection.mayTry()) {
        unasked.add(node);
      } else {
        // It was down, and is being pinged.
        awaited |= node.connection.awaited() && !node.connection.seemsFrozen();
      }
    }
    if (waveOver) {
      unasked.stream().limit(Math.max(FIRST_WAVE, 4L * asked)).forEach(this::poll);
    }
    return unasked.isEmpty() && !awaited;
  }

  private static boolean answeredSince(NodeOffer node, long afterSerial, long nowMs) {
    return node.lastHeardSerial > afterSerial
        || (node.lastAskedSerial > afterSerial
            && node.asked == NodeOffer.Asked.NOTHING
            && node.claimsInFlight == 0
            && (nowMs < node.backoffUntilMs || !node.connection.usable()));
  }

  String trouble() {
    return all().isEmpty() ? "the cluster has none" : all().get(0).connection.trouble();
  }

  /** Whether some live node has made an offer since a request number, or holds our watch. */
  boolean anyAnswers(long afterSerial) {
    return all().stream()
        .anyMatch(
            node ->
                node.connection.usable()
                    && (node.lastHeardSerial > afterSerial
                        || node.asked == NodeOffer.Asked.PARKED));
  }
}
