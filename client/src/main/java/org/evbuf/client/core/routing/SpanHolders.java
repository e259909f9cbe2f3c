package org.evbuf.client.core.routing;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.core.rpc.Futures;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/**
 * Finds the groups that a call about a span needs. Of a slot's two, one will do if it holds all the
 * slot's ranges in the span. For several ranges it never waits for a stopped group: it then names
 * both, so that the call has time left for what the others know.
 */
public final class SpanHolders {
  private final Router router;
  private final RunPlacement run;
  private final long event;
  private final long lastEvent;
  private final long deadlineMs;
  private final Set<Integer> asked = new HashSet<>();
  private final Set<Integer> passedOver = new HashSet<>();
  private final CompletableFuture<List<Integer>> result = new CompletableFuture<>();

  /** For the slot of {@code event}. */
  private SpanHolders(
      Router router, RunPlacement run, long event, long lastEvent, long deadlineMs) {
    this.router = router;
    this.run = run;
    this.event = event;
    this.lastEvent = lastEvent;
    this.deadlineMs = deadlineMs;
  }

  public static CompletableFuture<Set<Integer>> find(
      Router router, RunPlacement run, long firstEvent, long lastEvent, long deadlineMs) {
    if (!run.run().judges().exist() || (firstEvent == 0 && lastEvent == -1L)) {
      return CompletableFuture.completedFuture(run.sharesOf(firstEvent, lastEvent).keySet());
    } else if (run.placement().inOneRange(firstEvent, lastEvent)) {
      // One group has all of it. If that is stopped, the other's part would only put a mark in
      // doubt.
      return HolderSearch.find(router, run, firstEvent, lastEvent, deadlineMs)
          .thenApply(
              found ->
                  found.isPresent()
                      ? Set.of(found.getAsInt())
                      : run.sharesOf(firstEvent, lastEvent).keySet());
    }
    return Futures.all(
            run.slotsOf(firstEvent, lastEvent).values().stream()
                .map(event -> new SpanHolders(router, run, event, lastEvent, deadlineMs).search()))
        .thenApply(
            bySlot -> {
              Set<Integer> groups = new LinkedHashSet<>();
              bySlot.forEach(groups::addAll);
              return groups;
            });
  }

  private CompletableFuture<List<Integer>> search() {
    ask(router.holders.likelyGroup(run, run.placement().slotOf(event), event));
    return result;
  }

  private void ask(int group) {
    if (!result.isDone() && asked.add(group)) {
      router.to(group).submit(new Question(group));
    }
  }

  private void needBoth() {
    int home = run.homeOf(event);
    result.complete(List.of(home, run.otherOf(home, event)));
  }

  private final class Question extends RetryingCall {
    private final int group;

    Question(int group) {
      super(SpanHolders.this.deadlineMs, false);
      this.group = group;
    }

    @Override
    public Request request() {
      return new Request.FindHolder(group, run.run().run(), event, lastEvent);
    }

    @Override
    public void onHeldUp() {
      passedOver.add(group);
      if (passedOver.size() == 2) {
        needBoth();
      } else {
        ask(run.otherOf(group, event));
      }
    }

    @Override
    public boolean accept(Reply reply) {
      if (expect(Reply.Count.class, reply).count() > 0) {
        result.complete(List.of(group));
      } else {
        onHeldUp();
      }
      return true;
    }

    @Override
    public void end(Answer answer, String message) {
      onHeldUp();
    }
  }
}
