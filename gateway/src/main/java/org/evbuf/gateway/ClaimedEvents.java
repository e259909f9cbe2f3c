package org.evbuf.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Claim;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Grant;
import org.jspecify.annotations.Nullable;

/** The reply to a claim. Any event that can't be handed to the worker is given back. */
@SuppressWarnings("FutureReturnValueIgnored") // If that fails, the lease expires.
final class ClaimedEvents implements Result {
  /** Once a reply holds this much, no more events join it. */
  static final int FULL_BYTES = 32 << 20;

  private record Event(Claim claim, List<Fragment> fragments) {}

  private final List<Event> events = new ArrayList<>();
  private long bytes;
  private @Nullable Throwable failure;

  private ClaimedEvents() {}

  /**
   * Most events came with their fragments. Giants are read one at a time, to bound the memory. The
   * result is an error only if there were events and none could be read.
   */
  static CompletableFuture<Result> gather(List<Claim> claims) {
    ClaimedEvents reply = new ClaimedEvents();
    CompletableFuture<?> gathered = completedFuture(null);
    for (Claim claim : claims) {
      gathered = gathered.thenCompose(previous -> reply.add(claim));
    }
    return gathered.thenApply(
        all -> reply.events.isEmpty() && reply.failure != null ? Result.of(reply.failure) : reply);
  }

  static void writeFragments(RespWriter out, List<Fragment> fragments) {
    out.map(fragments.size());
    fragments.forEach(fragment -> out.integer(fragment.subdetector()).bytes(fragment.value()));
  }

  @Override
  public void writeTo(RespWriter out) {
    out.array(events.size());
    for (Event event : events) {
      Grant grant = event.claim().grant();
      out.map(11);
      out.text("run").integer(grant.run());
      out.text("event").event(grant.event());
      out.text("token").integer(grant.token());
      out.text("attempt").integer(grant.attempt());
      out.text("incomplete").text(grant.incomplete().name());
      out.text("missing").integers(grant.missing());
      out.text("left-out").integers(grant.leftOut());
      out.text("quarantined").integer(grant.quarantined() ? 1 : 0);
      out.text("stream").text(grant.stream());
      out.text("failed-workers").array(grant.failedWorkers().size());
      grant.failedWorkers().forEach(out::integer);
      writeFragments(out.text("fragments"), event.fragments());
    }
  }

  @Override
  public void undelivered() {
    events.forEach(event -> event.claim().giveBack());
  }

  private CompletableFuture<?> add(Claim claim) {
    if (bytes >= FULL_BYTES) {
      claim.giveBack();
      return completedFuture(null);
    }
    return claim
        .fragments()
        .thenAccept(
            fragments -> {
              events.add(new Event(claim, fragments));
              bytes += bytesOf(fragments);
            })
        .exceptionally(
            unreadable -> {
              failure = unreadable;
              claim.giveBack();
              return null;
            });
  }

  private static long bytesOf(List<Fragment> fragments) {
    return fragments.stream().mapToLong(fragment -> fragment.value().length).sum();
  }
}
