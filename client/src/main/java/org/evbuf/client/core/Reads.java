package org.evbuf.client.core;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Fragment;
import org.evbuf.client.FragmentPage;
import org.evbuf.client.Scan;
import org.evbuf.client.Span;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Selection;
import org.jspecify.annotations.Nullable;

/** Gets, scans and reads by token: each a {@link Merge} of one group or more. */
final class Reads {
  private final Context context;
  private final Router router;
  private final RunFinder runs;

  Reads(Context context, Router router, RunFinder runs) {
    this.context = context;
    this.router = router;
    this.runs = runs;
  }

  static void checkOrder(long firstEvent, long lastEvent) {
    if (Long.compareUnsigned(firstEvent, lastEvent) > 0) {
      throw Context.invalid(
          "the span's first event, %s, is after its last, %s"
              .formatted(Long.toUnsignedString(firstEvent), Long.toUnsignedString(lastEvent)));
    }
  }

  CompletableFuture<Optional<byte[]>> get(long run, long event, int subdetector) {
    Span key = new Span(event, subdetector, event, subdetector);
    return whole(new Merge.Query(run, key, Selection.ALL, 0))
        .thenApply(fragments -> fragments.stream().findFirst().map(Fragment::value));
  }

  CompletableFuture<List<Fragment>> read(long run, long event, long token, Selection selection) {
    // A token of 0 would ask for a read that nothing fences.
    Context.check("a token", token, 1, Long.MAX_VALUE);
    return whole(new Merge.Query(run, Span.ofEvents(event, event), selection, token));
  }

  /** One request, and none ahead of it, so the caller alone decides how much is held. */
  CompletableFuture<FragmentPage> readPage(
      long run, long event, long token, Selection selection, int first) {
    int last = Limits.MAX_SUBDETECTORS - 1;
    Context.check("a token", token, 1, Long.MAX_VALUE);
    Context.check("a subdetector", first, 0, last);
    long deadlineMs = context.deadlineMs();
    return runs.find(run, deadlineMs)
        .thenCompose(
            deal -> {
              int group = deal.sharesOf(event, event).keySet().iterator().next();
              Request read =
                  new Request.Read(
                      group,
                      run,
                      event,
                      first,
                      event,
                      last,
                      selection,
                      token,
                      Limits.MAX_BATCH_BYTES);
              return router.ask(group, Ask.query(read, deadlineMs, Merge::unpack));
            });
  }

  /** A claim names its group, so a worker never needs a run's record. */
  CompletableFuture<List<Fragment>> readClaimed(int group, Merge.Query query) {
    Map<Integer, Long> share = Map.of(group, query.span().firstEvent());
    return new Merge(context, router, query, share).rest(context.deadlineMs());
  }

  /** Any thread may call it, and use the scan. */
  Scan scan(Merge.Query query) {
    return new Scan() {
      private @Nullable CompletableFuture<Merge> merge;

      @Override
      public CompletableFuture<List<Fragment>> next() {
        return context.call(
            () -> {
              long deadlineMs = context.deadlineMs();
              if (merge == null || merge.isCompletedExceptionally()) {
                merge = plan(query, deadlineMs);
              }
              return merge.thenCompose(planned -> planned.next(deadlineMs));
            });
      }
    };
  }

  private CompletableFuture<List<Fragment>> whole(Merge.Query query) {
    long deadlineMs = context.deadlineMs();
    return plan(query, deadlineMs).thenCompose(merge -> merge.rest(deadlineMs));
  }

  private CompletableFuture<Merge> plan(Merge.Query query, long deadlineMs) {
    Span span = query.span();
    checkOrder(span.firstEvent(), span.lastEvent());
    int lowest = span.firstEvent() == span.lastEvent() ? span.firstSubdetector() : 0;
    int highest = Limits.MAX_SUBDETECTORS - 1;
    Context.check("a subdetector", span.firstSubdetector(), 0, highest);
    Context.check("the span's last subdetector", span.lastSubdetector(), lowest, highest);
    return runs.find(query.run(), deadlineMs)
        .thenApply(
            deal ->
                new Merge(
                    context, router, query, deal.sharesOf(span.firstEvent(), span.lastEvent())));
  }
}
