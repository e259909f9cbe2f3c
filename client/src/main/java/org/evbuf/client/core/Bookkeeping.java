package org.evbuf.client.core;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.client.EvbufException;
import org.evbuf.client.MeteredReads.Meter;
import org.evbuf.client.Sample;
import org.evbuf.client.core.read.MergingScan;
import org.evbuf.client.core.read.Reads;
import org.evbuf.client.core.routing.ClosedTotals;
import org.evbuf.client.core.routing.HolderSearch;
import org.evbuf.client.core.routing.Router;
import org.evbuf.client.core.routing.RunPlacement;
import org.evbuf.client.core.routing.RunResolver;
import org.evbuf.client.core.routing.SpanHolders;
import org.evbuf.client.core.routing.SpanHolders.Events;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.Futures;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.client.core.rpc.SingleCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.SpanLedger;
import org.evbuf.protocol.TriggerTypes;

/** Asks a run's groups where its events are, and acts on what they say. */
final class Bookkeeping {
  private static final int SAMPLE_BYTES = 16 << 20;

  /** Roughly what a call to one group costs on the heap, and an event in a list. */
  private static final int CALL_BYTES = 512;

  private static final int LISTED_BYTES = 160;

  private final ClientContext context;
  private final Router router;
  private final RunResolver runs;
  private final Orders orders;
  private final Meter meter;

  Bookkeeping(ClientContext context, Router router, RunResolver runs, Orders orders, Meter meter) {
    this.context = context;
    this.router = router;
    this.runs = runs;
    this.orders = orders;
    this.meter = meter;
  }

  Bookkeeping with(Meter other) {
    return new Bookkeeping(context, router, runs, orders, other);
  }

  Bookkeeping with(Orders other) {
    return new Bookkeeping(context, router, runs, other, meter);
  }

  CompletableFuture<Ledger> ledger(long run) {
    return ledgerBy(run, context.deadlineMs());
  }

  /** Stopped groups make it fail with what the others know, even where most nodes are lost. */
  CompletableFuture<Ledger> ledgerBy(long run, long deadlineMs) {
    return byGroup(
            runs.findUnendorsed(run, deadlineMs),
            0,
            -1L,
            Events.BEGUN,
            deadlineMs,
            group ->
                router.ask(
                    group,
                    SingleCall.query(
                        new Request.CountEvents(group, run), deadlineMs, Bookkeeping::counted)))
        .thenCompose(LedgerShares::sumOfRun)
        .thenCompose(
            sum -> runs.find(run, deadlineMs).thenApply(found -> emptyLedgerOf(found).plus(sum)));
  }

  /** A group that has yet to hear of the run can't name its stages and types. */
  private static Ledger emptyLedgerOf(RunPlacement placement) {
    return Ledger.EMPTY
        .withStages(
            placement.run().settings().stages().names().stream()
                .map(name -> new Ledger.Stage(name, 0, 0))
                .toList())
        .withTypes(
            placement.run().settings().types().names().stream().map(Ledger.OfType::none).toList());
  }

  CompletableFuture<BlockLedger> blockLedger(long run, long block) {
    long deadlineMs = context.deadlineMs();
    return runs.find(run, deadlineMs)
        .thenCompose(
            placement -> {
              Blocks blocks = placement.run().settings().blocks();
              Optional<String> problem = blocks.problemWith(run, block);
              if (problem.isPresent()) {
                throw ClientContext.invalid(problem.get());
              }
              return SpanHolders.find(
                      router,
                      placement,
                      blocks.firstEvent(block),
                      blocks.lastEvent(block),
                      Events.ALL,
                      deadlineMs)
                  .thenCompose(
                      groups -> {
                        meter.take((long) groups.size() * CALL_BYTES);
                        return new BlockShares(router, placement, block, deadlineMs).sum(groups);
                      });
            });
  }

  CompletableFuture<List<Gap>> gaps(long run, long firstEvent, long lastEvent) {
    long deadlineMs = context.deadlineMs();
    return askGroups(
            run,
            firstEvent,
            lastEvent,
            deadlineMs,
            group ->
                SingleCall.query(
                    new Request.FindGaps(group, run, firstEvent, lastEvent),
                    deadlineMs,
                    reply -> RetryingCall.expect(Reply.Gaps.class, reply).gaps()))
        .thenApply(
            shares ->
                shares.stream()
                    .flatMap(List::stream)
                    .sorted(Comparator.comparingInt(Gap::group))
                    .toList());
  }

  private static Ledger sum(List<Ledger> shares) {
    return shares.stream().reduce(Ledger.EMPTY, Ledger::plus);
  }

  private static Ledger counted(Reply reply) {
    return RetryingCall.expect(Reply.Counted.class, reply).ledger();
  }

  CompletableFuture<SpanLedger> ledger(long run, long firstEvent, long lastEvent) {
    long deadlineMs = context.deadlineMs();
    return count(run, firstEvent, lastEvent, deadlineMs)
        .thenCompose(
            span ->
                span.uncertain() == 0
                    ? CompletableFuture.completedFuture(span)
                    : runs.find(run, deadlineMs)
                        .thenCompose(placement -> settle(placement, span, lastEvent, deadlineMs)));
  }

  /** It counts again, since events may have begun after the first count and before the close. */
  private CompletableFuture<SpanLedger> settle(
      RunPlacement run, SpanLedger unsure, long lastEvent, long deadlineMs) {
    if (!run.run().judges().exist()) {
      return CompletableFuture.completedFuture(unsure);
    }
    long firstEvent = unsure.firstEvent();
    return ClosedTotals.ask(router, run, firstEvent, lastEvent, deadlineMs)
        .thenCompose(
            totals -> {
              OptionalLong begun = totals.begunIn(firstEvent, lastEvent);
              return begun.isEmpty()
                  ? CompletableFuture.completedFuture(unsure)
                  : count(run.run().run(), firstEvent, lastEvent, deadlineMs)
                      .thenApply(span -> span.withBegun(begun.getAsLong()));
            });
  }

  private CompletableFuture<SpanLedger> count(
      long run, long firstEvent, long lastEvent, long deadlineMs) {
    IntFunction<CompletableFuture<SpanLedger>> count =
        group ->
            router.ask(
                group,
                SingleCall.query(
                    new Request.CountSpan(group, run, firstEvent, lastEvent),
                    deadlineMs,
                    reply -> RetryingCall.expect(Reply.SpanCounted.class, reply).ledger()));
    return byGroup(
            runs.findUnendorsed(run, deadlineMs),
            firstEvent,
            lastEvent,
            Events.BEGUN,
            deadlineMs,
            count)
        .thenCompose(shares -> LedgerShares.sumOfSpan(firstEvent, shares))
        .thenCompose(span -> runs.find(run, deadlineMs).thenApply(endorsed -> span))
        .thenCompose(
            span -> {
              if (span.firstUnfinished().isPresent()
                  || span.reached().equals(Optional.of(lastEvent))) {
                return CompletableFuture.completedFuture(span);
              }
              // The run may have skipped the span's end, and gone on in other groups.
              return byGroup(runs.find(run, deadlineMs), 0, -1L, Events.BEGUN, deadlineMs, count)
                  .thenCompose(shares -> LedgerShares.sumOfSpan(firstEvent, shares))
                  .exceptionally(someGroupIsStopped -> span);
            });
  }

  CompletableFuture<Long> markIncomplete(
      long run, long firstEvent, long lastEvent, boolean replayed) {
    long deadlineMs = context.deadlineMs();
    return inGroups(
            run,
            firstEvent,
            lastEvent,
            Events.BEGUN,
            deadlineMs,
            group ->
                new ReceiptedOrder(orders, group, deadlineMs)
                    .give(
                        id ->
                            new Request.MarkIncomplete(
                                group, run, firstEvent, lastEvent, id, replayed)))
        .thenCompose(calls -> Futures.allParts("some of the events may be marked", calls))
        .thenApply(counts -> counts.stream().mapToLong(count -> count).sum());
  }

  CompletableFuture<Ledger> discard(long run, long deadlineMs) {
    return callGroups(
            run,
            0,
            -1L,
            deadlineMs,
            group ->
                orders.call(
                    group, new Request.Discard(group, run), deadlineMs, Bookkeeping::counted))
        .thenCompose(calls -> Futures.allParts("run " + run + " may be discarded in part", calls))
        .thenApply(Bookkeeping::sum);
  }

  /** Ends once the record, which the controller has committed, is in force in all its groups. */
  CompletableFuture<RunRecord> confirm(RunRecord record, long deadlineMs) {
    long run = record.run();
    return Futures.after(
        "the change to run " + run + " is recorded, but some groups have yet to take it up",
        askGroups(
                run,
                0,
                -1L,
                deadlineMs,
                group ->
                    SingleCall.query(
                        new Request.ConfirmRevision(group, run, record.revision()),
                        deadlineMs,
                        reply -> RetryingCall.expect(Reply.Done.class, reply)))
            .thenApply(confirmed -> record));
  }

  CompletableFuture<List<HeldEvent>> list(long run, HeldEvent.Listing listing, int max) {
    ClientContext.check("the most events of a list", max, 1, Limits.MAX_BATCH_EVENTS);
    return list(run, listing, max, context.deadlineMs());
  }

  private CompletableFuture<List<HeldEvent>> list(
      long run, HeldEvent.Listing listing, int max, long deadlineMs) {
    return callGroups(
            run,
            0,
            -1L,
            deadlineMs,
            group -> listed(new Request.ListEvents(group, run, listing, max), deadlineMs))
        .thenCompose(calls -> Futures.all(calls.map(share -> share.thenApply(this::metered))))
        .thenApply(
            shares ->
                shares.stream().flatMap(List::stream).sorted(listing.order()).limit(max).toList());
  }

  private List<HeldEvent> metered(List<HeldEvent> events) {
    long absent =
        events.stream().mapToInt(each -> each.missing().length + each.leftOut().length).sum();
    meter.take((long) LISTED_BYTES * events.size() + Integer.BYTES * absent);
    return events;
  }

  /** By the claim's own token, so that a repeated send can't end the next worker's claim. */
  CompletableFuture<Optional<HeldEvent.Holder>> takeBack(long run, long event) {
    // For an unclaimed event no node would hear the order, and so none would deny it.
    if (!new Request.TakeBack(0, run, event, 0, 0).allows(context.options.credentials().role())) {
      throw new EvbufException(Answer.DENIED, "only an operator may take a claim back");
    }
    long deadlineMs = context.deadlineMs();
    return runs.find(run, deadlineMs)
        .thenCompose(placement -> HolderSearch.groupOf(router, placement, event, deadlineMs))
        .thenCompose(group -> takeBack(group, run, event, deadlineMs));
  }

  private CompletableFuture<Optional<HeldEvent.Holder>> takeBack(
      int group, long run, long event, long deadlineMs) {
    return router
        .ask(group, listed(new Request.FindClaim(group, run, event), deadlineMs))
        .thenCompose(
            found -> {
              Optional<HeldEvent.Holder> holder =
                  found.stream().findFirst().flatMap(HeldEvent::holder);
              if (holder.isEmpty()) {
                return CompletableFuture.completedFuture(holder);
              }
              long token = holder.get().token();
              return new ReceiptedOrder(orders, group, deadlineMs)
                  .give(id -> new Request.TakeBack(group, run, event, token, id))
                  .thenApply(ended -> holder.filter(unused -> ended > 0));
            });
  }

  CompletableFuture<List<Sample>> sample(
      long run, int max, Selection selection, List<String> types) {
    ClientContext.check("the most events of a sample", max, 1, Limits.MAX_SAMPLE_EVENTS);
    long deadlineMs = context.deadlineMs();
    return runs.find(run, deadlineMs)
        .thenApply(placement -> checkHas(placement, types))
        .thenCompose(
            placement ->
                list(
                        run,
                        new HeldEvent.Listing(HeldEvent.Listing.Kind.NEWEST_COMPLETE, types),
                        max,
                        deadlineMs)
                    .thenCompose(
                        newest ->
                            Futures.all(
                                newest.stream()
                                    .map(
                                        event ->
                                            read(
                                                placement,
                                                event,
                                                selection,
                                                SAMPLE_BYTES / newest.size(),
                                                deadlineMs)))))
        .thenApply(samples -> samples.stream().flatMap(Optional::stream).toList());
  }

  private static RunPlacement checkHas(RunPlacement placement, List<String> types) {
    try {
      placement.run().settings().types().requireAll(placement.run().run(), types);
    } catch (IllegalArgumentException unknown) {
      throw ClientContext.invalid(String.valueOf(unknown.getMessage()));
    }
    return placement;
  }

  /**
   * One page is read in one step, and is short if a delete or a keep has freed fragments since the
   * list.
   */
  private CompletableFuture<Optional<Sample>> read(
      RunPlacement placement, HeldEvent event, Selection selection, int maxBytes, long deadlineMs) {

    int subdetectors = placement.run().settings().subdetectors();
    TriggerTypes types = placement.run().settings().types();
    int type = types.numberOf(event.type());
    long selected =
        IntStream.range(0, subdetectors)
            .filter(
                each ->
                    selection.includes(each)
                        && types.admit(type, each)
                        && Arrays.binarySearch(event.leftOut(), each) < 0)
            .count();
    IntFunction<Request> read =
        group ->
            new Request.Read(
                group,
                placement.run().run(),
                event.event(),
                0,
                event.event(),
                subdetectors - 1,
                selection,
                0,
                maxBytes);
    return HolderSearch.groupOf(router, placement, event.event(), deadlineMs)
        .thenCompose(
            group ->
                router.ask(
                    group,
                    SingleCall.query(read.apply(group), deadlineMs, MergingScan::decodePage)))
        .thenApply(
            page -> {
              meter.take(MergingScan.bytesOf(page.fragments()));
              return page;
            })
        .thenApply(
            page ->
                !page.more() && page.fragments().size() < selected
                    ? Optional.empty()
                    : Optional.of(
                        new Sample(event.event(), page.fragments(), page.more(), event.type())));
  }

  private static SingleCall<List<HeldEvent>> listed(Request request, long deadlineMs) {
    return SingleCall.query(
        request, deadlineMs, reply -> RetryingCall.expect(Reply.Listed.class, reply).events());
  }

  private <T> CompletableFuture<List<T>> askGroups(
      long run, long firstEvent, long lastEvent, long deadlineMs, IntFunction<SingleCall<T>> call) {
    return callGroups(run, firstEvent, lastEvent, deadlineMs, call).thenCompose(Futures::all);
  }

  /** One call to each group that has a share of the span. */
  private <T> CompletableFuture<Stream<CompletableFuture<T>>> callGroups(
      long run, long firstEvent, long lastEvent, long deadlineMs, IntFunction<SingleCall<T>> call) {
    return inGroups(
        run,
        firstEvent,
        lastEvent,
        Events.ALL,
        deadlineMs,
        group -> router.ask(group, call.apply(group)));
  }

  private <T> CompletableFuture<Stream<CompletableFuture<T>>> inGroups(
      long run,
      long firstEvent,
      long lastEvent,
      Events events,
      long deadlineMs,
      IntFunction<CompletableFuture<T>> start) {
    return byGroup(runs.find(run, deadlineMs), firstEvent, lastEvent, events, deadlineMs, start)
        .thenApply(calls -> calls.values().stream());
  }

  private <T> CompletableFuture<Map<Integer, CompletableFuture<T>>> byGroup(
      CompletableFuture<RunPlacement> run,
      long firstEvent,
      long lastEvent,
      Events events,
      long deadlineMs,
      IntFunction<CompletableFuture<T>> start) {
    Reads.checkOrder(firstEvent, lastEvent);
    return run.thenCompose(
            placement ->
                SpanHolders.find(router, placement, firstEvent, lastEvent, events, deadlineMs))
        .thenApply(
            groups -> {
              meter.take((long) groups.size() * CALL_BYTES);
              Map<Integer, CompletableFuture<T>> calls = new LinkedHashMap<>();
              groups.forEach(group -> calls.put(group, start.apply(group)));
              return calls;
            });
  }
}
