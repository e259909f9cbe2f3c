package org.evbuf.client.core;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * Finds a run's record. Any node may supply it, so open runs outlive the controller. Only the
 * controller, asked after the call began, can say that there is no such run.
 */
final class RunFinder implements Sweeper.Chore {
  /** While the controller is slow to answer, other nodes are asked this often. */
  private static final int ROUND_MS = 250;

  private record Lookup(long run, long deadlineMs, CompletableFuture<Deal> result) {}

  private final Context context;
  private final Directory directory;
  private final Router router;
  private final List<Lookup> lookups = new ArrayList<>();
  private boolean askingNode;
  private boolean askingController;
  private long nextRoundMs;

  RunFinder(Context context, Directory directory, Router router) {
    this.context = context;
    this.directory = directory;
    this.router = router;
  }

  @Nullable Deal known(long run) {
    return directory.atlas().deal(run);
  }

  CompletableFuture<Deal> find(long run, long deadlineMs) {
    Context.check("the run number", run, 0, Limits.MAX_RUN);
    Deal deal = known(run);
    if (deal != null) {
      return CompletableFuture.completedFuture(deal);
    }
    if (context.closed()) {
      return CompletableFuture.failedFuture(Context.invalid(Context.CLOSED));
    }
    Lookup lookup = new Lookup(run, deadlineMs, new CompletableFuture<>());
    lookups.add(lookup);
    context.sweeper.add(this);
    if (!askingController) {
      askNode();
    }
    return lookup.result;
  }

  /** The controller's own map. */
  CompletableFuture<Atlas> latest(long deadlineMs) {
    Request request = new Request.FetchLatestMap(directory.atlas().map.version());
    return router.ask(ClusterMap.CONTROLLER, Ask.query(request, deadlineMs, directory::install));
  }

  @Override
  public boolean sweep(long nowMs) {
    // Until there is a map, the directory's own failure says more.
    if (directory.hasMap()) {
      settle(nowMs);
    }
    if (!lookups.isEmpty() && nowMs >= nextRoundMs) {
      askNode();
    }
    return !lookups.isEmpty();
  }

  @Override
  public void close() {
    fail(Alarm.NEVER, new EvbufException(Answer.NO_MAJORITY, Context.CLOSED));
  }

  private void askNode() {
    if (askingNode || lookups.isEmpty() || context.closed()) {
      return;
    }
    askingNode = true;
    nextRoundMs = context.nowMs() + ROUND_MS;
    Context.when(
        directory.fetch(lookups.get(0).deadlineMs),
        atlas -> {
          askingNode = false;
          askController();
        },
        failure -> {
          askingNode = false;
          fail(failure.answer().refusesClient() ? Alarm.NEVER : context.nowMs(), failure);
        });
  }

  private void askController() {
    settle(context.nowMs());
    if (askingController || lookups.isEmpty() || context.closed()) {
      return;
    }
    askingController = true;
    List<Lookup> covered = List.copyOf(lookups);
    Context.when(
        latest(context.deadlineMs()),
        atlas -> {
          askingController = false;
          for (Lookup lookup : covered) {
            if (atlas.deal(lookup.run) == null) {
              lookup.result.completeExceptionally(
                  Context.invalid("run " + lookup.run + " has not been opened"));
            }
          }
          askController();
        },
        failure -> askingController = false);
  }

  /** Ends the lookups that the map in hand answers, and those whose time is up. */
  private void settle(long nowMs) {
    for (Lookup lookup : List.copyOf(lookups)) {
      Deal deal = known(lookup.run);
      if (deal != null) {
        lookup.result.complete(deal);
      } else if (lookup.deadlineMs <= nowMs) {
        String message = "no node knows run " + lookup.run + ", and the controller doesn't answer";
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
