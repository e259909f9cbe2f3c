package org.evbuf.client.core.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufException;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.CoalescingTimer;
import org.evbuf.client.core.rpc.DeadlineTimer;
import org.evbuf.client.core.rpc.SingleCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * Finds a run's record. Any node may supply it, so open runs outlive the controller. Only the
 * controller, asked after the call began, can say that there is no such run.
 */
public final class RunResolver implements DeadlineTimer.Task {
  /** While the controller is slow to answer, other nodes are asked this often. */
  private static final int ROUND_MS = 250;

  private record Lookup(
      long run, boolean endorsed, long deadlineMs, CompletableFuture<RunPlacement> result) {}

  private final ClientContext context;
  private final MapRefresher maps;
  private final Router router;
  private final List<Lookup> lookups = new ArrayList<>();
  private boolean askingNode;
  private boolean askingController;
  private long nextRoundMs;

  public RunResolver(ClientContext context, MapRefresher maps, Router router) {
    this.context = context;
    this.maps = maps;
    this.router = router;
  }

  private @Nullable RunPlacement inMap(long run) {
    return maps.mapIndex().placementOf(run);
  }

  /** Null until the cluster has its {@link Endorsement}. */
  public @Nullable RunPlacement known(long run) {
    return maps.isEndorsed() ? inMap(run) : null;
  }

  public CompletableFuture<RunPlacement> find(long run, long deadlineMs) {
    return find(run, true, deadlineMs);
  }

  /** For the calls that must still tell of a cluster that has lost most nodes. */
  public CompletableFuture<RunPlacement> findUnendorsed(long run, long deadlineMs) {
    return find(run, false, deadlineMs);
  }

  private CompletableFuture<RunPlacement> find(long run, boolean endorsed, long deadlineMs) {
    ClientContext.check("the run number", run, 0, Limits.MAX_RUN);
    RunPlacement placement = endorsed ? known(run) : inMap(run);
    // A call that waited for the run must not be overtaken.
    if (placement != null && lookups.stream().noneMatch(earlier -> earlier.run == run)) {
      return CompletableFuture.completedFuture(placement);
    }
    if (context.closed()) {
      return CompletableFuture.failedFuture(ClientContext.invalid(ClientContext.CLOSED));
    }
    Lookup lookup = new Lookup(run, endorsed, deadlineMs, new CompletableFuture<>());
    lookups.add(lookup);
    context.deadlines.add(this);
    if (!askingController) {
      askNode();
    }
    return lookup.result;
  }

  /** The controller's own map. */
  public CompletableFuture<MapIndex> latest(long deadlineMs) {
    Request request = new Request.FetchLatestMap(maps.mapIndex().map.version());
    return router.ask(ClusterMap.CONTROLLER, SingleCall.query(request, deadlineMs, maps::install));
  }

  @Override
  public boolean sweep(long nowMs) {
    // Until there is a map, let the map fetch fail the lookups: its message names the cause.
    if (maps.hasMap()) {
      settle(nowMs);
    }
    if (!lookups.isEmpty() && nowMs >= nextRoundMs) {
      askNode();
    }
    return !lookups.isEmpty();
  }

  @Override
  public void close() {
    fail(CoalescingTimer.NEVER, new EvbufException(Answer.NO_MAJORITY, ClientContext.CLOSED));
  }

  private void askNode() {
    if (askingNode || lookups.isEmpty() || context.closed()) {
      return;
    }
    askingNode = true;
    nextRoundMs = context.nowMs() + ROUND_MS;
    ClientContext.when(
        maps.fetch(lookups.get(0).deadlineMs),
        mapIndex -> {
          askingNode = false;
          askController();
        },
        failure -> {
          askingNode = false;
          fail(failure.answer().refusesClient() ? CoalescingTimer.NEVER : context.nowMs(), failure);
        });
  }

  private void askController() {
    settle(context.nowMs());
    if (askingController
        || lookups.stream().allMatch(each -> inMap(each.run) != null)
        || context.closed()) {
      return;
    }
    askingController = true;
    List<Lookup> covered = List.copyOf(lookups);
    ClientContext.when(
        latest(context.deadlineMs()),
        mapIndex -> {
          askingController = false;
          for (Lookup lookup : covered) {
            if (mapIndex.placementOf(lookup.run) == null && maps.isEndorsed()) {
              lookup.result.completeExceptionally(
                  ClientContext.invalid(mapIndex.map.whyNoRun(lookup.run)));
            }
          }
          if (maps.isEndorsed()) {
            askController();
          }
        },
        failure -> askingController = false);
  }

  /** Ends the lookups that the map in hand answers, and those whose time is up. */
  private void settle(long nowMs) {
    for (Lookup lookup : List.copyOf(lookups)) {
      RunPlacement placement = lookup.endorsed ? known(lookup.run) : inMap(lookup.run);
      if (placement != null) {
        lookup.result.complete(placement);
      } else if (lookup.deadlineMs <= nowMs) {
        String message =
            inMap(lookup.run) != null || !maps.isEndorsed()
                ? Endorsement.LACKING
                : "no node knows run " + lookup.run + ", and the controller doesn't answer";
        lookup.result.completeExceptionally(new EvbufException(Answer.NO_MAJORITY, message));
      }
    }
    lookups.removeIf(lookup -> lookup.result.isDone());
  }

  private void fail(long byMs, EvbufException failure) {
    for (Lookup lookup : List.copyOf(lookups)) {
      if (lookup.deadlineMs <= byMs) {
        lookup.result.completeExceptionally(failure);
      }
    }
    lookups.removeIf(lookup -> lookup.result.isDone());
  }
}
