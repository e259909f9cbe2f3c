package org.evbuf.client.core;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/** The claim of one chosen event, which goes to its group's owner. */
final class EventClaim extends Errand {
  final CompletableFuture<Optional<Claim>> result = new CompletableFuture<>();

  private final Context context;
  private final Leases leases;
  private final Request.ClaimEvent request;
  private final long longestHoldMs;
  private long sentMs;

  EventClaim(
      Context context,
      Leases leases,
      Request.ClaimEvent request,
      long longestHoldMs,
      long deadlineMs) {
    super(deadlineMs, true);
    this.context = context;
    this.leases = leases;
    this.request = request;
    this.longestHoldMs = longestHoldMs;
  }

  @Override
  Request request() {
    sentMs = context.nowMs();
    return request;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // If giving back fails, the lease runs out.
  boolean accept(Reply reply) {
    List<Lease> granted =
        leases.open(expect(Reply.Claimed.class, reply), request.asClaim(), sentMs);
    if (granted.isEmpty() && inDoubt()) {
      end(Answer.UNKNOWN, "the event isn't waiting, but an earlier send may have claimed it");
    } else if (granted.isEmpty()) {
      result.complete(Optional.empty());
    } else if (context.nowMs() - sentMs >= request.leaseMs()) {
      granted.get(0).giveBack();
      end(Answer.UNKNOWN, "the claim's reply took longer than its lease");
    } else {
      leases.hold(granted.get(0), longestHoldMs);
      result.complete(Optional.of(granted.get(0)));
    }
    return true;
  }

  @Override
  void end(Answer answer, String message) {
    result.completeExceptionally(new EvbufException(answer, message));
  }
}
