package org.evbuf.client.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.net.Link;
import org.jspecify.annotations.Nullable;

/** The client's copy of the cluster map, kept fresh from any node, never from the controller. */
final class Directory implements Sweeper.Chore {
  /** A silent node holds a fetch up this long at first, before the next is asked too. */
  private static final int HEDGE_MS = 100;

  private static final int MAX_GAP_MS = 1_000;

  /** Repair changes the map many times a second, and a stale map only costs redirects. */
  private static final int NEWS_GAP_MS = 3_000;

  private record Waiter(long deadlineMs, CompletableFuture<Atlas> result) {}

  private final Context context;
  private final Peers peers;
  private final MapCache cache;
  private final Alarm alarm;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Deque<String> untried = new ArrayDeque<>();
  private Atlas atlas = Atlas.NONE;
  private long fetchUntilMs = Long.MIN_VALUE;
  private int tries;
  private int failedTries;
  private long lastFetchMs = Long.MIN_VALUE / 2;
  private String trouble = "none answered";

  Directory(Context context, Peers peers, MapCache cache) {
    this.context = context;
    this.peers = peers;
    this.cache = cache;
    this.alarm = new Alarm(context.loop, this::tryNextNode);
  }

  Atlas atlas() {
    return atlas;
  }

  boolean hasMap() {
    return atlas.map.version() > 0;
  }

  List<String> replicasOf(int group) {
    return atlas.replicasOf(group);
  }

  /** Any map: the one in hand if there is one. */
  CompletableFuture<Atlas> known(long deadlineMs) {
    return hasMap() ? CompletableFuture.completedFuture(atlas) : fetch(deadlineMs);
  }

  /** The map, after some node has said whether it has a newer one. */
  CompletableFuture<Atlas> fetch(long deadlineMs) {
    if (context.closed()) {
      return CompletableFuture.failedFuture(Context.invalid(Context.CLOSED));
    }
    Waiter waiter = new Waiter(deadlineMs, new CompletableFuture<>());
    waiters.add(waiter);
    context.sweeper.add(this);
    begin(deadlineMs, null);
    return waiter.result;
  }

  /** Takes a node's reply to a request for a map: a newer one, its edits, or word of none. */
  Atlas install(Reply reply) {
    if (reply instanceof Reply.MapEdits newer) {
      adopt(cache.apply(atlas, newer.edits()));
    } else if (!(reply instanceof Reply.Done)) {
      adopt(cache.decode(Errand.expect(Reply.Map.class, reply).encoded()));
    }
    return atlas;
  }

  void heardOfVersion(long version, Peer from) {
    if (version > atlas.map.version()) {
      adopt(cache.last());
    }
    if (version > atlas.map.version()) {
      refresh(NEWS_GAP_MS, from);
    }
  }

  void heardOfNode(long id, Peer from) {
    if (!atlas.hasNode(id)) {
      refresh(MAX_GAP_MS, from);
    }
  }

  /** Something can't be found where the map says it is. */
  void suspectStale() {
    refresh(MAX_GAP_MS, null);
  }

  @Override
  public boolean sweep(long nowMs) {
    fail(nowMs, Answer.NO_MAJORITY, "no node gave the cluster's map (" + trouble + ")");
    return !waiters.isEmpty();
  }

  @Override
  public void close() {
    fetchUntilMs = Long.MIN_VALUE;
    fail(Alarm.NEVER, Answer.NO_MAJORITY, Context.CLOSED);
  }

  private void adopt(Atlas offered) {
    if (offered.supersedes(atlas)) {
      atlas = offered;
      context.clusterId = atlas.map.clusterId();
      peers.setClusterAddresses(atlas.addresses);
    }
  }

  private void refresh(long gapMs, @Nullable Peer from) {
    if (context.nowMs() - lastFetchMs >= gapMs) {
      begin(context.deadlineMs(), from);
    }
  }

  private boolean fetching() {
    return context.nowMs() < fetchUntilMs;
  }

  private void begin(long untilMs, @Nullable Peer from) {
    boolean begun = fetching();
    fetchUntilMs = Math.max(fetchUntilMs, untilMs);
    if (!begun) {
      lastFetchMs = context.nowMs();
      tries = 0;
      failedTries = 0;
      untried.clear();
      if (from != null) {
        untried.add(from.address);
      }
      tryNextNode();
    }
  }

  private void tryNextNode() {
    if (!fetching()) {
      return;
    }
    if (untried.isEmpty()) {
      List<String> all = new ArrayList<>(atlas.addresses);
      all.addAll(context.options.seeds());
      context.shuffle(all);
      untried.addAll(all);
    }
    tries++;
    alarm.ringBy(context.nowMs() + Math.min(MAX_GAP_MS, (long) HEDGE_MS * (tries - failedTries)));
    Peer peer = peers.at(untried.remove());
    if (peer.quietMs() < Peer.OVERDUE_MS && peer.mayTry()) {
      peer.send(new Request.FetchMap(atlas.map.version()), new Fetch(peer));
    } else {
      moveOn(peer.trouble());
    }
  }

  private void moveOn(String why) {
    trouble = why;
    failedTries = Math.min(tries, failedTries + 1);
    alarm.ringBy(context.nowMs() + (untried.isEmpty() ? Math.min(HEDGE_MS, 10L * tries) : 0));
  }

  private void fail(long byMs, Answer answer, String message) {
    List<Waiter> late = waiters.stream().filter(waiter -> waiter.deadlineMs <= byMs).toList();
    waiters.removeIf(waiter -> waiter.deadlineMs <= byMs);
    late.forEach(w -> w.result.completeExceptionally(new EvbufException(answer, message)));
  }

  private final class Fetch implements Peer.Handler {
    private final Peer peer;

    Fetch(Peer peer) {
      this.peer = peer;
    }

    @Override
    public void onReply(Reply reply) {
      if (reply instanceof Reply.Refused refused) {
        refusedBy(refused.answer(), peer.address + ": " + refused.message());
      } else if (reply instanceof Reply.Busy busy) {
        moveOn(peer.address + ": " + busy.message());
      } else if (install(reply).map.version() == 0) {
        moveOn(peer.address + " is in no cluster yet");
      } else {
        fetchUntilMs = Long.MIN_VALUE;
        List<Waiter> served = List.copyOf(waiters);
        waiters.clear();
        served.forEach(waiter -> waiter.result.complete(atlas));
      }
    }

    @Override
    public void onLost(Link.Ending ending, String reason) {
      refusedBy(ending == Link.Ending.DENIED ? Answer.DENIED : Answer.NO_MAJORITY, reason);
    }

    private void refusedBy(Answer answer, String why) {
      if (answer.refusesClient()) {
        fetchUntilMs = Long.MIN_VALUE;
        fail(Alarm.NEVER, answer, why);
      } else {
        moveOn(why);
      }
    }
  }
}
