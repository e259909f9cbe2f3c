package org.evbuf.bench.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.evbuf.bench.record.RunLog;
import org.evbuf.bench.record.Totals.Count;
import org.evbuf.bench.workload.Trigger;
import org.evbuf.bench.workload.Workload;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Selection;
import org.jspecify.annotations.Nullable;

/** Slots of a filter worker or an archiver, which keep one claim out for those that are free. */
final class Worker {
  /** Long, so that an idle farm is quiet. */
  private static final Duration WAIT = Duration.ofSeconds(20);

  /**
   * Deletes are answered in batches, and a claim for the first slot alone would waste a round trip.
   */
  private static final long GATHER_US = 200;

  private final Stage stage;
  private final EvbufClient client;
  private final ClaimOptions options;
  private final LongPredicate isWarmUp;
  private final long startUs;
  private final AtomicInteger freeSlots;
  private final AtomicBoolean claiming = new AtomicBoolean();
  private final Set<Hold> holds = ConcurrentHashMap.newKeySet();
  private volatile Future<?> lastCall = CompletableFuture.completedFuture(null);
  private volatile boolean stopped;

  Worker(
      Stage stage,
      EvbufClient client,
      Queue queue,
      int slots,
      double startS,
      LongPredicate isWarmUp) {
    startUs = Trigger.micros(startS);
    this.stage = stage;
    this.client = client;
    this.isWarmUp = isWarmUp;
    freeSlots = new AtomicInteger(slots);
    Workload.Workers workers = stage.plan.workload().workers();
    int firstRead = queue == Queue.KEPT ? 0 : workers.firstReadSubdetectors();
    options =
        ClaimOptions.of(queue)
            .withLease(Duration.ofMillis(workers.leaseMs()))
            .withWait(WAIT)
            .withSelection(
                firstRead == 0
                    ? Selection.ALL
                    : Selection.of(IntStream.range(0, firstRead).toArray()))
            .withManualRenewal();
  }

  Queue queue() {
    return options.queue();
  }

  Selection firstRead() {
    return options.selection();
  }

  void start() {
    stage.at(startUs, this::claim);
  }

  /** Asks for events, unless it is doing so or has no room. */
  private void claim() {
    while (!stopped && freeSlots.get() > 0 && claiming.compareAndSet(false, true)) {
      // Read again, since a reply may have filled the slots just before it gave up its turn.
      int wanted = Math.min(freeSlots.get(), Limits.MAX_BATCH_EVENTS);
      if (wanted > 0) {

        CompletableFuture<List<Claim>> call = client.claim(options.withMax(wanted));
        lastCall = call;
        if (stopped) {
          call.cancel(false);
        }
        stage.when(call, this::onClaims, failure -> stage.shortly(this::claimAgain));
        return;
      }
      claiming.set(false);
    }
  }

  private void claimAgain() {
    claiming.set(false);
    claim();
  }

  private void onClaims(List<Claim> claims) {
    long arrivedUs = stage.nowUs();
    List<Hold> fresh = new ArrayList<>(claims.size());
    for (Claim claim : claims) {
      RunLog log = stage.logOf(claim.run());
      int index = log == null ? -1 : log.plan().trigger().indexOf(claim.event());
      if (log != null && index >= 0) {
        fresh.add(new Hold(stage, this, log, index, claim, arrivedUs));
      } else {
        dismiss(claim, log);
      }
    }
    stage.tally.add(Count.CLAIMS, fresh.size());
    holds.addAll(fresh);
    freeSlots.addAndGet(-fresh.size());
    claimAgain();
    fresh.forEach(Hold::start);
  }

  /**
   * An event of somebody else's run is left to expire: the benchmark never deletes others' data.
   */
  private void dismiss(Claim claim, @Nullable RunLog log) {
    if (log != null) {
      log.stray(claim.event(), "was claimed, though no readout has such an event");
    }
    if (log != null || isWarmUp.test(claim.run())) {
      stage.when(claim.delete(), outcome -> {}, failure -> {});
    }
  }

  void freeSlot() {
    // While it had room a claim was out, or about to be, and its reply will start the next.
    if (freeSlots.incrementAndGet() == 1) {
      stage.at(stage.nowUs() + GATHER_US, this::claim);
    }
  }

  void forget(Hold hold) {
    holds.remove(hold);
  }

  /** Claims no more. What it holds, it goes on with. */
  void stop() {
    stopped = true;
    lastCall.cancel(false);
  }

  boolean idle() {
    return holds.isEmpty();
  }

  /** Records the claims that it couldn't finish. */
  void abandon() {
    holds.forEach(Hold::record);
  }
}
