package org.evbuf.bench.load;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.evbuf.bench.record.RunLog;
import org.evbuf.bench.record.Totals.Count;
import org.evbuf.bench.workload.Trigger;
import org.evbuf.bench.workload.Workload;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Outcome;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.client.WorkerLoop;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Selection;
import org.jspecify.annotations.Nullable;

/**
 * A filter worker or an archiver: the client's worker loop, with a {@link ClaimWork} for each
 * event.
 */
final class Worker implements WorkerLoop.Listener {
  private final LoadContext context;
  private final EvbufClient client;
  private final WorkOptions options;
  private final LongPredicate isSpent;
  private final long startUs;
  private final Map<Claim, ClaimWork> holds = new ConcurrentHashMap<>();
  private @Nullable WorkerLoop loop;
  private boolean stopped;

  Worker(
      LoadContext context,
      EvbufClient client,
      Queue queue,
      int slots,
      double startS,
      List<String> types,
      LongPredicate isSpent) {
    startUs = Trigger.micros(startS);
    this.context = context;
    this.client = client;
    this.isSpent = isSpent;
    Workload.Workers workers = context.plan.workload().workers();
    int firstRead = queue == Queue.KEPT ? 0 : workers.firstReadSubdetectors();
    options =
        WorkOptions.of(queue, slots)
            .withTypes(types)
            .withLease(Duration.ofMillis(workers.leaseMs()))
            .withSelection(
                firstRead == 0
                    ? Selection.ALL
                    : Selection.of(IntStream.range(0, firstRead).toArray()));
  }

  Queue queue() {
    return options.queue();
  }

  Selection firstRead() {
    return options.selection();
  }

  void start() {
    context.at(startUs, this::startLoop);
  }

  private synchronized void startLoop() {
    if (!stopped) {
      loop = client.workAsync(options.withListener(this), this::handle);
      context.when(loop.ended(), ended -> {}, refusal -> context.shortly(this::startLoop));
    }
  }

  private CompletableFuture<Verdict> handle(Claim claim) {
    RunLog log = context.logOf(claim.run());
    int index = log == null ? -1 : log.plan().trigger().indexOf(claim.event());
    if (log == null || index < 0) {
      return CompletableFuture.completedFuture(dismiss(claim, log));
    }
    context.tally.add(Count.CLAIMS, 1);
    List<String> asked = options.runs().map(Runs::types).orElse(List.of());
    if (!claim.type().equals(log.plan().types().nameOf(index))
        || !(asked.isEmpty() || asked.contains(claim.type()))) {
      log.stray(
          claim.event(),
          "was claimed as of type '"
              + claim.type()
              + "', which it isn't or its worker didn't ask for");
    }
    ClaimWork hold = new ClaimWork(context, this, log, index, claim, context.nowUs());
    holds.put(claim, hold);
    return hold.start();
  }

  /**
   * An event of somebody else's run is left to expire: the benchmark never deletes others' data.
   */
  private Verdict dismiss(Claim claim, @Nullable RunLog log) {
    if (log != null) {
      log.stray(claim.event(), "was claimed, though no readout has such an event");
    }
    return log != null || isSpent.test(claim.run()) ? Verdict.DELETE : Verdict.NONE;
  }

  @Override
  public void onOutcome(Claim claim, Action.Kind kind, Outcome outcome, long sentNanos) {
    ClaimWork hold = holds.get(claim);
    if (hold != null) {
      context.guard(
          () -> hold.onOutcome(kind, outcome.answer(), context.clock().timeUs(sentNanos)));
    }
  }

  @Override
  public void onHandlerFailure(Claim claim, Throwable failure) {
    context.fail(failure);
  }

  /** Outages are part of the workloads, and show in their results. */
  @Override
  public void onClaimFailure(EvbufException failure) {}

  void forget(Claim claim) {
    holds.remove(claim);
  }

  /** Claims no more. What it holds, it goes on with. */
  @SuppressWarnings("FutureReturnValueIgnored") // The load waits until it is idle.
  synchronized void stop() {
    stopped = true;
    if (loop != null) {
      loop.stop();
    }
  }

  boolean idle() {
    return holds.isEmpty();
  }

  /** Records the claims that it couldn't finish. */
  void abandon() {
    holds.values().forEach(ClaimWork::finish);
  }
}
