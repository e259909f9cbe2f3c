package org.evbuf.client.core.routing;

import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufException;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.DeadlineTimer;
import org.evbuf.protocol.Answer;

/** A call's wait for a map whose cluster has its {@link Endorsement}. */
public final class EndorsedMap implements DeadlineTimer.Task {
  /** A fetch shows whether the seeds have since come up in another cluster. */
  private static final int FETCH_MS = 250;

  private final MapRefresher maps;
  private final long deadlineMs;
  private final CompletableFuture<MapIndex> result = new CompletableFuture<>();
  private long nextFetchMs;

  private EndorsedMap(MapRefresher maps, long deadlineMs) {
    this.maps = maps;
    this.deadlineMs = deadlineMs;
  }

  public static CompletableFuture<MapIndex> await(
      ClientContext context, MapRefresher maps, long deadlineMs) {
    if (maps.isEndorsed()) {
      return maps.known(deadlineMs);
    }
    EndorsedMap wait = new EndorsedMap(maps, deadlineMs);
    ClientContext.when(
        maps.known(deadlineMs),
        known -> {
          if (context.closed()) {
            wait.close();
          } else if (wait.sweep(context.nowMs())) {
            context.deadlines.add(wait);
          }
        },
        wait.result::completeExceptionally);
    return wait.result;
  }

  @Override
  public boolean sweep(long nowMs) {
    if (maps.isEndorsed()) {
      result.complete(maps.mapIndex());
    } else if (nowMs >= deadlineMs) {
      result.completeExceptionally(new EvbufException(Answer.NO_MAJORITY, Endorsement.LACKING));
    } else if (nowMs >= nextFetchMs) {
      nextFetchMs = nowMs + FETCH_MS;
      ClientContext.when(maps.fetch(deadlineMs), any -> {}, this::failIfFinal);
    }
    return !result.isDone();
  }

  @Override
  public void close() {
    result.completeExceptionally(new EvbufException(Answer.NO_MAJORITY, ClientContext.CLOSED));
  }

  private void failIfFinal(EvbufException failure) {
    if (failure.answer().refusesClient()) {
      result.completeExceptionally(failure);
    }
  }
}
