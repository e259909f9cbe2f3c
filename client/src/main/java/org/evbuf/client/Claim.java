package org.evbuf.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Selection;

/**
 * A lease on one event. End it with {@link #delete}, {@link #keep}, {@link #pass} or {@link
 * #release}. Once it has ended in any other way, every call is rejected with {@code STALE_TOKEN}.
 * Past the event's retry window, a delete or keep gets {@code FINISHED}, whichever token won.
 */
public interface Claim {
  /** All that the owner said of the event: its attempt, missing subdetectors, stream and so on. */
  Grant grant();

  default long run() {
    return grant().run();
  }

  default long event() {
    return grant().event();
  }

  /** The event's trigger type, or empty in a run without types. */
  default String type() {
    return grant().type();
  }

  default long token() {
    return grant().token();
  }

  /**
   * When the request that won this claim was sent, by {@link System#nanoTime}, rounded down to a
   * millisecond. Unless it is renewed, the lease can be counted on only from then.
   */
  long sentNanos();

  /**
   * The fragments that {@link ClaimOptions#selection} asked for. They are here already unless they
   * were too large to come with the claim, in which case this reads them.
   */
  CompletableFuture<List<Fragment>> fragments();

  /** Reads fragments from the owner, which checks the token. */
  CompletableFuture<List<Fragment>> read(Selection selection);

  /** Restarts the lease. */
  CompletableFuture<Outcome> renew();

  /** Ends the client's own renewals, so that the lease runs out unless the caller renews it. */
  void stopRenewing();

  /**
   * Puts back an event that this worker couldn't finish. From its second release or expiry on, the
   * event backs off, and in the end it is quarantined. If a reply is lost and the claim has ended
   * by the next send, it ends in {@code UNKNOWN}.
   */
  CompletableFuture<Outcome> release();

  /**
   * Puts back an event that this worker hasn't tried, as on shutdown. Nothing counts against it.
   */
  CompletableFuture<Outcome> giveBack();

  /** Finishes the event and frees its space. It may be repeated. */
  CompletableFuture<Outcome> delete();

  /** Passes the event on to the archivers, under a stream's name. It may be repeated. */
  CompletableFuture<Outcome> keep(String stream);

  /**
   * Keeps the event in up to 16 streams, and saves the filter's result with it in the same step. A
   * repeat succeeds, and the first keep's streams and result stay. It gets {@code FULL}, and the
   * claim stands, if a full buffer has no room for the result. A worker that serves several runs
   * should then {@link #giveBack} the event.
   *
   * @param result up to 16 KiB, which are copied
   */
  CompletableFuture<Outcome> keep(List<String> streams, byte[] result);

  /**
   * Sends the event on to a later filter stage, whose workers get this result with their claims. No
   * payload is copied. A repeat, a full buffer and the result's size are as for a keep.
   *
   * @param stage its name, or empty for the next one
   */
  CompletableFuture<Outcome> pass(String stage, byte[] result);

  /** Keeps the event in no particular stream. */
  default CompletableFuture<Outcome> keep() {
    return keep("");
  }
}
