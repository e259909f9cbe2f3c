package org.evbuf.client.core.claim;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.evbuf.client.core.rpc.ClientContext;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a worker looks for events. It keeps long polls (watches) at a few nodes, and claims
 * where the oldest event seems to be. It runs only while some claim is waiting.
 *
 * <p>Each offer says how many other workers watch that node. A worker starts watching any node that
 * has too few, and then polls more nodes, so a lone worker soon watches them all. It stops watching
 * nodes that have many, so a big farm keeps few links. It also polls every node in slow rotation,
 * so that no event depends on those counts being right.
 */
final class NodeSelector {
  /** Enough that some node has events and that a few may fail, yet a large farm has few links. */
  private static final int MIN_WATCHED = 6;

  /** A node with fewer other watchers than this gets a watch, and suggests that others need one. */
  private static final int ENOUGH_WATCHERS = 4;

  /** A node with more other watchers than this may lose ours. */
  private static final int MANY_WATCHERS = 12;

  /** Over 1, so that a lone worker's search spreads through the cluster in a few round trips. */
  private static final int VISITS_PER_FIND = 4;

  /** A watch ends after this long, which shows a link that has died in silence. */
  private static final int PARK_MS = 3_000;

  /**
   * In a crowd the others would notice that, and renewing watches is most of an idle farm's cost.
   */
  private static final int MAX_PARK_MS = 12_000;

  /** A node without a watch is asked no more often than one with it. */
  private static final int REVISIT_MS = PARK_MS;

  /** A worker visits one more node this often, and ever more seldom in a crowd. */
  private static final int ROTATION_MS = 1_000;

  private static final int MAX_ROTATION_MS = 10_000;

  /** A link that has carried a claim stays for its verdict and the next claim. */
  private static final int IDLE_LINK_MS = 10_000;

  /** How often a watched node that doesn't answer is pinged. */
  private static final int RETRY_MS = 250;

  /** How old an offer may get while a run has a head start. In a crowd others ask meanwhile. */
  private static final int REFRESH_MS = 250;

  private final ClientContext context;
  private final NodeOffers offers;
  private final Set<NodeOffer> watched = new LinkedHashSet<>();

  /**
   * Nodes that were polled once or are no longer watched. The next {@link #look} closes their
   * links.
   */
  private final List<NodeOffer> dropped = new ArrayList<>();

  private List<NodeOffer> all = List.of();
  private @Nullable NodeOffer lastVisited;
  private int nextVisit;
  private int visitsDue;
  private long rotateAtMs = NodeOffer.LONG_AGO;
  private long firstLookMs = NodeOffer.LONG_AGO;

  NodeSelector(ClientContext context, NodeOffers offers) {
    this.context = context;
    this.offers = offers;
  }

  /** The node to claim from now, if any. */
  @Nullable NodeOffer choose(long nowMs) {
    if (offers.anyHeadStart()) {
      watched.forEach(node -> refresh(node, nowMs));
    }
    return awaitsFirstOffers(nowMs) ? null : offers.oldest(nowMs);
  }

  /** A node with a backlog holds no watch, so nothing else would tell of an event at its front. */
  private void refresh(NodeOffer node, long nowMs) {
    long periodMs = REFRESH_MS * (1L + node.watchers / ENOUGH_WATCHERS);
    if (node.asked == NodeOffer.Asked.NOTHING
        && nowMs - node.heardMs >= periodMs
        && node.claimable(nowMs)) {
      offers.poll(node);
    }
  }

  /** Otherwise a new client's first claim would go to the nearest node, not the oldest event. */
  private boolean awaitsFirstOffers(long nowMs) {
    return nowMs - firstLookMs < context.rtt.pingAfterMs()
        && watched.stream().anyMatch(node -> node.asked == NodeOffer.Asked.POLLED);
  }

  /** Asks nodes for offers, and returns when to do so again if none comes. */
  long look(int wanted, long nowMs) {
    updateWatched();
    if (firstLookMs == NodeOffer.LONG_AGO) {
      firstLookMs = nowMs;
      watched.forEach(offers::poll);
    }
    dropped.forEach(node -> disconnectIfUnused(node, nowMs));
    dropped.clear();
    if (nowMs >= rotateAtMs) {
      rotate(nowMs);
    }
    visit(nowMs);
    long againMs = awaitsFirstOffers(nowMs) ? firstLookMs + context.rtt.pingAfterMs() : rotateAtMs;
    for (NodeOffer node : watched) {
      againMs = Math.min(againMs, keepWatching(node, wanted, nowMs));
    }
    return againMs;
  }

  /** The node has answered a watch or, with {@code NOTHING}, a claim. */
  void onOffer(NodeOffer node, NodeOffer.Asked answering, long nowMs) {
    if (watched.contains(node)) {
      if (lacksWatchers(node)) {
        addVisits(VISITS_PER_FIND);
      } else if (node.watchers > MANY_WATCHERS
          && watched.size() > MIN_WATCHED
          // By chance, or all its watchers would leave together.
          && context.random.nextInt(4) == 0) {
        watched.remove(node);
        dropped.add(node);
      }
    } else if (lacksWatchers(node)) {
      watched.add(node);
      addVisits(VISITS_PER_FIND);
    } else if (answering == NodeOffer.Asked.NOTHING && !olderThanWatched(node, nowMs)) {
      node.forgetOffer();
    } else if (node.equals(lastVisited)) {
      dropped.add(node);
    }
  }

  /**
   * Whether no first poll of a usable node is outstanding, so that a claim whose wait is over may
   * end.
   */
  boolean hasPolledAll() {
    return all.stream()
        .noneMatch(
            node ->
                node.asked == NodeOffer.Asked.POLLED
                    && node.lastHeardSerial == 0
                    && node.connection.usable());
  }

  private boolean olderThanWatched(NodeOffer visited, long nowMs) {
    return watched.stream()
        .allMatch(
            node -> node.events(nowMs) == 0 || node.oldestReadyAtMs > visited.oldestReadyAtMs);
  }

  private void addVisits(int visits) {
    visitsDue = Math.min(visitsDue + visits, all.size() - watched.size());
  }

  /**
   * Follows the map, and replaces watched nodes that are down, unless too few other workers would
   * notice their return.
   */
  private void updateWatched() {
    List<NodeOffer> listed = offers.all();
    if (!listed.equals(all)) {
      // No copy, or each look would compare every node.
      all = listed;
      watched.retainAll(new HashSet<>(all));
      nextVisit = 0;
    }
    // A slow node is not replaced: when a whole farm starts at once, more links would only slow the
    // nodes further.
    if (all.size() > MIN_WATCHED) {
      watched.removeIf(node -> node.connection.down() && !lacksWatchers(node));
    }
    for (boolean evenIfDown : new boolean[] {false, true}) {
      for (int i = 0; watched.size() < MIN_WATCHED && i < all.size(); i++) {
        if (evenIfDown || !all.get(i).connection.down()) {
          watched.add(all.get(i));
        }
      }
    }
  }

  private static boolean lacksWatchers(NodeOffer node) {
    return node.lastHeardSerial > 0 && node.watchers < ENOUGH_WATCHERS;
  }

  /** The more workers there are, the less often each needs to look around. */
  private void rotate(long nowMs) {
    long watchers = watched.stream().mapToLong(node -> node.watchers).min().orElse(0);
    long periodMs = Math.min(MAX_ROTATION_MS, ROTATION_MS * (1 + watchers / MANY_WATCHERS));
    if (rotateAtMs != NodeOffer.LONG_AGO) {
      addVisits(1);
    }
    rotateAtMs = nowMs + context.jitter(periodMs);
    all.forEach(node -> disconnectIfUnused(node, nowMs));
  }

  private void disconnectIfUnused(NodeOffer node, long nowMs) {
    if (!watched.contains(node) && node.events(nowMs) == 0) {
      node.connection.disconnectIfIdleFor(IDLE_LINK_MS);
    }
  }

  private void visit(long nowMs) {
    for (int tried = 0; visitsDue > 0 && tried < all.size(); tried++) {
      NodeOffer node = all.get(nextVisit);
      nextVisit = (nextVisit + 1) % all.size();
      if (!watched.contains(node)
          && nowMs - node.askedMs >= REVISIT_MS
          && node.connection.mayTry()) {
        offers.poll(node);
        lastVisited = node;
        visitsDue--;
      }
    }
    visitsDue = 0;
  }

  /** Keeps a watch at a node that has no events, and returns when to check it again. */
  private long keepWatching(NodeOffer node, int wanted, long nowMs) {
    if (node.asked != NodeOffer.Asked.NOTHING) {
      if (nowMs < node.answerDueMs + RETRY_MS) {
        return node.answerDueMs + RETRY_MS;
      }
      node.connection.probe();
      return nowMs + RETRY_MS;
    } else if (nowMs < node.backoffUntilMs) {
      return node.backoffUntilMs;
    } else if (!node.connection.usable()) {
      node.connection.probe();
    } else if (node.events(nowMs) == 0 && node.claimsInFlight == 0) {
      // A waiting watch gives no offer until it ends, so a node that has never answered is polled
      // first.
      int waitMs =
          node.lastHeardSerial == 0
              ? 0
              : (int)
                  context.jitter(
                      Math.min(MAX_PARK_MS, PARK_MS * (1 + node.watchers / MANY_WATCHERS)));
      offers.watch(node, wanted, waitMs);
      return node.answerDueMs + RETRY_MS;
    }
    return nowMs + RETRY_MS;
  }
}
