package org.evbuf.client.core;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.evbuf.client.Admin;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Fragment;
import org.evbuf.client.FragmentPage;
import org.evbuf.client.MeteredReads;
import org.evbuf.client.Outcome;
import org.evbuf.client.PutResult;
import org.evbuf.client.Relay;
import org.evbuf.client.RemoteLoop;
import org.evbuf.client.Sample;
import org.evbuf.client.Scan;
import org.evbuf.client.Span;
import org.evbuf.client.WorkOptions;
import org.evbuf.client.WorkerLoop;
import org.evbuf.client.core.claim.ActionBatcher;
import org.evbuf.client.core.claim.ClaimSchedulers;
import org.evbuf.client.core.claim.EventClaim;
import org.evbuf.client.core.claim.LeaseManager;
import org.evbuf.client.core.claim.PendingClaim;
import org.evbuf.client.core.claim.WorkerLoops;
import org.evbuf.client.core.put.BusyWatch;
import org.evbuf.client.core.put.PutAccumulator;
import org.evbuf.client.core.put.RefusalReporter;
import org.evbuf.client.core.read.MergingScan;
import org.evbuf.client.core.read.Reads;
import org.evbuf.client.core.routing.ClusterQuery;
import org.evbuf.client.core.routing.HolderSearch;
import org.evbuf.client.core.routing.MapCache;
import org.evbuf.client.core.routing.MapRefresher;
import org.evbuf.client.core.routing.Preconnect;
import org.evbuf.client.core.routing.Router;
import org.evbuf.client.core.routing.RunPlacement;
import org.evbuf.client.core.routing.RunResolver;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.ConnectionPool;
import org.evbuf.client.core.rpc.Loop;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.SlowPut;
import org.evbuf.protocol.net.Link;

/**
 * The whole client, without threads, sockets or a clock of its own: given the same loop, links and
 * random numbers, it does the same. Each call is handed to the loop, which alone touches its state.
 */
public final class ClientCore implements EvbufClient {
  private final ClientContext context;
  private final ConnectionPool connections;
  private final MapRefresher maps;
  private final Router router;
  private final RunResolver runs;
  private final RefusalReporter refusals;
  private final BusyWatch busy;
  private final PutAccumulator puts;
  private final Reads reads;
  private final ActionBatcher actions;
  private final LeaseManager leases;
  private final Bookkeeping bookkeeping;
  private final long worker;
  private final AdminCalls admin;
  private final ClaimSchedulers schedulers;
  private final WorkerLoops loops;
  private final Consumer<CompletableFuture<?>> beforeClose;
  private final Runnable afterClose;
  private final PutWatch putWatch;
  private final AtomicBoolean closing = new AtomicBoolean();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();

  /** A client that shares nothing with others. */
  public ClientCore(ClientOptions options, Loop loop, Link.Dialer dialer, RandomGenerator random) {
    this(options, loop, dialer, random, new MapCache(), reported -> {}, () -> {}, PutWatch.NONE);
  }

  /**
   * Each hook runs on the thread that closes the client, or puts. {@code beforeClose} may wait for
   * the futures that it gets: one ends once the calls in progress have ended, and the next once the
   * controller has heard of all refusals.
   */
  public ClientCore(
      ClientOptions options,
      Loop loop,
      Link.Dialer dialer,
      RandomGenerator random,
      MapCache cache,
      Consumer<CompletableFuture<?>> beforeClose,
      Runnable afterClose,
      PutWatch putWatch) {
    this.putWatch = putWatch;
    this.beforeClose = beforeClose;
    this.afterClose = afterClose;
    context = new ClientContext(options, loop, random);
    connections = new ConnectionPool(context, dialer);
    maps = new MapRefresher(context, connections, cache);
    router = new Router(context, connections, maps);
    runs = new RunResolver(context, maps, router);
    worker = random.nextLong() >>> 11; // Exact as a double, as some Redis clients read it.
    context.client = worker;
    refusals = new RefusalReporter(context, maps, router, worker);
    busy = new BusyWatch(context, connections, maps);
    puts = new PutAccumulator(context, router, runs, refusals);
    reads = new Reads(context, router, runs);
    actions = new ActionBatcher(context, router);
    Orders orders = new Orders(context, router, null);
    bookkeeping = new Bookkeeping(context, router, runs, orders, MeteredReads.Meter.NONE);
    admin = new AdminCalls(context, connections, maps, router, runs, orders, bookkeeping);
    leases = new LeaseManager(context, router, actions, reads);
    schedulers = new ClaimSchedulers(context, connections, maps, leases, worker);
    loops = new WorkerLoops(context, schedulers, leases, actions, runs);
  }

  @Override
  public CompletableFuture<Void> prepare(long run) {
    return context.call(
        () ->
            runs.find(run, context.deadlineMs())
                .thenCompose(placement -> Preconnect.start(context, router, placement)));
  }

  @Override
  public void put(
      long run,
      long event,
      int subdetector,
      String type,
      byte[] value,
      Consumer<PutResult> onResult) {
    Consumer<PutResult> watched = putWatch.before().apply(onResult);
    puts.put(context.options.name(), run, event, subdetector, type, value, watched);
    putWatch.after().accept(this, watched);
  }

  @Override
  public void putIfSaved(
      long run,
      long event,
      int subdetector,
      String type,
      int length,
      long hash,
      Consumer<PutResult> onResult) {
    puts.putIfSaved(context.options.name(), run, event, subdetector, type, length, hash, onResult);
  }

  @Override
  public CompletableFuture<BusySignal> busy() {
    return context.start(result -> busy.await(OptionalLong.empty(), any -> true, 0, result));
  }

  @Override
  public CompletableFuture<BusySignal> awaitBusy(boolean wanted, Duration wait) {
    return awaitBusy(OptionalLong.empty(), wanted, wait);
  }

  @Override
  public CompletableFuture<BusySignal> awaitBusy(long run, boolean wanted, Duration wait) {
    return awaitBusy(OptionalLong.of(run), wanted, wait);
  }

  private CompletableFuture<BusySignal> awaitBusy(OptionalLong run, boolean wanted, Duration wait) {
    return context.start(
        result -> {
          if (wait.isNegative()) {
            throw ClientContext.invalid("the wait can't be negative");
          }
          Runnable await =
              () ->
                  busy.await(run, signal -> signal.busy() == wanted, PendingClaim.ms(wait), result);
          run.ifPresentOrElse(
              number ->
                  ClientContext.when(
                      runs.findUnendorsed(number, context.deadlineMs()),
                      known -> await.run(),
                      result::completeExceptionally),
              await);
        });
  }

  @Override
  public CompletableFuture<Optional<byte[]>> get(long run, long event, int subdetector) {
    return context.call(() -> reads.get(run, event, subdetector));
  }

  @Override
  public Scan scan(long run, Span span, Selection selection) {
    return reads.scan(new MergingScan.Query(run, span, selection, 0));
  }

  @Override
  public CompletableFuture<List<Claim>> claim(ClaimOptions options) {

    return context.start(
        result -> schedulers.of(options.queue(), options.runs()).claim(options, result));
  }

  @Override
  public CompletableFuture<Optional<Claim>> claim(long run, long event, ClaimOptions options) {
    return context.start(
        result -> {
          long deadlineMs = context.deadlineMs();
          PendingClaim.check(options);
          ClientContext.when(
              runs.find(run, deadlineMs)
                  .thenCompose(
                      placement -> HolderSearch.groupOf(router, placement, event, deadlineMs)),
              group ->
                  new EventClaim(
                          context, leases, group, run, event, options, worker, deadlineMs, result)
                      .submit(router),
              result::completeExceptionally);
        });
  }

  @Override
  public CompletableFuture<List<Sample>> sample(
      long run, int max, Selection selection, List<String> types) {
    return context.call(() -> bookkeeping.sample(run, max, selection, types));
  }

  @Override
  public WorkerLoop workAsync(
      WorkOptions options, WorkerLoop.AsyncHandler handler, Consumer<Runnable> listenerThread) {
    return loops.start(options, handler, listenerThread);
  }

  @Override
  public RemoteLoop workRemotely(
      WorkOptions options, long worker, String name, Duration patience, RemoteLoop.Relay relay) {
    return loops.open(options, worker, name, patience, relay);
  }

  @Override
  public CompletableFuture<Outcome> act(Action action) {
    return act(action, Decision.NO_RESULT, false);
  }

  @Override
  public CompletableFuture<Outcome> actGathered(Action action) {
    return act(action, Decision.NO_RESULT, true);
  }

  @Override
  public CompletableFuture<Outcome> act(Action action, byte[] result, boolean gathered) {
    byte[] copy = Decision.copyOf(result);
    return actions.call(
        () -> {
          long deadlineMs = context.deadlineMs();
          CompletableFuture<RunPlacement> found = runs.find(action.run(), deadlineMs);
          // Gathering starts a new deadline, so an action that has had to wait goes at once.
          boolean waits = gathered && found.isDone();
          return actions.act(
              found.thenApply(placement -> placement.groupOf(action.event(), action.token())),
              action,
              copy,
              deadlineMs,
              !waits);
        });
  }

  @Override
  public CompletableFuture<List<Fragment>> read(
      long run, long event, long token, Selection selection) {
    return context.call(() -> reads.read(run, event, token, selection));
  }

  @Override
  public CompletableFuture<FragmentPage> readPage(
      long run, long event, long token, Selection selection, int firstSubdetector) {
    return context.call(() -> reads.readPage(run, event, token, selection, firstSubdetector));
  }

  @Override
  public CompletableFuture<Long> clusterId() {
    return context.call(() -> ClusterQuery.start(context, connections, maps));
  }

  @Override
  public CompletableFuture<Long> reachCluster() {
    return context.call(
        () -> maps.reach(context.deadlineMs()).thenApply(mapIndex -> mapIndex.map.clusterId()));
  }

  @Override
  public Relay relay() {
    return puts;
  }

  @Override
  public MeteredReads metered(MeteredReads.Meter meter) {
    return new MeteredCalls(context, reads, bookkeeping.with(meter), meter);
  }

  /** Whether any put has yet to get its result. */
  public CompletableFuture<Boolean> hasPuts() {
    CompletableFuture<Boolean> any = new CompletableFuture<>();
    context.post(
        () -> any.complete(puts.holdsPuts() || connections.hasQueuedPuts()),
        () -> any.complete(false));
    return any;
  }

  /** For a program that ends: completes once the controller has heard of all refusals so far. */
  public CompletableFuture<Void> flushRefusals() {
    return refusals.flush();
  }

  @Override
  public Admin admin() {
    return admin;
  }

  @Override
  public CompletableFuture<List<SlowPut>> slowPuts() {
    return context.start(result -> result.complete(context.slowestPuts.take(context.nowMs())));
  }

  @Override
  public void close() {
    boolean first = !closing.getAndSet(true);
    context.close();
    if (first) {
      context.post(this::endCalls, () -> {});
    }
    // A program that ends next would never hear how its last puts ended.
    beforeClose.accept(hasPuts());
    beforeClose.accept(first ? refusals.flush() : closed);
    if (first) {
      context.post(this::disconnect, () -> {});
      afterClose.run();
      closed.complete(null);
    }
  }

  private void endCalls() {
    puts.close();
    puts.submitOpenBatches();
    actions.submitAll();
    context.deadlines.close();
    schedulers.close();
  }

  private void disconnect() {
    context.disconnected = true;
    context.deadlines.close();
    connections.close();
  }
}
