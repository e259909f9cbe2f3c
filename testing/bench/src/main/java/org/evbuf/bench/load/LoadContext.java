package org.evbuf.bench.load;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.evbuf.bench.record.RunLog;
import org.evbuf.bench.record.Tally;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.LoadLimitException;
import org.evbuf.bench.workload.LogNormal;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.Share;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.jspecify.annotations.Nullable;

/** What the actors of one load have in common: the clock, the timers and the records. */
final class LoadContext implements AutoCloseable {
  /** The pause before a call that got no verdict is made again. */
  static final long AGAIN_US = 50_000;

  private static final long MAX_GRID_US = 16_384;

  final Plan plan;
  final Share share;
  final Tally tally;
  final List<RunLog> runs;
  final LogNormal thinking;
  final HeapLimit heap = new HeapLimit();

  /** Null in an open loop. It is set before the start. */
  @Nullable ClosedLoop closedLoop;

  private final ScheduledThreadPoolExecutor timers =
      new ScheduledThreadPoolExecutor(
          1, new DefaultThreadFactory("bench-timer", true), new ThreadPoolExecutor.DiscardPolicy());
  private final AtomicInteger busy = new AtomicInteger();
  private volatile RunClock clock = RunClock.startingAt(System.currentTimeMillis());
  private volatile @Nullable Throwable bug;

  LoadContext(Plan plan, Share share) {
    this.share = share;
    int shares = share.count();
    this.plan = plan;
    tally = new Tally(plan, shares);
    runs = plan.runs().stream().map(run -> new RunLog(plan, run, shares)).toList();
    thinking = new LogNormal(plan.workload().workers().thinkSigma());
  }

  void start(RunClock started) {
    clock = started;
  }

  RunClock clock() {
    return clock;
  }

  long nowUs() {
    return clock.nowUs();
  }

  @Nullable RunLog logOf(long run) {
    for (RunLog log : runs) {
      if (log.plan().run() == run) {
        return log;
      }
    }
    return null;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The guard records what the step throws.
  void at(long timeUs, Runnable step) {
    timers.schedule(() -> guard(step), timeUs - nowUs(), TimeUnit.MICROSECONDS);
  }

  /**
   * Runs a step after this long, give or take a 32nd and as often early as late, so that many such
   * steps share a wake-up.
   */
  void afterAbout(long waitUs, Runnable step) {
    long gridUs = Long.highestOneBit(Math.max(1, Math.min(waitUs / 16, MAX_GRID_US)));
    at(Math.floorDiv(nowUs() + waitUs + gridUs / 2, gridUs) * gridUs, step);
  }

  void shortly(Runnable step) {
    at(nowUs() + AGAIN_US, step);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The guard keeps what the steps throw.
  <T> void when(CompletableFuture<T> call, Consumer<T> onResult, Consumer<Answer> onFailure) {
    call.whenComplete(
        (result, failure) ->
            guard(
                () -> {
                  if (failure == null) {
                    onResult.accept(result);
                  } else {
                    onFailure.accept(EvbufException.of(failure).answer());
                  }
                }));
  }

  /**
   * Runs a step on a thread that would swallow its exception, and keeps that for {@link #check}.
   */
  void guard(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  void fail(Throwable failure) {
    bug = failure;
  }

  void check() {
    if (bug instanceof LoadLimitException limit) {
      throw limit;
    } else if (bug != null) {
      throw new BenchException("the load generator failed: " + bug, bug);
    }
  }

  /** Counts a repeated put or a range read that the end of the load must wait for. */
  void began() {
    busy.incrementAndGet();
  }

  void ended() {
    busy.decrementAndGet();
  }

  boolean idle() {
    return busy.get() == 0;
  }

  @Override
  public void close() {
    timers.shutdownNow();
  }
}
