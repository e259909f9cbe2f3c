package org.evbuf.client.core;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.client.Admin;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufException;
import org.evbuf.client.NodeSurvey;
import org.evbuf.client.Requester;
import org.evbuf.client.core.routing.EndorsedMap;
import org.evbuf.client.core.routing.MapRefresher;
import org.evbuf.client.core.routing.Router;
import org.evbuf.client.core.routing.RunResolver;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.ConnectionPool;
import org.evbuf.client.core.rpc.Futures;
import org.evbuf.client.core.rpc.NodeCall;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.client.core.rpc.SingleCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Delays;
import org.evbuf.protocol.Description;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.GroupLogs;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.ReadoutReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.RunSummary;
import org.evbuf.protocol.SpanLedger;
import org.evbuf.protocol.wire.Release;

/** The calls that go to the controller, to every group of a run, or to one named node. */
final class AdminCalls implements Admin {
  private final ClientContext context;
  private final ConnectionPool connections;
  private final MapRefresher maps;
  private final Router router;
  private final RunResolver runs;
  private final Orders orders;
  private final Bookkeeping bookkeeping;
  private final NodeAbsences absences;

  AdminCalls(
      ClientContext context,
      ConnectionPool connections,
      MapRefresher maps,
      Router router,
      RunResolver runs,
      Orders orders,
      Bookkeeping bookkeeping) {
    this.orders = orders;
    this.bookkeeping = bookkeeping;
    this.context = context;
    this.connections = connections;
    this.maps = maps;
    this.router = router;
    this.runs = runs;
    absences = new NodeAbsences(context, connections, router);
  }

  @Override
  public Admin onBehalfOf(Requester requester) {
    Orders relayed = new Orders(context, router, requester);
    return new AdminCalls(
        context, connections, maps, router, runs, relayed, bookkeeping.with(relayed));
  }

  @Override
  public CompletableFuture<RunRecord> openRun(
      long run, RunSettings settings, Description description) {
    Request.OpenRun request = new Request.OpenRun(run, settings, description);
    return context.call(() -> askAboutRun(orderOnRun(run, request)));
  }

  @Override
  public CompletableFuture<RunRecord> closeRun(long run) {
    return context.call(() -> askAboutRun(orderOnRun(run, new Request.CloseRun(run))));
  }

  @Override
  public CompletableFuture<RunRecord> expect(
      long run, List<Integer> subdetectors, long fromEvent, long throughEvent, boolean expected) {
    return revise(
        run, new Request.Expect(run, List.copyOf(subdetectors), fromEvent, throughEvent, expected));
  }

  @Override
  public CompletableFuture<RunRecord> changeRun(long run, RunChange change) {
    return revise(run, new Request.ChangeRun(run, change));
  }

  @Override
  public CompletableFuture<RunRecord> closeBlock(long run, long block) {
    return revise(run, new Request.CloseBlock(run, block));
  }

  @Override
  public CompletableFuture<RunRecord> end(long run, Ending ending) {
    return revise(run, new Request.End(run, ending));
  }

  @Override
  public CompletableFuture<BlockLedger> blockLedger(long run, long block) {
    return context.call(() -> bookkeeping.blockLedger(run, block));
  }

  @Override
  public CompletableFuture<Boolean> hasEnded(long run, Queue queue) {
    return context.call(
        () -> {
          long deadlineMs = context.deadlineMs();
          return EndorsedMap.await(context, maps, deadlineMs)
              .thenCompose(endorsed -> maps.fetch(deadlineMs))
              .thenCompose(
                  known ->
                      known
                              .map
                              .run(run)
                              .filter(record -> record.state() == RunRecord.State.CLOSED)
                              .isPresent()
                          ? bookkeeping
                              .ledgerBy(run, deadlineMs)
                              .thenApply(
                                  ledger ->
                                      ledger.held()
                                          == (queue == Queue.KEPT
                                              ? 0
                                              : ledger.kept() + ledger.quarantined()))
                          : CompletableFuture.completedFuture(false));
        });
  }

  @Override
  public CompletableFuture<RunRecord> run(long run) {
    return context.call(
        () -> {
          long deadlineMs = context.deadlineMs();
          return runs.find(run, deadlineMs)
              .thenCompose(
                  found -> mapBy(deadlineMs).thenApply(map -> map.run(run).orElse(found.run())));
        });
  }

  @Override
  public CompletableFuture<Long> blockSize(long run) {
    return context.call(
        () ->
            runs.find(run, context.deadlineMs())
                .thenApply(placement -> placement.run().settings().blocks().size()));
  }

  /** Only once every group has closed the run, so that a refusal has discarded nothing. */
  @Override
  public CompletableFuture<Ledger> discardRun(long run) {
    return context.call(
        () -> {
          long deadlineMs = context.deadlineMs();
          return EndorsedMap.await(context, maps, deadlineMs)
              .thenCompose(endorsed -> mapThatShowsClosed(run, deadlineMs))
              .thenCompose(
                  map -> {
                    RunRecord.State state = map.run(run).map(RunRecord::state).orElse(null);
                    if (state != RunRecord.State.CLOSED) {
                      String why =
                          state == null ? "has not been opened" : "is not closed. Close it first";
                      throw ClientContext.invalid("run " + run + " " + why);
                    }
                    return bookkeeping.discard(run, deadlineMs);
                  });
        });
  }

  @Override
  public CompletableFuture<RunSummary> summary(long run) {
    return context.call(
        () -> {
          long deadlineMs = context.deadlineMs();
          SingleCall<RunSummary> call =
              SingleCall.query(
                  new Request.Summarise(run),
                  deadlineMs,
                  reply -> RetryingCall.expect(Reply.Summary.class, reply).summary());
          return askAboutRun(call);
        });
  }

  @Override
  public CompletableFuture<ClusterMap> drain(List<Long> nodes, boolean draining) {
    Request.Drain request = new Request.Drain(List.copyOf(nodes), draining);
    return context.call(() -> changeMap(request));
  }

  @Override
  public CompletableFuture<ClusterMap> declareLost(List<Long> nodes) {
    Request.DeclareLost request = new Request.DeclareLost(List.copyOf(nodes));
    return context.call(
        () -> {
          long deadlineMs = context.deadlineMs();
          return maps.known(deadlineMs)
              .thenCompose(known -> recordLoss(known.map, request, deadlineMs))
              .thenCompose(
                  map ->
                      Futures.after("the controller has recorded the loss", reportsBy(deadlineMs))
                          .thenCompose(
                              status -> absences.confirm(map, status, request.nodes(), deadlineMs))
                          .thenApply(done -> map));
        });
  }

  /**
   * Ending the controller's wait can't be undone, so one that commits, or had no time to, is left
   * alone. Most of the deadline is kept for one that must be elected, and then listens for 3 s.
   */
  private CompletableFuture<ClusterMap> recordLoss(
      ClusterMap known, Request.DeclareLost request, long deadlineMs) {
    long answerByMs = Math.min(deadlineMs, context.nowMs() + leastAnswerMs());
    return askController(SingleCall.query(new Request.TryCommit(), answerByMs, reply -> reply))
        .handle((done, failure) -> failure == null)
        .thenCombine(
            absences.requireGone(
                known, request.nodes(), shareOf((context.nowMs() + deadlineMs) / 2)),
            (answers, gone) -> answers)
        .thenCompose(
            answers ->
                answers || context.nowMs() >= deadlineMs
                    ? changeMap(request, deadlineMs)
                    : absences.endingControllersWait(
                        known, request.nodes(), changeMap(request, deadlineMs)));
  }

  @Override
  public CompletableFuture<ClusterMap> takeOut(String zone, Duration time) {
    return context.call(
        () -> {
          ClientContext.check("the time out in ms", time.toMillis(), 1, Integer.MAX_VALUE);
          return changeMap(new Request.TakeOut(zone, (int) time.toMillis()));
        });
  }

  @Override
  public CompletableFuture<List<Integer>> groupsNeeding(String zone) {
    return context.call(
        () -> {
          long deadlineMs = context.deadlineMs();
          return maps.known(deadlineMs)
              .thenCompose(known -> runs.latest(deadlineMs))
              .thenCompose(latest -> absences.groupsNeeding(latest.map, zone, deadlineMs));
        });
  }

  @Override
  public CompletableFuture<ClusterMap> bringBack(String zone) {
    return context.call(() -> changeMap(new Request.TakeOut(zone, 0)));
  }

  @Override
  public CompletableFuture<ClusterMap> finalizeLevel(int level) {
    return context.call(() -> changeMap(new Request.Finalize(level)));
  }

  @Override
  public CompletableFuture<Long> markIncomplete(long run, long firstEvent, long lastEvent) {
    return context.call(() -> bookkeeping.markIncomplete(run, firstEvent, lastEvent, false));
  }

  @Override
  public CompletableFuture<RunRecord> beginReplay(long run, Provenance.Source source) {
    return context.call(() -> askAboutRun(orderOnRun(run, new Request.BeginReplay(run, source))));
  }

  @Override
  public CompletableFuture<Long> markReplayed(long run, long event) {
    return context.call(() -> bookkeeping.markIncomplete(run, event, event, true));
  }

  @Override
  public CompletableFuture<List<Gap>> gaps(long run, long firstEvent, long lastEvent) {
    return context.call(() -> bookkeeping.gaps(run, firstEvent, lastEvent));
  }

  @Override
  public CompletableFuture<Ledger> ledger(long run) {
    return context.call(() -> bookkeeping.ledger(run));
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
    return context.call(() -> mapBy(context.deadlineMs()));
  }

  @Override
  public CompletableFuture<ClusterMap> knownMap() {
    return context.call(() -> maps.known(context.deadlineMs()).thenApply(index -> index.map));
  }

  private CompletableFuture<ClusterMap> mapBy(long deadlineMs) {
    return withFallback(
            deadlineMs,
            () -> runs.latest(shareOf(deadlineMs)),
            () -> maps.fetch(shareOf(deadlineMs)))
        .thenApply(mapIndex -> mapIndex.map);
  }

  @Override
  public CompletableFuture<ClusterStatus> status() {
    return context.call(
        () -> {
          long deadlineMs = context.deadlineMs();
          return reportsBy(deadlineMs)
              .thenCompose(status -> absences.withUnheard(status, deadlineMs));
        });
  }

  private CompletableFuture<ClusterStatus> reportsBy(long deadlineMs) {
    return withFallback(
        deadlineMs,
        () -> statusFromController(shareOf(deadlineMs)),
        () -> statusFromNodes(deadlineMs));
  }

  @Override
  public CompletableFuture<NodeSurvey> survey() {
    return context.call(
        () -> {
          long deadlineMs = context.deadlineMs();
          return mapBy(deadlineMs).thenCompose(map -> search(map, () -> deadlineMs));
        });
  }

  @Override
  public CompletableFuture<NodeReport> describe(String address) {
    return context.call(
        () -> describe(address, context.deadlineMs()).thenApply(Reply.Description::report));
  }

  @Override
  public CompletableFuture<List<String>> seeds(String address) {
    return context.call(
        () -> describe(address, context.deadlineMs()).thenApply(Reply.Description::seeds));
  }

  @Override
  public CompletableFuture<Map<String, String>> seedAddresses(String address) {
    return context.call(
        () ->
            describe(address, context.deadlineMs())
                .thenApply(
                    node ->
                        node.seedAddresses().stream()
                            .collect(
                                Collectors.toMap(
                                    Reply.SeedAddress::seed, Reply.SeedAddress::address))));
  }

  @Override
  public CompletableFuture<Delays> delays(String address) {
    return askNode(
        address,
        new Request.DescribeDelays(),
        reply -> RetryingCall.expect(Reply.Delayed.class, reply).delays());
  }

  @Override
  public CompletableFuture<List<ReadoutReport>> readouts(String address, List<Long> runs) {
    return askNode(
        address,
        new Request.ListReadouts(List.copyOf(runs)),
        reply -> RetryingCall.expect(Reply.Readouts.class, reply).readouts());
  }

  @Override
  public CompletableFuture<Long> clockMs(String address) {
    return askNode(
        address,
        new Request.ReadClock(),
        reply -> RetryingCall.expect(Reply.Count.class, reply).count());
  }

  @Override
  public CompletableFuture<Reply.Installed> installed(String address) {
    return askNode(
        address,
        new Request.FindInstalled(),
        reply -> RetryingCall.expect(Reply.Installed.class, reply));
  }

  @Override
  public CompletableFuture<Void> restart(String address, Release onto) {
    return context.call(() -> changeNode(address, new Request.Restart(onto), context.deadlineMs()));
  }

  private <T> CompletableFuture<T> askNode(
      String address, Request request, Function<Reply, T> result) {
    return context.call(
        () ->
            NodeCall.start(
                context,
                connections.at(address),
                SingleCall.query(request, context.deadlineMs(), result)));
  }

  @Override
  public CompletableFuture<Void> form(String address, ClusterMap.Shape shape) {
    return context.call(() -> changeNode(address, new Request.Form(shape), context.deadlineMs()));
  }

  @Override
  public CompletableFuture<Void> salvage(String address, int group, List<Long> voteless) {
    List<Long> fixed = List.copyOf(voteless);
    return context.call(
        () -> {
          long deadlineMs = context.deadlineMs();
          return maps.known(deadlineMs)
              .thenCompose(known -> briefSurvey(deadlineMs))
              .thenCompose(survey -> salvage(address, group, fixed, survey, deadlineMs))
              .thenRun(() -> {});
        });
  }

  @Override
  public CompletableFuture<List<Gap>> salvage(
      String address, int group, List<Long> voteless, NodeSurvey survey) {
    List<Long> fixed = List.copyOf(voteless);
    return context.call(() -> salvage(address, group, fixed, survey, context.deadlineMs()));
  }

  private CompletableFuture<List<Gap>> salvage(
      String address, int group, List<Long> voteless, NodeSurvey survey, long deadlineMs) {
    survey.requireNoRefusals();
    CompletableFuture<Request.Order> order =
        group == ClusterMap.CONTROLLER
            ? newestMap(address, survey, deadlineMs)
                .thenApply(
                    map ->
                        new Request.SalvageController(
                            voteless, nodesOf(survey), map, context.loop.timeOfDayMs()))
            : CompletableFuture.completedFuture(
                new Request.Salvage(group, voteless, holdersOf(group, survey)));
    return order
        .thenCompose(request -> changeNode(address, request, Reply.Gaps.class, deadlineMs))
        .thenApply(Reply.Gaps::gaps);
  }

  /** The heir may not reach the survivor that has it. */
  private CompletableFuture<byte[]> newestMap(String heir, NodeSurvey survey, long deadlineMs) {
    String holder =
        survey.reports().stream()
            .max(
                Comparator.comparingLong(NodeReport::mapVersion)
                    .thenComparing(node -> node.address().equals(heir)))
            .map(NodeReport::address)
            .orElse(heir);
    SingleCall<byte[]> call =
        SingleCall.query(
            new Request.FetchMap(0),
            deadlineMs,
            reply -> RetryingCall.expect(Reply.Map.class, reply).encoded());
    return NodeCall.start(context, connections.at(holder), call);
  }

  private static List<ClusterMap.Node> nodesOf(NodeSurvey survey) {
    return survey.reports().stream()
        .map(node -> new ClusterMap.Node(node.id(), node.address(), node.zone(), false))
        .toList();
  }

  private static List<Long> holdersOf(int group, NodeSurvey survey) {
    return new GroupLogs(survey.reports())
        .holding(group).stream().map(log -> log.node().id()).toList();
  }

  private SingleCall<RunRecord> orderOnRun(long run, Request.Order request) {
    ClientContext.check("the run number", run, 0, Limits.MAX_RUN);
    return orders.call(
        ClusterMap.CONTROLLER,
        request,
        context.deadlineMs(),
        reply -> RetryingCall.expect(Reply.Run.class, reply).run());
  }

  private CompletableFuture<RunRecord> revise(long run, Request.Order request) {
    return context.call(
        () -> {
          SingleCall<RunRecord> call = orderOnRun(run, request);
          return askAboutRun(call)
              .thenCompose(record -> bookkeeping.confirm(record, call.deadlineMs));
        });
  }

  /** A node's map may be stale, so only the controller's shows that a run is not closed. */
  private CompletableFuture<ClusterMap> mapThatShowsClosed(long run, long deadlineMs) {
    return mapBy(deadlineMs)
        .thenCompose(
            map ->
                map.run(run).filter(record -> record.state() == RunRecord.State.CLOSED).isPresent()
                    ? CompletableFuture.completedFuture(map)
                    : runs.latest(deadlineMs).thenApply(mapIndex -> mapIndex.map));
  }

  private CompletableFuture<ClusterMap> changeMap(Request.Order request) {
    return changeMap(request, context.deadlineMs());
  }

  private CompletableFuture<ClusterMap> changeMap(Request.Order request, long deadlineMs) {
    return askController(
        orders.call(ClusterMap.CONTROLLER, request, deadlineMs, reply -> maps.install(reply).map));
  }

  private <T> CompletableFuture<T> askAboutRun(SingleCall<T> call) {
    return EndorsedMap.await(context, maps, call.deadlineMs)
        .thenCompose(mapIndex -> router.ask(ClusterMap.CONTROLLER, call));
  }

  private <T> CompletableFuture<T> askController(SingleCall<T> call) {
    return maps.known(call.deadlineMs)
        .thenCompose(mapIndex -> router.ask(ClusterMap.CONTROLLER, call));
  }

  private CompletableFuture<Void> changeNode(
      String address, Request.Order request, long deadlineMs) {
    return changeNode(address, request, Reply.Done.class, deadlineMs).thenRun(() -> {});
  }

  private <R extends Reply> CompletableFuture<R> changeNode(
      String address, Request.Order request, Class<R> expected, long deadlineMs) {
    SingleCall<R> call =
        SingleCall.order(
            context, request, deadlineMs, reply -> RetryingCall.expect(expected, reply));
    return NodeCall.start(context, connections.at(address), call);
  }

  private CompletableFuture<Reply.Description> describe(String address, long deadlineMs) {
    SingleCall<Reply.Description> call =
        SingleCall.query(
            new Request.Describe(),
            deadlineMs,
            reply -> RetryingCall.expect(Reply.Description.class, reply));
    return NodeCall.start(context, connections.at(address), call);
  }

  /** The controller and the nodes each get a part of the deadline, so that both fit in it. */
  private long shareOf(long deadlineMs) {
    return Math.min(deadlineMs, context.nowMs() + context.timeoutMs() / 4);
  }

  /** A shorter silence shows nothing. */
  private long leastAnswerMs() {
    return context.timeoutMs() / 8;
  }

  /** Asks the controller or, if it has no majority, makes do with a node's map. */
  private <T> CompletableFuture<T> withFallback(
      long deadlineMs,
      Supplier<CompletableFuture<T>> fromController,
      Supplier<CompletableFuture<T>> fromNodes) {
    Function<Throwable, CompletableFuture<T>> fallBack =
        failure ->
            EvbufException.of(failure).answer() == Answer.NO_MAJORITY && !context.closed()
                ? fromNodes.get()
                : CompletableFuture.failedFuture(failure);
    return maps.known(deadlineMs)
        .thenCompose(mapIndex -> fromController.get().exceptionallyCompose(fallBack));
  }

  private CompletableFuture<ClusterStatus> statusFromController(long deadlineMs) {
    return reports(new Request.Status(), deadlineMs)
        .thenCombine(
            runs.latest(deadlineMs),
            (reports, mapIndex) ->
                new ClusterStatus(mapIndex.map, reports.controller(), reports.nodes()));
  }

  /** This page and all later ones. */
  private CompletableFuture<Reply.Reports> reports(Request.Status request, long deadlineMs) {
    SingleCall<Reply.Reports> call =
        SingleCall.query(
            request, deadlineMs, reply -> RetryingCall.expect(Reply.Reports.class, reply));
    return router
        .ask(ClusterMap.CONTROLLER, call)
        .thenCompose(page -> withLaterPages(page, deadlineMs));
  }

  private CompletableFuture<Reply.Reports> withLaterPages(Reply.Reports page, long deadlineMs) {
    if (page.nextNode().isEmpty()) {
      return CompletableFuture.completedFuture(page);
    }
    return reports(new Request.Status(page.nextNode().get()), deadlineMs)
        .thenApply(
            rest ->
                new Reply.Reports(
                    rest.controller(),
                    rest.mapVersion(),
                    Stream.concat(page.nodes().stream(), rest.nodes().stream()).toList()));
  }

  private CompletableFuture<ClusterStatus> statusFromNodes(long deadlineMs) {
    return briefSurvey(deadlineMs)
        .thenApply(
            survey ->
                new ClusterStatus(
                    survey.map(),
                    0,
                    survey.reports().stream().map(report -> new Reply.Heard(report, 0)).toList()));
  }

  /** Silent nodes take only a part of the deadline. */
  private CompletableFuture<NodeSurvey> briefSurvey(long deadlineMs) {
    return maps.fetch(shareOf(deadlineMs))
        .thenCompose(mapIndex -> search(mapIndex.map, () -> shareOf(deadlineMs)));
  }

  private CompletableFuture<NodeSurvey> search(ClusterMap map, LongSupplier deadlineMs) {
    return NodeSearch.run(
        map, context.options.seeds(), address -> presenceAt(address, map, deadlineMs.getAsLong()));
  }

  /** One that had no time to answer is not gone. */
  private CompletableFuture<Presence> presenceAt(String address, ClusterMap map, long deadlineMs) {
    boolean hurried = deadlineMs - context.nowMs() < leastAnswerMs();
    return Presence.at(address, map.clusterId(), context, connections, deadlineMs)
        .thenApply(
            presence -> {
              if (presence instanceof Presence.Gone && hurried && context.nowMs() >= deadlineMs) {
                throw new EvbufException(Answer.NO_MAJORITY, address + " had no time to answer");
              }
              return presence;
            });
  }
}
