package org.evbuf.client.core.claim;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufException;
import org.evbuf.client.core.routing.Router;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Runs;

/** The claim of one chosen event, which goes to its group's owner. */
public final class EventClaim extends RetryingCall {
  private final CompletableFuture<Optional<Claim>> result;
  private final ClientContext context;
  private final LeaseManager leases;
  private final Request.ClaimEvent request;
  private final long longestHoldMs;
  private long sentMs;

  public EventClaim(
      ClientContext context,
      LeaseManager leases,
      int group,
      long run,
      long event,
      ClaimOptions options,
      long defaultWorker,
      long deadlineMs,
      CompletableFuture<Optional<Claim>> result) {
    super(deadlineMs, true);
    this.result = result;
    this.context = context;
    this.leases = leases;
    this.request =
        new Request.ClaimEvent(
            group,
            run,
            event,
            options.queue(),
            (int) options.lease().toMillis(),
            options.worker() == 0 ? defaultWorker : options.worker(),
            options.selection(),
            options.name().isEmpty() ? context.options.name() : options.name(),
            options.runs().map(Runs::stage).orElse(""),
            options.runs().map(Runs::types).orElse(List.of()));
    this.longestHoldMs = PendingClaim.ms(options.longestHold());
  }

  public void submit(Router router) {
    router.to(request.group()).submit(this);
  }

  @Override
  public Request request() {
    sentMs = context.nowMs();
    return request;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // If giving back fails, the lease runs out.
  public boolean accept(Reply reply) {
    List<Lease> granted =
        leases.open(expect(Reply.Claimed.class, reply), request.asClaim(), sentMs);
    if (granted.isEmpty() && inDoubt()) {
      end(Answer.UNKNOWN, "the event isn't waiting, but an earlier send may have claimed it");
    } else if (granted.isEmpty()) {
      result.complete(Optional.empty());
    } else if (context.nowMs() - sentMs >= request.leaseMs()) {
      granted.get(0).giveBack();
      end(Answer.UNKNOWN, "the claim's reply took longer than its lease");
    } else if (result.complete(Optional.of(granted.get(0)))) {
      leases.hold(granted.get(0), longestHoldMs);
    } else {
      granted.get(0).giveBack();
    }
    return true;
  }

  @Override
  public void end(Answer answer, String message) {
    result.completeExceptionally(new EvbufException(answer, message));
  }
}
