package org.evbuf.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.net.BackgroundLogger;

/**
 * Keeps a number of slots filled with events, and runs a handler on each. It claims in batches,
 * renews the leases, and sends the verdicts together, so an event costs the cluster far less than
 * with a claim and a delete of its own. A slot is free as soon as its handler ends, but the loop
 * holds at most three events a slot, until the listener has heard their verdicts' answers.
 */
public interface WorkerLoop extends AutoCloseable {
  /** Runs on a thread of the loop's own, and may block. If it throws, the event is released. */
  @FunctionalInterface
  interface Handler {
    Verdict handle(Claim claim) throws Exception;
  }

  /**
   * Runs on the client's thread, and must not block. If it throws or fails, the event is released.
   */
  @FunctionalInterface
  interface AsyncHandler {
    CompletionStage<Verdict> handle(Claim claim);
  }

  /** Hears what became of the loop's calls, one at a time. By default it logs failures. */
  interface Listener {
    /**
     * A verdict or a renewal has been answered. The verdict's answer is the last about its claim. A
     * listener that is behind misses renewals.
     *
     * @param sentNanos when it was first sent, as in {@link Claim#sentNanos}
     */
    default void onOutcome(Claim claim, Action.Kind kind, Outcome outcome, long sentNanos) {
      if (!outcome.ok() && kind != Action.Kind.RENEW) {
        new BackgroundLogger(WorkerLoop.class)
            .warn("{} of {} got {}: {}", kind, claim, outcome.answer(), outcome.answer().advice());
      }
    }

    /** The event is being released. */
    default void onHandlerFailure(Claim claim, Throwable failure) {
      new BackgroundLogger(WorkerLoop.class).warn("The handler failed on {}", claim, failure);
    }

    /** No node could be asked for events. The loop goes on trying. */
    default void onClaimFailure(EvbufException failure) {
      new BackgroundLogger(WorkerLoop.class).warn("Can't claim: {}", failure.getMessage());
    }
  }

  /**
   * Claims no more, gives back the events that no handler has begun, and lets the others finish.
   * Returns {@link #ended}. Any thread may call it, a handler's too.
   */
  CompletableFuture<Void> stop();

  /** A paused loop claims nothing, and goes on with what it holds. Any thread may call it. */
  void setPaused(boolean paused);

  /**
   * Completes as soon as claims are refused for good. The loop is then stopping, and {@link #ended}
   * fails once the handlers have ended.
   */
  CompletableFuture<EvbufException> refused();

  /** Whether the loop has been stopped, or has begun to end by itself. Any thread may ask. */
  boolean stopping();

  /**
   * Completes once the loop has stopped and every verdict is answered. It fails if the loop stopped
   * because claims are refused for good, as with wrong credentials or a closed client.
   */
  CompletableFuture<Void> ended();

  /** Stops, and waits for the end. No handler or listener may call it, nor the client's thread. */
  @Override
  default void close() {
    stop().join();
  }
}
