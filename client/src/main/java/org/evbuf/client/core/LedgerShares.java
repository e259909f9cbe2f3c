package org.evbuf.client.core;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import org.evbuf.client.EvbufException;
import org.evbuf.client.PartialLedger;
import org.evbuf.client.core.rpc.Futures;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.SpanLedger;

/** Adds up the groups' counts. If one is missing, the sum fails with what the others know. */
final class LedgerShares {
  private interface Partial<T> {
    PartialLedger of(T sum, List<Integer> stoppedGroups);
  }

  private LedgerShares() {}

  static CompletableFuture<Ledger> sumOfRun(Map<Integer, CompletableFuture<Ledger>> shares) {
    return sum(
        shares,
        Ledger.EMPTY,
        Ledger::plus,
        (sum, stopped) ->
            new PartialLedger(
                shares.size(),
                stopped,
                sum.filling(),
                sum.ready(),
                sum.claimed(),
                sum.kept(),
                sum.quarantined(),
                sum.deleted() + sum.archived() + sum.discarded()));
  }

  static CompletableFuture<SpanLedger> sumOfSpan(
      long firstEvent, Map<Integer, CompletableFuture<SpanLedger>> shares) {
    return sum(
        shares,
        SpanLedger.empty(firstEvent),
        SpanLedger::plus,
        (sum, stopped) ->
            new PartialLedger(
                shares.size(),
                stopped,
                sum.filling(),
                sum.ready(),
                sum.claimed(),
                sum.kept(),
                sum.quarantined(),
                sum.finished()));
  }

  private static <T> CompletableFuture<T> sum(
      Map<Integer, CompletableFuture<T>> shares,
      T empty,
      BinaryOperator<T> plus,
      Partial<T> partial) {
    return Futures.all(shares.values().stream())
        .handle(
            (all, failure) -> {
              if (failure == null) {
                return all.stream().reduce(empty, plus);
              }
              EvbufException refusal = EvbufException.of(failure);
              if (refusal.answer() != Answer.NO_MAJORITY && refusal.answer() != Answer.UNKNOWN) {
                throw refusal;
              }
              T sum = empty;
              List<Integer> stopped = new ArrayList<>();
              for (var share : new TreeMap<>(shares).entrySet()) {
                if (share.getValue().isCompletedExceptionally()) {
                  stopped.add(share.getKey());
                } else {
                  sum = plus.apply(sum, share.getValue().join());
                }
              }
              throw refusal.with(partial.of(sum, List.copyOf(stopped)));
            });
  }
}
