package org.evbuf.client.core.rpc;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.net.Link;
import org.jspecify.annotations.Nullable;

/**
 * Holds calls back unless the seeds have lately been asked whether they are still in the client's
 * cluster. Nodes that missed a forming anew would take the calls, and a link that ends in a power
 * cut gives no sign. A client that keeps calling asks ahead, so only a call after a pause waits,
 * for one round trip. An idle client asks nothing.
 *
 * <p>Any answer of a seed counts, and half the seeds are enough. So a client that asks ahead pings
 * only as many as it lacks, and does so on a beat, when other clients wake those nodes too.
 *
 * <p>A seed that denies the client can't prove which cluster it is in. So its word stops calls only
 * until the seeds are asked again, while that of a seed which takes the link is final.
 */
final class SeedCheck implements DeadlineTimer.Task {
  /** How long a round's result holds: less than it takes to empty, start and form nodes. */
  private static final int VALID_MS = 3_000;

  /** That takes a large cluster longer, and its seeds have thousands of clients to answer. */
  private static final int VALID_MS_PER_NODE = 20;

  /** How long seeds that could make a majority are waited for, unless they are shaking hands. */
  private static final int WAIT_MS = 1_000;

  /**
   * The wait for an absent seed, and for a client's only seed, whose loss is a single fault. It
   * stalls no burst, and a seed that is up answers a dial within it.
   */
  private static final int SHORT_WAIT_MS = 250;

  /** How long calls are denied before the seeds, which may have been put right, are asked again. */
  private static final int DENIAL_MS = 1_000;

  /** A firewall may have forgotten a link during the pause, so its silence proves nothing. */
  private static final int REDIAL_MS = WAIT_MS / 2;

  /** The wait for the seeds that would make up a half, before all are asked. */
  private static final int HALF_WAIT_MS = 400;

  /** Asking so far ahead leaves both rounds their full time, before any call is held. */
  private static final int LEAD_MS = HALF_WAIT_MS + WAIT_MS + 50;

  private final ClientContext context;
  private final ConnectionPool connections;
  private final Standing standing;
  private final Set<CoalescingTimer> waiters = new LinkedHashSet<>();

  private final CoalescingTimer beat;

  /** The seeds that have yet to answer in this round, with the ids of their pings. */
  private final Map<NodeConnection, Long> awaited = new LinkedHashMap<>();

  /** When each seed last let a round's wait run out. */
  private final Map<NodeConnection, Long> missedMs = new LinkedHashMap<>();

  /** When each seed was last seen to be {@link NodeConnection#connecting}. */
  private final Map<NodeConnection, Long> shakingHandsMs = new LinkedHashMap<>();

  private List<String> retiredAddresses = List.of();
  private Reply.@Nullable Refused denial;
  private boolean asking;
  private boolean askingHalf;
  private long askedMs;

  /** The same time by {@link DeadlineTimer#listenedMs}. */
  private long askedAtListenedMs;

  private long validMs;
  private long validUntilMs = Long.MAX_VALUE;

  SeedCheck(ClientContext context, ConnectionPool connections, Standing standing) {
    this.context = context;
    this.connections = connections;
    this.standing = standing;
    this.beat = new CoalescingTimer(context.loop, this::onBeat);
  }

  void setRetiredAddresses(List<String> addresses) {
    retiredAddresses = addresses;
  }

  /** The answer to every call, if most seeds have just denied the client from another cluster. */
  Reply.@Nullable Refused denial() {
    return denial != null && context.nowMs() < validUntilMs ? denial : null;
  }

  /**
   * The seeds have only just voted on a client's first map. That counts as a round, unless one had
   * no vote because it denies the client.
   */
  void onMap(int nodes) {
    if (validMs == 0 && connections.seeds().stream().anyMatch(NodeConnection::denies)) {
      validUntilMs = context.nowMs();
    }
    validMs = Math.max(VALID_MS, (long) VALID_MS_PER_NODE * nodes);
    validUntilMs = Math.min(validUntilMs, context.nowMs() + validMs);
  }

  boolean confirmed(CoalescingTimer waiter) {
    long nowMs = context.nowMs();
    if (!asking && nowMs >= validUntilMs - LEAD_MS) {
      renew(nowMs);
    } else if (!asking && nowMs >= validUntilMs - LEAD_MS - 2 * ClientContext.BEAT_MS) {
      beat.fireBy(context.beatBy(validUntilMs - LEAD_MS));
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
    if (nowMs >= validUntilMs) {
      for (NodeConnection seed : List.copyOf(awaited.keySet())) {
        boolean stale = absent(seed) || Math.min(awaitedMs(), seed.quietMs()) >= REDIAL_MS;
        if (stale && seed.dialledBefore(askedMs) && !seed.connecting()) {
          seed.hangUp();
        }
      }
    }
    endIfSettled();
    return asking;
  }

  @Override
  public void close() {}

  private void onBeat() {
    if (!asking && denial == null && !context.closed()) {
      renew(context.nowMs());
    }
  }

  private void renew(long nowMs) {
    denial = null;
    long confirmedMs = halfAnsweredMs();
    if (confirmedMs > staleMs(nowMs)) {
      validUntilMs = confirmedMs + validMs;
    } else {
      beginRound(seedsToAskFirst(nowMs));
      context.deadlines.add(this);
    }
  }

  /** An answer from this time or before would not put off asking until the next beat. */
  private long staleMs(long nowMs) {
    return nowMs + ClientContext.BEAT_MS + LEAD_MS - validMs;
  }

  /** The latest time since which half the seeds have each answered a request. */
  private long halfAnsweredMs() {
    long[] times =
        connections.seeds().stream()
            .mapToLong(NodeConnection::lastAnsweredSentMs)
            .sorted()
            .toArray();
    return times[times.length / 2];
  }

  /** A program may list every node as a seed. The choice is random, to spread the pings. */
  private List<NodeConnection> seedsToAskFirst(long nowMs) {
    List<NodeConnection> seeds = connections.seeds();
    if (nowMs >= validUntilMs) {
      return seeds;
    }
    List<NodeConnection> stale = new ArrayList<>(seeds);
    stale.removeIf(seed -> seed.lastAnsweredSentMs() > staleMs(nowMs));
    int lacking = stale.size() - seeds.size() / 2;
    stale.removeIf(seed -> !seed.linked() || !seed.usable());
    context.shuffle(stale);
    return stale.size() >= lacking ? stale.subList(0, lacking) : seeds;
  }

  private void beginRound(List<NodeConnection> seeds) {
    forgetPings();
    asking = true;
    askingHalf = seeds.size() < connections.seeds().size();
    askedMs = context.nowMs();
    askedAtListenedMs = context.deadlines.listenedMs();
    seeds.forEach(this::ask);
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

  /** Whether it has been silent since it missed a round, or the map shows it as drained or lost. */
  private boolean absent(NodeConnection seed) {
    Long sinceMs = missedMs.get(seed);
    return retiredAddresses.contains(seed.address)
        || (sinceMs != null && !seed.heardSince(sinceMs));
  }

  private boolean late(NodeConnection node) {
    boolean brief = absent(node) || connections.seeds().size() == 1;
    return awaitedMs() >= (brief ? SHORT_WAIT_MS : WAIT_MS);
  }

  private long awaitedMs() {
    return context.deadlines.listenedMs() - askedAtListenedMs;
  }

  private boolean mayYetAnswer(NodeConnection node) {
    return awaited.containsKey(node) && (!late(node) || justShookHands(node));
  }

  /** Its ping is read only after the handshake, so the answer takes a little longer. */
  private boolean justShookHands(NodeConnection node) {
    Long seenMs = shakingHandsMs.get(node);
    return seenMs != null && context.deadlines.listenedMs() - seenMs < SHORT_WAIT_MS;
  }

  private boolean hasLeft(NodeConnection seed) {
    return (seed.foreign() || seed.deniesFromElsewhere()) && !mayYetAnswer(seed);
  }

  /** Ends the round once the seeds that are awaited can't make a majority against the client. */
  private void endIfSettled() {
    if (!asking) {
      return;
    }
    if (askingHalf) {
      endOrAskAll();
      return;
    }
    awaited.keySet().stream()
        .filter(NodeConnection::connecting)
        .forEach(seed -> shakingHandsMs.put(seed, context.deadlines.listenedMs()));
    List<NodeConnection> seeds = connections.seeds();
    boolean open =
        Standing.most(seeds, seed -> seed.foreign() || hasLeft(seed) || mayYetAnswer(seed));
    if (!open || standing.replaced() != null) {
      endRound(askedMs + validMs);
    } else if (Standing.most(seeds, this::hasLeft)) {
      String why = "most seeds refuse this client, and don't name its cluster as theirs";
      List<NodeConnection> left = seeds.stream().filter(this::hasLeft).toList();
      NodeConnection named =
          left.stream().filter(NodeConnection::mismatched).findFirst().orElse(left.get(0));
      denial =
          new Reply.Refused(
              named.mismatched() ? Answer.NO_MAJORITY : Answer.DENIED,
              why + " (" + named.lastEnding() + ")");
      endRound(context.nowMs() + DENIAL_MS);
    }
  }

  /** Half the seeds can only confirm. Anything less is for a round of all to judge. */
  private void endOrAskAll() {
    if (!awaited.isEmpty() && context.nowMs() < Math.min(askedMs + HALF_WAIT_MS, validUntilMs)) {
      return;
    }
    long confirmedMs = halfAnsweredMs();
    if (confirmedMs > staleMs(askedMs)) {
      endRound(confirmedMs + validMs);
    } else {
      beginRound(connections.seeds());
    }
  }

  private void forgetPings() {
    awaited.forEach(NodeConnection::forget);
    awaited.clear();
  }

  private void endRound(long untilMs) {
    asking = false;
    validUntilMs = untilMs;
    awaited.keySet().stream()
        .filter(this::late)
        .forEach(seed -> missedMs.put(seed, context.nowMs()));
    forgetPings();
    waiters.forEach(CoalescingTimer::fireSoon);
    waiters.clear();
  }
}
