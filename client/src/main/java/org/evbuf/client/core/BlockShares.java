package org.evbuf.client.core;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufException;
import org.evbuf.client.core.routing.Router;
import org.evbuf.client.core.routing.RunPlacement;
import org.evbuf.client.core.rpc.Futures;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.client.core.rpc.SingleCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.BlockShare;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/**
 * Adds up the groups' shares of a block's ledger. It is open only if all of them are: an earlier
 * call may have done without the open ones, and said that it is closed. So while the groups differ,
 * it waits for the close to reach the rest.
 */
final class BlockShares {
  private final Router router;
  private final RunPlacement run;
  private final long block;
  private final long deadlineMs;

  BlockShares(Router router, RunPlacement run, long block, long deadlineMs) {
    this.router = router;
    this.run = run;
    this.block = block;
    this.deadlineMs = deadlineMs;
  }

  CompletableFuture<BlockLedger> sum(Collection<Integer> groups) {
    return ask(groups, false)
        .thenCompose(
            shares ->
                differ(shares) ? ask(groups, true) : CompletableFuture.completedFuture(shares))
        .thenApply(this::ledgerOf);
  }

  private static boolean differ(List<Optional<BlockShare>> shares) {
    return shares.stream()
            .flatMap(Optional::stream)
            .map(share -> share.ledger().closed())
            .distinct()
            .count()
        > 1;
  }

  private CompletableFuture<List<Optional<BlockShare>>> ask(
      Collection<Integer> groups, boolean untilClosed) {
    return Futures.all(groups.stream().map(group -> router.ask(group, count(group, untilClosed))));
  }

  private SingleCall<Optional<BlockShare>> count(int group, boolean untilClosed) {
    return SingleCall.query(
        new Request.CountBlock(group, run.run().run(), block),
        deadlineMs,
        reply -> {
          Optional<BlockShare> share = RetryingCall.expect(Reply.BlockCounted.class, reply).share();
          if (untilClosed && share.isPresent() && !share.get().ledger().closed()) {
            throw new EvbufException(
                Answer.NO_MAJORITY, "group " + group + " has yet to take up the block's close");
          }
          return share;
        });
  }

  /** {@code TOO_LATE} says that the block is final, so one group's word isn't enough for it. */
  private BlockLedger ledgerOf(List<Optional<BlockShare>> shares) {
    List<BlockShare> known = shares.stream().flatMap(Optional::stream).toList();
    if (known.size() == shares.size()) {
      return BlockShare.sum(run.placement(), known);
    }
    throw known.stream().allMatch(share -> share.ledger().isFinal())
        ? new EvbufException(Answer.TOO_LATE, "the block's ledger has made way for newer ones")
        : new EvbufException(
            Answer.NO_MAJORITY,
            "the block is not final yet, and a group no longer has its part of the ledger");
  }
}
