package org.evbuf.client.core.routing;

import java.util.HashSet;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufException;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * Finds the group that holds an event. It asks the likelier of the two, and the other if that one
 * says no or is held up. A yes is final, and so are two noes. A no and a failure are a failure.
 */
public final class HolderSearch {
  private final Router router;
  private final RunPlacement run;
  private final long event;
  private final long lastEvent;
  private final long deadlineMs;
  private final Set<Integer> asked = new HashSet<>();
  private final CompletableFuture<OptionalInt> result = new CompletableFuture<>();
  private int ended;
  private @Nullable EvbufException failure;

  private HolderSearch(
      Router router, RunPlacement run, long event, long lastEvent, long deadlineMs) {
    this.router = router;
    this.run = run;
    this.event = event;
    this.lastEvent = lastEvent;
    this.deadlineMs = deadlineMs;
  }

  /** Gives nothing if the event had begun in neither group when it was called. */
  public static CompletableFuture<OptionalInt> find(
      Router router, RunPlacement run, long event, long deadlineMs) {
    return find(router, run, event, event, deadlineMs);
  }

  /** Likewise for a span within one range. */
  static CompletableFuture<OptionalInt> find(
      Router router, RunPlacement run, long event, long lastEvent, long deadlineMs) {
    if (!run.run().judges().exist()) {
      return CompletableFuture.completedFuture(OptionalInt.of(run.homeOf(event)));
    }
    HolderSearch search = new HolderSearch(router, run, event, lastEvent, deadlineMs);
    search.ask(router.holders.likelyGroup(run, run.placement().slotOf(event), event));
    return search.result;
  }

  /** The group to ask about the event. If it is in neither, the home's no is as good as any. */
  public static CompletableFuture<Integer> groupOf(
      Router router, RunPlacement run, long event, long deadlineMs) {
    return find(router, run, event, deadlineMs).thenApply(found -> found.orElse(run.homeOf(event)));
  }

  private void ask(int group) {
    if (!result.isDone() && asked.add(group)) {
      router.to(group).submit(new Question(group));
    }
  }

  private void onNoFrom(int group) {
    if (++ended < 2) {
      ask(run.otherOf(group, event));
    } else if (failure == null) {
      result.complete(OptionalInt.empty());
    } else {
      result.completeExceptionally(failure);
    }
  }

  private final class Question extends RetryingCall {
    private final int group;

    Question(int group) {
      super(HolderSearch.this.deadlineMs, false);
      this.group = group;
    }

    @Override
    public Request request() {
      return new Request.FindHolder(group, run.run().run(), event, lastEvent);
    }

    @Override
    public void onHeldUp() {
      ask(run.otherOf(group, event));
    }

    @Override
    public boolean accept(Reply reply) {
      if (expect(Reply.Count.class, reply).count() > 0) {
        result.complete(OptionalInt.of(group));
      } else {
        onNoFrom(group);
      }
      return true;
    }

    @Override
    public void end(Answer answer, String message) {
      failure = failure != null ? failure : new EvbufException(answer, message);
      onNoFrom(group);
    }
  }
}
