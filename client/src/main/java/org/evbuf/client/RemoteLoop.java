package org.evbuf.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A {@link WorkerLoop} whose handlers run in another process, as a gateway's workers' do. It keeps
 * the same promises, but claims and renews only while that process is {@link #heard}. Any thread
 * may call it. A token that it doesn't hold is ignored, and so is a claim's second verdict.
 */
public interface RemoteLoop {
  /** Passes news on to the worker. It runs on the client's thread, and must not block. */
  interface Relay {
    /** The fragments that came with the claims are dropped when this returns. */
    void onClaims(List<Claim> claims);

    /** Whether the worker can queue claims beyond its slots, and heeds {@link #onRecall}. */
    default boolean queues() {
      return false;
    }

    /** The worker should give back the claims for which it has no slot. */
    default void onRecall() {}

    /** The final answer to a verdict. The claim counts as held until it is {@link #done}. */
    void onOutcome(long token, Outcome outcome);

    /** No node could be asked for events. The loop goes on trying. */
    void onClaimFailure(EvbufException failure);

    /** The worker is overdue. Claims that it hasn't got yet should be given back. */
    void onSilence();
  }

  /** How often the worker must be heard. */
  Duration heartbeat();

  /**
   * Holds a claim that the worker got through an earlier loop. Do so before it is first heard.
   *
   * @param age since the claim came, or since its verdict if it is {@code decided}. The longest
   *     hold counts from then
   */
  CompletableFuture<Void> adopt(long run, long event, long token, Duration age, boolean decided);

  /** The worker has just shown that it lives. The renewals that are due go out. */
  void heard();

  /** The worker has stalled for this long with claims in hand, perhaps under an earlier loop. */
  void stalled(Duration stall);

  void decide(long token, Verdict verdict);

  /**
   * The worker's verdict is no valid one. The event is released, and the outcome is {@code
   * INVALID}.
   */
  void reject(long token, String problem);

  /** The worker needs no more news of this claim. Without a verdict, its lease runs out. */
  void done(long token);

  /** As {@link WorkerLoop#setPaused}. */
  void setPaused(boolean paused);

  /** As {@link WorkerLoop#refused}. */
  CompletableFuture<EvbufException> refused();

  /** Claims no more. The loop ends once every claim is done. */
  void stop();

  /**
   * The worker is gone. Its verdicts that are under way are not repeated, and its leases run out.
   */
  void abandon();

  /** As {@link WorkerLoop#ended}. */
  CompletableFuture<Void> ended();
}
