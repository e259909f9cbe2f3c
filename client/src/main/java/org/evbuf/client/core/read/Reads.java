package org.evbuf.client.core.read;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Fragment;
import org.evbuf.client.FragmentPage;
import org.evbuf.client.MeteredReads.Meter;
import org.evbuf.client.Scan;
import org.evbuf.client.Span;
import org.evbuf.client.core.routing.Router;
import org.evbuf.client.core.routing.RunResolver;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.SingleCall;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Selection;
import org.jspecify.annotations.Nullable;

/** Gets, scans and reads by token: each a {@link MergingScan} of one group or more. */
public final class Reads {
  private final ClientContext context;
  private final Router router;
  private final RunResolver runs;

  public Reads(ClientContext context, Router router, RunResolver runs) {
    this.context = context;
    this.router = router;
    this.runs = runs;
  }

  public static void checkOrder(long firstEvent, long lastEvent) {
    if (Long.compareUnsigned(firstEvent, lastEvent) > 0) {
      throw ClientContext.invalid(
          "the span's first event, %s, is after its last, %s"
              .formatted(Long.toUnsignedString(firstEvent), Long.toUnsignedString(lastEvent)));
    }
  }

  public CompletableFuture<Optional<byte[]>> get(long run, long event, int subdetector) {
    Span key = new Span(event, subdetector, event, subdetector);
    return whole(new MergingScan.Query(run, key, Selection.ALL, 0))
        .thenApply(fragments -> fragments.stream().findFirst().map(Fragment::value));
  }

  public CompletableFuture<List<Fragment>> read(
      long run, long event, long token, Selection selection) {
    // A token of 0 would ask for a read that nothing fences.
    ClientContext.check("a token", token, 1, Long.MAX_VALUE);
    return whole(new MergingScan.Query(run, Span.ofEvents(event, event), selection, token));
  }

  /** One request, and none ahead of it, so the caller alone decides how much is held. */
  public CompletableFuture<FragmentPage> readPage(
      long run, long event, long token, Selection selection, int first) {
    int last = Limits.MAX_SUBDETECTORS - 1;
    ClientContext.check("a token", token, 1, Long.MAX_VALUE);
    ClientContext.check("a subdetector", first, 0, last);
    long deadlineMs = context.deadlineMs();
    return runs.find(run, deadlineMs)
        .thenCompose(
            placement -> {
              int group = placement.groupOf(event, token);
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
              return router.ask(group, SingleCall.query(read, deadlineMs, MergingScan::decodePage));
            });
  }

  /** A claim names its group, so a worker never needs a run's record. */
  public CompletableFuture<List<Fragment>> readClaimed(int group, MergingScan.Query query) {
    return new MergingScan(context, router, query, group).rest(context.deadlineMs());
  }

  /** Any thread may call it, and use the scan. */
  public Scan scan(MergingScan.Query query) {
    return new Scan() {
      private @Nullable CompletableFuture<MergingScan> merge;

      /** The page that no caller has been given yet. One who cancels leaves it for the next. */
      private @Nullable CompletableFuture<List<Fragment>> page;

      private CompletableFuture<List<Fragment>> caller =
          CompletableFuture.completedFuture(List.of());

      @Override
      public CompletableFuture<List<Fragment>> next() {
        return context.start(this::serve);
      }

      private void serve(CompletableFuture<List<Fragment>> result) {
        if (!caller.isDone()) {
          throw ClientContext.invalid("the scan's last page has not arrived yet");
        }
        if (page == null || page.isCompletedExceptionally()) {
          long deadlineMs = context.deadlineMs();
          if (merge == null || merge.isCompletedExceptionally()) {
            merge = plan(query, deadlineMs);
          }
          page = merge.thenCompose(planned -> planned.next(deadlineMs));
        }
        caller = result;
        ClientContext.when(
            page,
            fragments -> {
              if (result.complete(fragments)) {
                page = null;
              }
            },
            result::completeExceptionally);
      }
    };
  }

  public CompletableFuture<List<Fragment>> firstPage(MergingScan.Query query, Meter meter) {
    long deadlineMs = context.deadlineMs();
    return plan(query, deadlineMs).thenCompose(merge -> merge.only(meter, deadlineMs));
  }

  private CompletableFuture<List<Fragment>> whole(MergingScan.Query query) {
    long deadlineMs = context.deadlineMs();
    return plan(query, deadlineMs).thenCompose(merge -> merge.rest(deadlineMs));
  }

  private CompletableFuture<MergingScan> plan(MergingScan.Query query, long deadlineMs) {
    Span span = query.span();
    checkOrder(span.firstEvent(), span.lastEvent());
    int lowest = span.firstEvent() == span.lastEvent() ? span.firstSubdetector() : 0;
    int highest = Limits.MAX_SUBDETECTORS - 1;
    ClientContext.check("a subdetector", span.firstSubdetector(), 0, highest);
    ClientContext.check("the span's last subdetector", span.lastSubdetector(), lowest, highest);
    return runs.find(query.run(), deadlineMs)
        .thenApply(
            placement ->
                query.token() == 0
                    ? new MergingScan(context, router, query, placement)
                    : new MergingScan(
                        context,
                        router,
                        query,
                        placement.groupOf(span.firstEvent(), query.token())));
  }
}
