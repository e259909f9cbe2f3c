package org.evbuf.client.core.routing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.client.core.rpc.CoalescingTimer;
import org.evbuf.client.core.rpc.ConnectionPool;
import org.evbuf.client.core.rpc.NodeConnection;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.net.Link;

/**
 * Tracks the presumed owner of one group, and asks its replicas when that node fails or redirects.
 */
public final class OwnerLocator {
  /** Elections end within a few hundred milliseconds, and every millisecond of one is a stall. */
  private static final int EAGER_FOR_MS = 600;

  private static final int EAGER_GAP_MS = 30;
  private static final int MAX_GAP_MS = 250;
  private static final int ANNOUNCED_GAP_MS = 2_000;
  private static final int SLOW_MS = 1_000;

  private final int group;

  private final long staleAfterMs;
  private final ConnectionPool connections;
  private final MapRefresher maps;
  private final DialPacer pacer;
  private final Runnable onFound;

  /** When each node that has yet to answer was asked. */
  private final Map<NodeConnection, Long> askedMs = new HashMap<>();

  private NodeConnection owner;
  private long term;
  private boolean ownerUnknown;
  private long beganMs = CoalescingTimer.NEVER;
  private long nextRoundMs = Long.MIN_VALUE;

  /** When the replicas that announce their groups are next asked all the same. */
  private long nextCheckMs = Long.MIN_VALUE;

  private long announcedMs = Long.MIN_VALUE / 2;

  /** {@code onFound} hears whenever there may be somewhere new to send. */
  OwnerLocator(
      int group,
      NodeConnection guess,
      long timeoutMs,
      ConnectionPool connections,
      MapRefresher maps,
      DialPacer pacer,
      Runnable onFound) {
    this.group = group;
    this.owner = guess;
    // A search stops when its calls time out, so under a short deadline it must refresh the map
    // sooner.
    this.staleAfterMs = Math.min(EAGER_FOR_MS, timeoutMs / 2);
    this.connections = connections;
    this.maps = maps;
    this.pacer = pacer;
    this.onFound = onFound;
  }

  /** The last node thought to be the owner. */
  public NodeConnection owner() {
    return owner;
  }

  /** Whether an owner is known, and answers. */
  public boolean found() {
    return !ownerUnknown && owner.usable() && !pacer.holds(owner);
  }

  /**
   * Whether the owner may be slow but is not known to be down. Under load even pings take a while.
   */
  boolean ownerIsUp() {
    return !isLost() && owner.quietMs() < SLOW_MS;
  }

  private boolean isLost() {
    return ownerUnknown || owner.down();
  }

  public String trouble() {
    if (ownerUnknown) {
      return "group " + group + " has no owner";
    }
    return ownerIsUp() && owner.usable()
        ? "group "
            + group
            + " gave no result in time. Its owner "
            + owner.address
            + " answers, and may be waiting for another node"
        : "group " + group + " was last owned by " + owner.trouble();
  }

  /** The node has just served the group. */
  void servedBy(NodeConnection connection) {
    if (!connection.equals(owner) || ownerUnknown) {
      owner = connection;
      ownerUnknown = false;
      onFound.run();
    }
  }

  /** The node has said unasked that it owns the group. */
  void onAnnouncement(NodeConnection node, Reply.Owns owns, long nowMs) {
    announcedMs = nowMs;
    onHint(node, new Reply.Owner(owns.term(), owns.node(), node.address));
  }

  /** Follows a node's hint about the owner, if its term is newer or the node names itself. */
  void onHint(NodeConnection from, Reply.Owner hint) {
    boolean itself = hint.address().equals(from.address);
    if (from.equals(owner) && !itself && !ownerUnknown) {
      ownerUnknown = true;
      nextRoundMs = Long.MIN_VALUE;
    }
    // A node that names itself is believed even at an older term, which a salvaged group may have.
    if (!hint.address().isEmpty() && (hint.term() > term || (itself && !found()))) {
      term = hint.term();
      NodeConnection named = connections.at(hint.address());
      named.allowRedial();
      if (pacer.holds(named) || (pacer.holdsRedial(named) && !named.equals(owner))) {
        // Renewals may be following their group, and can't wait for a turn to dial.
        named.probe();
      }
      maps.heardOfNode(hint.node(), from);
      servedBy(named);
    }
  }

  /** Asks the group's replicas if it is time to, and returns when it next will be. */
  long search(long nowMs) {
    if (pacer.holds(owner)) {
      pacer.await(owner, onFound);
      return CoalescingTimer.NEVER;
    }
    beganMs = Math.min(beganMs, nowMs);
    if (nowMs >= nextRoundMs) {
      long elapsedMs = nowMs - beganMs;
      nextRoundMs = nowMs + gapMs(elapsedMs);
      boolean eager = elapsedMs < EAGER_FOR_MS;
      boolean checks = !eager && isLost() && nowMs >= nextCheckMs;
      if (eager || checks) {
        nextCheckMs = nowMs + (eager ? 0 : Math.min(ANNOUNCED_GAP_MS, elapsedMs));
      }
      List<String> replicas = maps.replicasOf(group);
      for (String address : replicas) {
        NodeConnection replica = connections.at(address);
        // While the owner may be merely slow, ask only one follower at a time.
        if (isWorthAsking(replica, checks)
            && (!found()
                || askedMs.values().stream().allMatch(sinceMs -> unanswered(sinceMs, nowMs)))) {
          ask(replica, nowMs);
        }
      }
      // One that has announced the group since it started may serve it without a further word.
      if (eager || nowMs - announcedMs <= owner.announcingMs() || isWorthAsking(owner, checks)) {
        ask(owner, nowMs);
      }
      if (replicas.isEmpty() || (elapsedMs >= staleAfterMs && !found())) {
        maps.suspectStale();
      }
    }
    return nextRoundMs;
  }

  /**
   * Hundreds of readouts miss an owner at once, and after a restart of all nodes they miss every
   * owner. Their questions would hold up the elections, so a node that announces its groups is only
   * checked now and then, and not for an owner that is merely late. The controller announces
   * nothing.
   */
  private boolean isWorthAsking(NodeConnection replica, boolean checks) {
    return group == ClusterMap.CONTROLLER
        || !replica.announcesGroups()
        || (checks && replica.announcingMs() >= ANNOUNCED_GAP_MS);
  }

  private static long gapMs(long elapsedMs) {
    return elapsedMs < EAGER_FOR_MS
        ? Math.min(EAGER_GAP_MS, 10 + elapsedMs / 4)
        : Math.min(MAX_GAP_MS, elapsedMs / 8);
  }

  private static boolean unanswered(long askedMs, long nowMs) {
    return nowMs - askedMs > Request.AwaitOwner.WAIT_MS * 3 / 2;
  }

  /** Nothing is overdue any more, so the next search starts eagerly. */
  void reset() {
    beganMs = CoalescingTimer.NEVER;
  }

  /**
   * Long-polls a node for a change of owner, unless it has such a poll already or is itself the
   * presumed owner and still usable.
   */
  private void ask(NodeConnection connection, long nowMs) {
    Long sinceMs = askedMs.get(connection);
    if (sinceMs != null) {
      if (unanswered(sinceMs, nowMs)) {
        connection.probe();
      }
      return;
    }
    if (!connection.mayTry() || (connection.equals(owner) && found())) {
      return;
    }
    if (pacer.holdsRedial(connection)) {
      pacer.await(connection, onFound);
      return;
    }
    askedMs.put(connection, nowMs);
    connection.send(
        new Request.AwaitOwner(group, term),
        new NodeConnection.Handler() {
          @Override
          public void onReply(Reply reply) {
            askedMs.remove(connection);
            if (reply instanceof Reply.Owner hint) {
              onHint(connection, hint);
            } else if (reply instanceof Reply.Refused refused
                && refused.answer() == Answer.WRONG_CLUSTER
                && !found()) {
              // The cluster has been replaced. Send the calls to this node, whose refusal ends
              // them.
              servedBy(connection);
            }
          }

          @Override
          public void onLost(Link.Ending ending, String reason) {
            askedMs.remove(connection);
          }
        });
  }
}
