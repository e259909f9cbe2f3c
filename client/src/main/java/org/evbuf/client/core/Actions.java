package org.evbuf.client.core;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Outcome;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Tokens;

/** Sends each loop turn's actions on claims as one request a group. */
final class Actions {
  private static final Outcome ENDED_IN_DOUBT =
      new Outcome(Answer.UNKNOWN, "the claim has ended, but an earlier send may have taken effect");

  private record Item(Action action, CompletableFuture<Outcome> result) {}

  private final Context context;
  private final Router router;
  private final Alarm submitSoon;
  private final Map<Integer, ActBatch> open = new LinkedHashMap<>();

  Actions(Context context, Router router) {
    this.context = context;
    this.router = router;
    this.submitSoon = new Alarm(context.loop, this::submitOpenBatches);
  }

  /** From any thread: starts an action on the loop, with any failure turned into its outcome. */
  CompletableFuture<Outcome> call(Supplier<CompletableFuture<Outcome>> action) {
    return context
        .call(action)
        .exceptionally(
            failure -> {
              EvbufException refusal = EvbufException.of(failure);
              return new Outcome(refusal.answer(), refusal.detail());
            });
  }

  CompletableFuture<Outcome> act(int group, Action action, long deadlineMs) {
    if (!action.hasValidStream()) {

      return CompletableFuture.completedFuture(new Outcome(Answer.INVALID, Action.STREAM_RULE));
    }
    Item item = new Item(action, new CompletableFuture<>());
    ActBatch batch = open.computeIfAbsent(group, unused -> new ActBatch(group, deadlineMs));
    batch.items.add(item);
    if (batch.items.size() == Limits.MAX_BATCH_EVENTS) {
      open.remove(group);
      router.to(group).submit(batch);
    }
    submitSoon.ringSoon();
    return item.result;
  }

  private void submitOpenBatches() {
    Map<Integer, ActBatch> batches = new LinkedHashMap<>(open);
    open.clear();
    batches.forEach((group, batch) -> router.to(group).submit(batch));
  }

  private final class ActBatch extends Batch<Item> {
    private final int group;

    ActBatch(int group, long deadlineMs) {
      super(deadlineMs);
      this.group = group;
    }

    @Override
    Request request() {
      return new Request.Act(group, items.stream().map(Item::action).toList());
    }

    @Override
    void answer(Item item, Answer answer, String message) {
      String foreign =
          answer == Answer.STALE_TOKEN
              ? Tokens.whyForeign(item.action.token(), context.clusterId, group)
              : "";
      // The owner remembers which delete or keep won, but no release or renewal. So it can't tell
      // whether an earlier send of one took effect, and its refusal speaks only of the last.
      boolean mayHaveActed =
          answer == Answer.STALE_TOKEN
              && foreign.isEmpty()
              && inDoubt()
              && !item.action.kind().finishes();
      item.result.complete(
          mayHaveActed
              ? ENDED_IN_DOUBT
              : new Outcome(answer, foreign.isEmpty() ? message : foreign));
    }
  }
}
