package org.evbuf.client.core.routing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufException;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.CoalescingTimer;
import org.evbuf.client.core.rpc.ConnectionPool;
import org.evbuf.client.core.rpc.DeadlineTimer;
import org.evbuf.client.core.rpc.NodeConnection;
import org.evbuf.client.core.rpc.QueryHandler;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.jspecify.annotations.Nullable;

/** The client's copy of the cluster map, kept fresh from any node, never from the controller. */
public final class MapRefresher implements DeadlineTimer.Task {
  /** How long a fetch first waits for a silent node before it also asks the next. */
  private static final int HEDGE_MS = 100;

  private static final int MAX_GAP_MS = 1_000;

  /** Repair changes the map many times a second, and a stale map only costs redirects. */
  private static final int NEW_VERSION_GAP_MS = 3_000;

  private static final int OLD_MAP_MS = 5_000;

  /** How long a first map waits for seeds that can no longer change which cluster wins. */
  private static final int LAST_SEEDS_MS = 250;

  /** A pause of the client that may be why it has heard nothing. */
  private static final int TELLING_PAUSE_MS = 1_000;

  private record Waiter(long deadlineMs, CompletableFuture<MapIndex> result) {}

  private final ClientContext context;
  private final ConnectionPool connections;
  private final MapCache cache;
  private final CoalescingTimer timer;
  private final SeedPoll seedPoll;
  private final Endorsement endorsement;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Deque<String> untried = new ArrayDeque<>();
  private volatile MapIndex mapIndex = MapIndex.NONE;
  private long fetchUntilMs = Long.MIN_VALUE;
  private long lastSeedsDueMs = Long.MAX_VALUE;
  private int tries;
  private int failedTries;
  private long lastFetchMs = Long.MIN_VALUE / 2;
  private long pausedBeforeMs;
  private String trouble = "none answered";

  public MapRefresher(ClientContext context, ConnectionPool connections, MapCache cache) {
    this.context = context;
    this.connections = connections;
    this.cache = cache;
    this.endorsement = new Endorsement(connections);
    this.timer = new CoalescingTimer(context.loop, this::tryNextNode);
    this.seedPoll = new SeedPoll(connections.seeds(), cache, this::countSeeds, this::onSeedFailure);
  }

  public MapIndex mapIndex() {
    return mapIndex;
  }

  boolean hasMap() {
    return mapIndex.map.version() > 0;
  }

  /** See {@link Endorsement}. */
  boolean isEndorsed() {
    return hasMap() && endorsement.isGivenTo(mapIndex);
  }

  List<String> replicasOf(int group) {
    return mapIndex.replicasOf(group);
  }

  /** The cached map, or that of most seeds if there is none yet. */
  public CompletableFuture<MapIndex> known(long deadlineMs) {
    return hasMap() ? CompletableFuture.completedFuture(mapIndex) : fetch(deadlineMs);
  }

  /** The map, after some node has said whether it has a newer one. */
  public CompletableFuture<MapIndex> fetch(long deadlineMs) {
    if (context.closed()) {
      return CompletableFuture.failedFuture(ClientContext.invalid(ClientContext.CLOSED));
    }
    Waiter waiter = new Waiter(deadlineMs, new CompletableFuture<>());
    pausedBeforeMs = waiters.isEmpty() ? pausedMs() : pausedBeforeMs;
    waiters.add(waiter);
    context.deadlines.add(this);
    begin(deadlineMs, null);
    return waiter.result;
  }

  /**
   * As {@link #fetch}, but while the seeds of a client without a map run another release, it fails
   * at once and goes on trying. A gateway's programs would give up before they had heard the cause.
   */
  public CompletableFuture<MapIndex> reach(long deadlineMs) {
    CompletableFuture<MapIndex> fetched = fetch(deadlineMs);
    Optional<String> mismatch = hasMap() ? Optional.empty() : connections.mismatch();
    return mismatch.isEmpty()
        ? fetched
        : CompletableFuture.failedFuture(new EvbufException(Answer.NO_MAJORITY, mismatch.get()));
  }

  /**
   * Applies the reply to a map request: a whole map, edits to ours, or {@code Done} if ours is
   * current.
   */
  public MapIndex install(Reply reply) {
    if (reply instanceof Reply.MapEdits newer) {
      adopt(cache.apply(mapIndex, newer.edits()));
    } else if (!(reply instanceof Reply.Done)) {
      adopt(cache.decode(RetryingCall.expect(Reply.Map.class, reply).encoded()));
    }
    return mapIndex;
  }

  public void heardOfVersion(long version, NodeConnection from) {
    if (version > mapIndex.map.version()) {
      adopt(cache.last());
    }
    if (version > mapIndex.map.version()) {
      refresh(NEW_VERSION_GAP_MS, from);
    }
  }

  void heardOfNode(long id, NodeConnection from) {
    if (!mapIndex.hasNode(id)) {
      refresh(MAX_GAP_MS, from);
    }
  }

  /** Fetches the map, unless that was just done, because a node or group isn't where it says. */
  public void suspectStale() {
    refresh(MAX_GAP_MS, null);
  }

  /** For a client that makes no calls, and so hears of no new node. It needs no new link. */
  void refreshIfOld() {
    mapIndex.addresses.stream()
        .max(Comparator.comparingLong(connections::heardMs))
        .ifPresent(address -> refresh(OLD_MAP_MS, connections.at(address)));
  }

  @Override
  public boolean sweep(long nowMs) {
    countSeeds();
    fail(
        nowMs,
        Answer.NO_MAJORITY,
        seedPoll
            .disagreement()
            .map(votes -> "no cluster has most of the seeds (" + votes + ")")
            .orElse("no node gave the cluster's map (" + trouble + ownPause() + ")"));
    return !waiters.isEmpty();
  }

  @Override
  public void close() {
    fetchUntilMs = Long.MIN_VALUE;
    fail(CoalescingTimer.NEVER, Answer.NO_MAJORITY, ClientContext.CLOSED);
  }

  private String ownPause() {
    long ms = pausedMs() - pausedBeforeMs;
    return ms < TELLING_PAUSE_MS ? "" : ", but this client was itself held up for " + ms + " ms";
  }

  private long pausedMs() {
    return context.nowMs() - context.deadlines.listenedMs();
  }

  private void adopt(MapIndex offered) {
    if (offered.supersedes(mapIndex)) {
      mapIndex = offered;
      context.clusterId = mapIndex.map.clusterId();
      context.lineage = mapIndex.map.lineage().id();
      connections.setClusterAddresses(mapIndex.addresses, mapIndex::peersOf);
      connections.setRetiredAddresses(mapIndex.retiredAddresses());
    }
  }

  private void refresh(long gapMs, @Nullable NodeConnection from) {
    if (context.nowMs() - lastFetchMs >= gapMs) {
      begin(context.deadlineMs(), from);
    }
  }

  private boolean fetching() {
    return context.nowMs() < fetchUntilMs;
  }

  private void begin(long untilMs, @Nullable NodeConnection from) {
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
    } else if (!hasMap()) {
      seedPoll.ask();
      timer.fireBy(context.nowMs() + Math.min(HEDGE_MS, 10L * ++tries));
      return;
    } else if (!connections.clusterConfirmed(timer)) {
      return;
    }
    if (untried.isEmpty()) {
      List<String> all = new ArrayList<>(mapIndex.addresses);
      all.addAll(context.options.seeds());
      context.shuffle(all);
      untried.addAll(all);
    }
    NodeConnection connection = takeUntried();
    tries++;
    timer.fireBy(context.nowMs() + Math.min(MAX_GAP_MS, (long) HEDGE_MS * (tries - failedTries)));
    if (connection.quietMs() < NodeConnection.OVERDUE_MS && connection.mayTry()) {
      connection.send(new Request.FetchMap(mapIndex.map.version()), new Fetch(connection));
    } else {
      moveOn(connection.trouble());
    }
  }

  /** Most nodes may be silent, so the first silence is followed by the node that spoke last. */
  private NodeConnection takeUntried() {
    String address =
        tries - failedTries == 1
            ? Collections.max(untried, Comparator.comparingLong(connections::heardMs))
            : untried.element();
    untried.remove(address);
    return connections.at(address);
  }

  private void countSeeds() {
    if (!hasMap()) {
      seedPoll.winner().filter(winner -> hasWaitedForTheRest()).ifPresent(this::adopt);
      if (hasMap()) {
        endorsement.add(seedPoll.votersFor(context.clusterId));
        serve();
      }
    }
    if (hasMap()) {
      seedPoll.answers().stream()
          .filter(late -> late.map.lineage().id() > mapIndex.map.lineage().id())
          .forEach(this::adopt);
      seedPoll.warnThoseBefore(mapIndex.map);
      seedPoll.end();
    }
  }

  /** Most seeds may have missed a salvage that the last one knows of. */
  private boolean hasWaitedForTheRest() {
    lastSeedsDueMs = Math.min(lastSeedsDueMs, context.nowMs() + LAST_SEEDS_MS);
    return !seedPoll.awaitsAny() || context.nowMs() >= lastSeedsDueMs;
  }

  private void onSeedFailure(Answer answer, String why) {
    if (answer.refusesClient()) {
      refuse(answer, why);
    } else {
      trouble = why;
      countSeeds();
    }
  }

  private void serve() {
    fetchUntilMs = Long.MIN_VALUE;
    List<Waiter> served = List.copyOf(waiters);
    waiters.clear();
    served.forEach(waiter -> waiter.result.complete(mapIndex));
  }

  private void refuse(Answer answer, String why) {
    fetchUntilMs = Long.MIN_VALUE;
    fail(CoalescingTimer.NEVER, answer, why);
  }

  private void moveOn(String why) {
    trouble = why;
    failedTries = Math.min(tries, failedTries + 1);
    timer.fireBy(context.nowMs() + (untried.isEmpty() ? Math.min(HEDGE_MS, 10L * tries) : 0));
  }

  private void fail(long byMs, Answer answer, String message) {
    List<Waiter> late = waiters.stream().filter(waiter -> waiter.deadlineMs <= byMs).toList();
    waiters.removeIf(waiter -> waiter.deadlineMs <= byMs);
    late.forEach(w -> w.result.completeExceptionally(new EvbufException(answer, message)));
  }

  private final class Fetch extends QueryHandler {

    Fetch(NodeConnection connection) {
      super(connection);
    }

    @Override
    public void onAnswer(Reply reply) {
      install(reply);
      serve();
    }

    @Override
    public void onFailure(Answer answer, String why) {
      if (answer.refusesClient()) {
        refuse(answer, why);
      } else {
        moveOn(why);
      }
    }
  }
}
