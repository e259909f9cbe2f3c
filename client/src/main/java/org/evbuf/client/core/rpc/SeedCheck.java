package org.evbuf.client.core.rpc;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.net.Link;

/**
 * Holds calls back unless the seeds have lately been asked whether they are still in the client's
 * cluster. Nodes that missed a forming anew would take the calls, and a link that ends in a power
 * cut gives no sign. A client that keeps calling asks ahead, so only a call after a pause waits,
 * for one round trip. An idle client asks nothing.
 */
final class SeedCheck implements DeadlineTimer.Task {
  /** How long a round's result holds: less than it takes to empty, start and form nodes. */
  private static final int VALID_MS = 3_000;

  /** That takes a large cluster longer, and its seeds have thousands of clients to answer. */
  private static final int VALID_MS_PER_NODE = 20;

  /** How long seeds that could make a majority are waited for, unless they are shaking hands. */
  private static final int WAIT_MS = 1_000;

  /** The loss of a client's only seed is a single fault, which must not stall a burst. */
  private static final int ONLY_SEED_WAIT_MS = 250;

  /** A firewall may have forgotten a link during the pause, so its silence proves nothing. */
  private static final int REDIAL_MS = WAIT_MS / 2;

  private final ClientContext context;
  private final ConnectionPool connections;
  private final Set<CoalescingTimer> waiters = new LinkedHashSet<>();

  /** The seeds that have yet to answer in this round, with the ids of their pings. */
  private final Map<NodeConnection, Long> awaited = new LinkedHashMap<>();

  private boolean asking;
  private long askedMs;
  private long validMs;
  private long validUntilMs = Long.MAX_VALUE;

  SeedCheck(ClientContext context, ConnectionPool connections) {
    this.context = context;
    this.connections = connections;
  }

  /** The seeds have only just voted on a client's first map, which counts as a round. */
  void onMap(int nodes) {
    validMs = Math.max(VALID_MS, (long) VALID_MS_PER_NODE * nodes);
    validUntilMs = Math.min(validUntilMs, context.nowMs() + validMs);
  }

  boolean confirmed(CoalescingTimer waiter) {
    long nowMs = context.nowMs();
    if (!asking && nowMs >= validUntilMs - validMs / 2) {
      renew(nowMs);
    }
    if (nowMs >= validUntilMs) {
      waiters.add(waiter);
    }
    return nowMs < validUntilMs;
  }

  /** Links to most seeds end when they are stopped, and they may soon be back. */
  void onLinkLost(NodeConnection node) {
    List<NodeConnection> seeds = connections.seeds();
    if (validMs > 0 && seeds.contains(node) && Standing.most(seeds, seed -> !seed.linked())) {
      validUntilMs = Math.min(validUntilMs, context.nowMs());
    }
  }

  @Override
  public boolean sweep(long nowMs) {
    if (nowMs >= validUntilMs && nowMs - askedMs >= REDIAL_MS) {
      for (NodeConnection seed : List.copyOf(awaited.keySet())) {
        if (seed.dialledBefore(askedMs) && seed.quietMs() >= REDIAL_MS && !seed.connecting()) {
          seed.hangUp();
        }
      }
    }
    endIfSettled();
    return asking;
  }

  @Override
  public void close() {}

  /** Seeds that have just answered other calls need no ping. */
  private void renew(long nowMs) {
    long sinceMs = nowMs - validMs / 4;
    if (Standing.most(connections.seeds(), seed -> !seed.answeredRequestSince(sinceMs))) {
      asking = true;
      askedMs = nowMs;
      connections.seeds().forEach(this::ask);
      context.deadlines.add(this);
    } else {
      validUntilMs = sinceMs + validMs;
    }
  }

  private void ask(NodeConnection seed) {
    boolean oldLink = seed.linked() || seed.dialledBefore(askedMs);
    NodeConnection.Handler handler =
        new NodeConnection.Handler() {
          @Override
          public void onReply(Reply reply) {
            awaited.remove(seed);
            endIfSettled();
          }

          @Override
          public void onLost(Link.Ending ending, String reason) {
            awaited.remove(seed);
            if (oldLink && asking && !seed.foreign() && !context.disconnected) {
              // A machine that has restarted resets the link.
              ask(seed);
            }
            endIfSettled();
          }
        };
    awaited.put(seed, seed.send(Request.Locate.PING, handler));
  }

  /** Ends the round once the seeds that are awaited can't make a majority for another cluster. */
  private void endIfSettled() {
    List<NodeConnection> seeds = connections.seeds();
    boolean late = context.nowMs() - askedMs >= (seeds.size() == 1 ? ONLY_SEED_WAIT_MS : WAIT_MS);
    boolean open =
        Standing.most(
            seeds,
            seed -> seed.foreign() || (awaited.containsKey(seed) && (!late || seed.connecting())));
    if (asking && (!open || connections.replaced() != null)) {
      asking = false;
      validUntilMs = askedMs + validMs;
      awaited.forEach(NodeConnection::forget);
      awaited.clear();
      waiters.forEach(CoalescingTimer::fireSoon);
      waiters.clear();
    }
  }
}
