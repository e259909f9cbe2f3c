package org.evbuf.client.core;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.evbuf.client.Admin;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.RunSummary;
import org.evbuf.protocol.SpanLedger;

/** The calls that go to the controller, to every group of a run, or to one named node. */
final class AdminCalls implements Admin {
  private final Context context;
  private final Peers peers;
  private final Directory directory;
  private final Router router;
  private final RunFinder runs;
  private final Bookkeeping bookkeeping;

  AdminCalls(
      Context context,
      Peers peers,
      Directory directory,
      Router router,
      RunFinder runs,
      Bookkeeping bookkeeping) {
    this.bookkeeping = bookkeeping;
    this.context = context;
    this.peers = peers;
    this.directory = directory;
    this.router = router;
    this.runs = runs;
  }

  @Override
  public CompletableFuture<RunRecord> openRun(long run, RunSettings settings) {
    return changeRun(run, new Request.OpenRun(run, settings));
  }

  @Override
  public CompletableFuture<RunRecord> closeRun(long run) {
    return changeRun(run, new Request.CloseRun(run));
  }

  @Override
  public CompletableFuture<RunRecord> expect(
      long run, int subdetector, long fromEvent, boolean expected) {
    return changeRun(run, new Request.Expect(run, subdetector, fromEvent, expected));
  }

  @Override
  public CompletableFuture<RunSummary> summary(long run) {
    return context.call(
        () -> {
          long deadlineMs = context.deadlineMs();
          Ask<RunSummary> ask =
              Ask.query(
                  new Request.Summarise(run),
                  deadlineMs,
                  reply -> Errand.expect(Reply.Summary.class, reply).summary());
          return directory
              .known(deadlineMs)
              .thenCompose(atlas -> router.ask(ClusterMap.CONTROLLER, ask));
        });
  }

  @Override
  public CompletableFuture<ClusterMap> drain(long node, boolean draining) {
    return context.call(
        () -> order(new Request.Drain(node, draining), reply -> directory.install(reply).map));
  }

  @Override
  public CompletableFuture<Long> markIncomplete(long run, long firstEvent, long lastEvent) {
    return context.call(
        () -> {
          Reads.checkOrder(firstEvent, lastEvent);
          long deadlineMs = context.deadlineMs();
          IntFunction<Ask<Long>> mark =
              group ->
                  Ask.change(
                      new Request.MarkIncomplete(group, run, firstEvent, lastEvent),
                      deadlineMs,
                      reply -> Errand.expect(Reply.Count.class, reply).count());
          return bookkeeping
              .askGroups(run, firstEvent, lastEvent, mark)
              .thenApply(counts -> counts.stream().mapToLong(count -> count).sum());
        });
  }

  @Override
  public CompletableFuture<Ledger> ledger(long run) {
    return context.call(
        () -> {
          long deadlineMs = context.deadlineMs();
          IntFunction<Ask<Ledger>> count =
              group ->
                  Ask.query(
                      new Request.CountEvents(group, run),
                      deadlineMs,
                      reply -> Errand.expect(Reply.Counted.class, reply).ledger());
          return bookkeeping
              .askGroups(run, 0, -1L, count)
              .thenApply(shares -> shares.stream().reduce(Ledger.EMPTY, Ledger::plus));
        });
  }

  @Override
  public CompletableFuture<SpanLedger> ledger(long run, long firstEvent, long lastEvent) {
    return context.call(() -> bookkeeping.ledger(run, firstEvent, lastEvent));
  }

  @Override
  public CompletableFuture<List<HeldEvent>> oldestFilling(long run, int max) {
    return context.call(() -> bookkeeping.list(run, HeldEvent.Listing.OLDEST_FILLING, max));
  }

  @Override
  public CompletableFuture<List<HeldEvent>> oldestClaimed(long run, int max) {
    return context.call(() -> bookkeeping.list(run, HeldEvent.Listing.OLDEST_CLAIMED, max));
  }

  @Override
  public CompletableFuture<Optional<HeldEvent.Holder>> takeBack(long run, long event) {
    return context.call(() -> bookkeeping.takeBack(run, event));
  }

  @Override
  public CompletableFuture<ClusterMap> map() {
    return withFallback(() -> runs.latest(shareOfDeadlineMs()), Function.identity())
        .thenApply(atlas -> atlas.map);
  }

  @Override
  public CompletableFuture<ClusterStatus> status() {
    return withFallback(this::statusFromController, this::statusFromNodes);
  }

  @Override
  public CompletableFuture<NodeReport> describe(String address) {
    return context.call(() -> describe(address, context.deadlineMs()));
  }

  @Override
  public CompletableFuture<Long> clockMs(String address) {
    return context.call(
        () ->
            NodeCall.start(
                context,
                peers.at(address),
                Ask.query(
                    new Request.ReadClock(),
                    context.deadlineMs(),
                    reply -> Errand.expect(Reply.Count.class, reply).count())));
  }

  @Override
  public CompletableFuture<Void> form(String address, ClusterMap.Shape shape) {
    return changeNode(address, new Request.Form(shape));
  }

  @Override
  public CompletableFuture<Void> salvage(String address, int group) {
    return changeNode(address, new Request.Salvage(group));
  }

  private CompletableFuture<RunRecord> changeRun(long run, Request.ToController request) {
    return context.call(
        () -> {
          Context.check("the run number", run, 0, Limits.MAX_RUN);
          return order(request, reply -> Errand.expect(Reply.Run.class, reply).run());
        });
  }

  private <T> CompletableFuture<T> order(Request.ToController request, Function<Reply, T> reader) {
    long deadlineMs = context.deadlineMs();
    Ask<T> ask = Ask.change(request, deadlineMs, reader);
    return directory.known(deadlineMs).thenCompose(atlas -> router.ask(request.group(), ask));
  }

  private CompletableFuture<Void> changeNode(String address, Request request) {
    return context.call(
        () -> {
          Ask<Reply.Done> ask =
              Ask.change(
                  request, context.deadlineMs(), reply -> Errand.expect(Reply.Done.class, reply));
          return NodeCall.start(context, peers.at(address), ask).thenRun(() -> {});
        });
  }

  private CompletableFuture<NodeReport> describe(String address, long deadlineMs) {
    Ask<NodeReport> ask =
        Ask.query(
            new Request.Describe(),
            deadlineMs,
            reply -> Errand.expect(Reply.Description.class, reply).report());
    return NodeCall.start(context, peers.at(address), ask);
  }

  /** The controller and the nodes each get a part of the deadline, so that both fit in it. */
  private long shareOfDeadlineMs() {
    return context.nowMs() + context.timeoutMs() / 4;
  }

  /** Asks the controller or, if it has no majority, makes do with a node's map. */
  private <T> CompletableFuture<T> withFallback(
      Supplier<CompletableFuture<T>> fromController,
      Function<CompletableFuture<Atlas>, CompletableFuture<T>> fromNodes) {
    Function<Throwable, CompletableFuture<T>> fallBack =
        failure ->
            EvbufException.of(failure).answer() == Answer.NO_MAJORITY && !context.closed()
                ? fromNodes.apply(directory.fetch(shareOfDeadlineMs()))
                : CompletableFuture.failedFuture(failure);
    return context.call(
        () ->
            directory
                .known(context.deadlineMs())
                .thenCompose(atlas -> fromController.get().exceptionallyCompose(fallBack)));
  }

  private CompletableFuture<ClusterStatus> statusFromController() {
    long deadlineMs = shareOfDeadlineMs();
    Ask<Reply.Reports> ask =
        Ask.query(
            new Request.Status(), deadlineMs, reply -> Errand.expect(Reply.Reports.class, reply));
    return router
        .ask(ClusterMap.CONTROLLER, ask)
        .thenCombine(
            runs.latest(deadlineMs),
            (reports, atlas) ->
                new ClusterStatus(atlas.map, reports.controller(), reports.nodes()));
  }

  private CompletableFuture<ClusterStatus> statusFromNodes(CompletableFuture<Atlas> fetched) {
    return fetched.thenCompose(
        atlas ->
            Futures.all(atlas.addresses.stream().map(this::hear))
                .thenApply(
                    heard ->
                        new ClusterStatus(
                            atlas.map, 0, heard.stream().flatMap(Optional::stream).toList())));
  }

  /** A node's own report, or none if it can't be reached. */
  private CompletableFuture<Optional<Reply.Heard>> hear(String address) {
    return describe(address, shareOfDeadlineMs())
        .thenApply(report -> Optional.of(new Reply.Heard(report, 0)))
        .exceptionallyCompose(
            failure ->
                EvbufException.of(failure).answer().refusesClient()
                    ? CompletableFuture.failedFuture(failure)
                    : CompletableFuture.completedFuture(Optional.empty()));
  }
}
