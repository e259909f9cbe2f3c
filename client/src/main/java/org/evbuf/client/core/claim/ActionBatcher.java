package org.evbuf.client.core.claim;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Outcome;
import org.evbuf.client.core.routing.Router;
import org.evbuf.client.core.rpc.BatchCall;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.CoalescingTimer;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queues;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Tokens;

/**
 * Batches actions on claims into one request per group. An awaited action is sent at the end of the
 * loop's turn, with any that are waiting for its group. The others linger until the time of day is
 * a multiple of {@link #LINGER_MS}, so that all workers' deletes reach an owner together and share
 * one replication round.
 */
public final class ActionBatcher {
  static final int LINGER_MS = ClientContext.BEAT_MS;

  /** An action's outcome, and when the action was first sent. */
  record Answered(Outcome outcome, long sentMs) {}

  private static final Outcome ENDED_IN_DOUBT =
      new Outcome(Answer.UNKNOWN, "the claim has ended, but an earlier send may have taken effect");

  /** An owner's own {@code FULL}, which comes before the deadline. */
  static final Outcome GIVE_WAY =
      new Outcome(
          Answer.FULL,
          "there is no room for the result, and other events may be waiting for this worker: give"
              + " this one back");

  private record Item(Action action, byte[] result, CompletableFuture<Answered> answered) {
    int extraBytes() {
      return Decision.extraBytes(action.stream(), result);
    }
  }

  /** One group's unsent actions, and the first of their deadlines. */
  private static final class Unsent {
    final List<Item> items = new ArrayList<>();
    long deadlineMs = CoalescingTimer.NEVER;
    boolean awaited;
    int extraBytes;

    void add(Item item, long itsDeadlineMs, boolean isAwaited) {
      items.add(item);
      extraBytes += item.extraBytes();
      deadlineMs = Math.min(deadlineMs, itsDeadlineMs);
      awaited |= isAwaited;
    }
  }

  private final ClientContext context;
  private final Router router;
  private final CoalescingTimer submitSoon;
  private final CoalescingTimer linger;
  private final ActionOrder order = new ActionOrder();
  private final Map<Integer, Unsent> unsent = new LinkedHashMap<>();

  public ActionBatcher(ClientContext context, Router router) {
    this.context = context;
    this.router = router;
    this.submitSoon = new CoalescingTimer(context.loop, this::submitAwaited);
    this.linger = new CoalescingTimer(context.loop, this::submitAll);
  }

  /** From any thread: starts an action on the loop, with any failure turned into its outcome. */
  public CompletableFuture<Outcome> call(Supplier<CompletableFuture<Outcome>> action) {
    return context
        .call(action)
        .exceptionally(
            failure -> {
              EvbufException refusal = EvbufException.of(failure);
              return new Outcome(refusal.answer(), refusal.detail());
            });
  }

  public CompletableFuture<Outcome> act(
      int group, Action action, byte[] result, long deadlineMs, boolean awaited) {
    return send(group, action, result, deadlineMs, awaited).thenApply(Answered::outcome);
  }

  /** For an action whose group is being looked up. It takes its place in the order at once. */
  public CompletableFuture<Outcome> act(
      CompletableFuture<Integer> found,
      Action action,
      byte[] result,
      long deadlineMs,
      boolean awaited) {
    return send(found, action, result, deadlineMs, awaited).thenApply(Answered::outcome);
  }

  /** The deadline of an action that isn't awaited is extended by the linger. */
  CompletableFuture<Answered> send(
      int group, Action action, byte[] result, long deadlineMs, boolean awaited) {
    return send(CompletableFuture.completedFuture(group), action, result, deadlineMs, awaited);
  }

  private CompletableFuture<Answered> send(
      CompletableFuture<Integer> found,
      Action action,
      byte[] result,
      long deadlineMs,
      boolean awaited) {
    String problem = action.problem(result);
    if (!problem.isEmpty()) {
      Outcome invalid = new Outcome(Answer.INVALID, problem);
      return CompletableFuture.completedFuture(new Answered(invalid, context.nowMs()));
    }
    Item item = new Item(action, result, new CompletableFuture<>());
    long endMs = deadlineMs + (awaited ? 0 : LINGER_MS);
    CompletableFuture<Answered> before = order.enter(action, item.answered);
    Consumer<EvbufException> refuse =
        failure -> settle(item, new Outcome(failure.answer(), failure.detail()), context.nowMs());
    if (before == null) {
      ClientContext.when(found, group -> gather(group, item, endMs, awaited), refuse);
    } else {
      // Even a refusal waits its turn, or the next action would overtake the one before.
      ClientContext.when(found, this::await, refusedInItsTurn -> {});
      ClientContext.when(
          before,
          answered ->
              ClientContext.when(
                  found, group -> sendAfter(answered.outcome(), group, item, endMs), refuse),
          item.answered::completeExceptionally);
    }
    return item.answered;
  }

  private void settle(Item item, Outcome outcome, long sentMs) {
    order.leave(item.action, item.answered);
    item.answered.complete(new Answered(outcome, sentMs));
  }

  /** If the earlier action has used up the time for want of room, this one says so too. */
  private void sendAfter(Outcome earlier, int group, Item item, long deadlineMs) {
    Unsent alone = new Unsent();
    alone.add(item, deadlineMs, true);
    ActBatch batch = new ActBatch(group, alone);
    if (earlier.answer() == Answer.FULL) {
      batch.delayedBy(Answer.FULL, "an earlier action on the claim waited for room");
    }
    router.to(group).submit(batch);
  }

  private void gather(int group, Item item, long deadlineMs, boolean awaited) {
    int extraBytes = item.extraBytes();
    Unsent earlier = extraBytes == 0 ? null : unsent.get(group);
    if (earlier != null && earlier.extraBytes + extraBytes > Limits.MAX_BATCH_DECISION_BYTES) {
      submit(group);
    }
    Unsent batch = unsent.computeIfAbsent(group, unused -> new Unsent());
    batch.add(item, deadlineMs, awaited);
    if (batch.items.size() == Limits.MAX_BATCH_EVENTS || context.closed()) {
      submit(group);
    } else if (awaited) {
      submitSoon.fireSoon();
    } else {
      linger.fireBy(lingerEndMs());
    }
  }

  /** Sends every action now, the gathered ones too. */
  public void submitAll() {
    List.copyOf(unsent.keySet()).forEach(this::submit);
  }

  /** Whether actions for the group are lingering. */
  boolean gathers(int group) {
    Unsent batch = unsent.get(group);
    return batch != null && !batch.awaited;
  }

  /** Somebody has begun to wait for the group's lingering actions. */
  void await(int group) {
    Unsent batch = unsent.get(group);
    if (batch != null) {
      batch.awaited = true;
      submitSoon.fireSoon();
    }
  }

  private void submitAwaited() {
    unsent.entrySet().stream()
        .filter(entry -> entry.getValue().awaited)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::submit);
  }

  private long lingerEndMs() {
    return context.beatBy(context.nowMs() + LINGER_MS);
  }

  private void submit(int group) {
    Unsent batch = unsent.remove(group);
    if (batch != null) {
      router.to(group).submit(new ActBatch(group, batch));
    }
  }

  private final class ActBatch extends BatchCall<Item> {
    private final int group;
    private final boolean awaited;
    private final boolean hasResults;
    private final long sentMs = context.nowMs();

    ActBatch(int group, Unsent batch) {
      super(Math.min(batch.deadlineMs, context.deadlineMs()));
      this.group = group;
      awaited = batch.awaited;
      hasResults = batch.extraBytes > 0;
      items.addAll(batch.items);
    }

    @Override
    public Request request() {
      Optional<List<byte[]>> results =
          hasResults ? Optional.of(items.stream().map(Item::result).toList()) : Optional.empty();
      Queues own = context.options.credentials().role().queues();
      List<Action> actions = items.stream().map(item -> item.action.within(own)).toList();
      return new Request.Act(group, actions, awaited, results);
    }

    @Override
    public boolean carriesToken() {
      return true;
    }

    @Override
    public void answer(Item item, Answer answer, String message) {
      if (answer == Answer.FULL && message.isEmpty()) {
        settle(item, GIVE_WAY, sentMs);
        return;
      }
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
      Outcome outcome =
          mayHaveActed
              ? ENDED_IN_DOUBT
              : new Outcome(answer, foreign.isEmpty() ? message : foreign);
      settle(item, outcome, sentMs);
    }
  }
}
