package org.evbuf.bench.share;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.evbuf.bench.cluster.Meter;
import org.evbuf.bench.cluster.SocketTable;
import org.evbuf.bench.load.Clients;
import org.evbuf.bench.load.Load;
import org.evbuf.bench.load.RunClock;
import org.evbuf.bench.load.Sockets;
import org.evbuf.bench.record.RunHistory;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.record.Tally;
import org.evbuf.bench.record.Totals;
import org.evbuf.bench.record.Totals.Count;
import org.evbuf.bench.record.Usage;
import org.evbuf.bench.record.UsageLog;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.LogNormal;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.RunPlan;
import org.evbuf.bench.workload.Share;
import org.evbuf.bench.workload.Trigger;
import org.evbuf.bench.workload.Workload;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Ledger;

/** Takes one share through a workload, or its warm-up: from opening its runs to the drain's end. */
public final class Pass implements AutoCloseable {
  /** Long enough for the hot paths to be compiled. */
  public static final double WARM_UP_S = 8;

  /** Time to schedule everything before the first put is due. */
  public static final long LEAD_MS = 300;

  private static final long STEP_US = 20_000;
  private static final Duration ADMIN_PATIENCE = Duration.ofSeconds(60);
  private static final long STALL_US = 30_000_000;

  private final Plan plan;
  private final Setting setting;
  private final Share share;

  private final Admin admin;

  private final BenchListener listener;
  private final Load load;
  private final Set<Long> closing = new HashSet<>();
  private final Set<Long> closed = ConcurrentHashMap.newKeySet();
  private final AtomicLong heldEvents = new AtomicLong(Long.MAX_VALUE);
  private final List<Usage> usage = new ArrayList<>();
  private RunClock clock = RunClock.startingAt(System.currentTimeMillis());
  private CompletableFuture<?> question = CompletableFuture.completedFuture(null);
  private ShareRecord.Ending ending = ShareRecord.Ending.BY_ITSELF;
  private long nextQuestionUs;
  private int nextProgressS = 1;

  /**
   * What the warm-up and the workload of one share have in common.
   *
   * @param earlierRuns the benchmark's own, whose leftovers are deleted like the warm-up's
   * @param connecting gets the samples from around the first time that the readouts connect
   */
  public record Setting(
      Share share,
      Clients clients,
      SignalRuns signals,
      BooleanSupplier cutShort,
      Set<Long> earlierRuns,
      List<Usage> connecting) {
    public Setting(Share share, Clients clients, SignalRuns signals, BooleanSupplier cutShort) {
      this(share, clients, signals, cutShort, Set.of(), new ArrayList<>());
    }
  }

  public Pass(Workload workload, Setting setting, BenchListener listener) {
    plan = new Plan(workload);
    this.setting = setting;
    share = setting.share;
    admin = setting.clients.admin();

    this.listener = listener;
    load =
        new Load(
            plan,
            share,
            setting.clients,
            run -> run == setting.signals.warmUp() || setting.earlierRuns.contains(run));
  }

  /** Makes a call until it works, unless it is refused for good or a minute has passed. */
  public static <T> T insist(String what, Supplier<CompletableFuture<T>> call)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + ADMIN_PATIENCE.toNanos();
    while (true) {
      try {
        return call.get().get();
      } catch (ExecutionException e) {
        EvbufException failure = EvbufException.of(e);
        if (refusedForGood(failure) || System.nanoTime() - deadlineNanos > 0) {
          throw new BenchException("can't " + what + ": " + failure.getMessage(), e);
        }
        TimeUnit.MICROSECONDS.sleep(10 * STEP_US);
      }
    }
  }

  public void openRuns() throws InterruptedException {
    openRuns(plan, admin);
  }

  public static void openRuns(Plan plan, Admin admin) throws InterruptedException {
    for (RunPlan run : plan.runs()) {
      insist("open run " + run.run(), () -> admin.openRun(run.run(), run.settings()));
    }
  }

  /**
   * An owner that stays out of reach costs its puts, as a dead one would, and not the whole run.
   */
  public void connect() throws InterruptedException {
    List<Usage> samples = setting.connecting.isEmpty() ? setting.connecting : new ArrayList<>();
    sampleInto(samples);
    try {
      insist(
          "connect the readouts",
          () -> {
            Sockets.check();
            return load.prepare();
          });
    } catch (BenchException e) {
      if (!(e.getCause() instanceof ExecutionException call)
          || refusedForGood(EvbufException.of(call))) {
        throw e;
      }
      listener.onNote("Share " + share.index() + " goes on, though it " + e.getMessage());
    }
    sampleInto(samples);
  }

  private static boolean refusedForGood(EvbufException failure) {
    return failure.answer() == Answer.INVALID || failure.answer() == Answer.DENIED;
  }

  /** Before the start: lets the one run's events happen only as earlier ones are finished. */
  public void closeLoop() {
    load.closeLoop();
  }

  /** Returns when this clock reaches 0, with the load going. */
  public void start(RunClock started) throws InterruptedException {
    clock = started;
    load.start(clock);
    clock.sleepUntil(0);
    load.tally().countSentFromNow();
    sampleInto(usage);
  }

  /** Lets the load go on until this time, drained or not. */
  void runUntil(long timeUs) throws InterruptedException {
    while (clock.nowUs() < timeUs && goesOn()) {
      step();
    }
  }

  /** As share 0, lets the load go on until the cluster is empty, or has stopped getting emptier. */
  public void drain() throws InterruptedException {
    drain(CompletableFuture::new);
  }

  /** The other shares go on until {@code drained} says that share 0 has got there. */
  void drain(Supplier<CompletableFuture<Boolean>> drained) throws InterruptedException {
    runUntil(Trigger.micros(plan.workload().seconds()));
    // Other shares wait longer than share 0, since they see only their own claims.
    long patienceUs = (share.leads() ? 1 : 4) * (STALL_US + longestHoldUs());
    long giveUpUs = lastScheduledUs() + patienceUs;
    long lastMark = 0;
    while (heldEvents.get() > 0 && clock.nowUs() < giveUpUs && goesOn()) {
      step();
      ask(drained);
      long mark = load.tally().get(Count.FINISHED) - heldEvents.get();
      if (mark != lastMark || !load.sentAll()) {
        lastMark = mark;
        giveUpUs = Math.max(giveUpUs, clock.nowUs() + patienceUs);
      }
    }
    if (heldEvents.get() > 0 && ending == ShareRecord.Ending.BY_ITSELF) {
      listener.onNote(
          "The drain has made no progress for " + patienceUs / 1_000_000 + " s, and is given up.");
    }
    load.stopClaiming();
  }

  /** Waits for paused workers to wake and act, and for the last retries. */
  public void awaitIdle() throws InterruptedException {
    int retryDelayMs =
        plan.workload().runs().stream()
            .mapToInt(run -> run.flaws().retryDelayMs())
            .max()
            .orElseThrow();
    long giveUpUs =
        clock.nowUs() + longestHoldUs() + (retryDelayMs + 3 * Clients.DEADLINE.toMillis()) * 1000;
    while (ending == ShareRecord.Ending.BY_ITSELF && !load.idle() && clock.nowUs() < giveUpUs) {
      step();
    }
  }

  /** Ends the load. The record lacks the figures of the cluster. */
  public ShareRecord finish(Supplier<ShareRecord.Clock> checkClock) {
    long endUs = clock.nowUs();
    sampleInto(usage);
    List<RunHistory> runs = load.finish();
    Totals totals = load.tally().toTotals(load.saved());
    return new ShareRecord(
        plan.workload(),
        share,
        clock.startEpochMs(),
        checkClock.get(),
        endUs,
        ending,
        runs,
        totals,
        new UsageLog("", setting.connecting),
        new UsageLog("", usage),
        null);
  }

  void cutShort() {
    ending = load.answeredAll() ? ShareRecord.Ending.DRAIN_CUT : ShareRecord.Ending.LOAD_CUT;
  }

  /** After a cut, lets the puts that are out get their answers, so that the counts are whole. */
  void awaitAnswers() throws InterruptedException {
    load.stopPutting();
    long giveUpUs = clock.nowUs() + Clients.DEADLINE.plusSeconds(1).toMillis() * 1000;
    while (ending == ShareRecord.Ending.LOAD_CUT
        && load.awaitsAnswers()
        && clock.nowUs() < giveUpUs) {
      TimeUnit.MICROSECONDS.sleep(STEP_US);
    }
  }

  private boolean goesOn() {
    if (ending == ShareRecord.Ending.BY_ITSELF && setting.cutShort.getAsBoolean()) {
      cutShort();
    }
    return ending == ShareRecord.Ending.BY_ITSELF;
  }

  private void step() throws InterruptedException {
    TimeUnit.MICROSECONDS.sleep(STEP_US);
    load.check();
    for (RunPlan run : plan.runs()) {
      if (share.leads()
          && !closing.contains(run.run())
          && clock.nowUs() >= closeUs(run)
          && load.answeredAll(run.run())) {
        closing.add(run.run());
        load.closeRun(run.run(), () -> closed.add(run.run()));
      }
    }
    if (clock.nowUs() >= Trigger.micros(nextProgressS)) {
      Sockets.check();
      sampleInto(usage);
      Tally tally = load.tally();
      listener.onProgress(
          new Progress(
              nextProgressS,
              nextProgressS > plan.workload().seconds(),
              load.saved(),
              plan.triggeredBefore(clock.nowUs()),
              tally.get(Count.FINISHED),
              tally.get(Count.REFUSED_PUTS),
              tally.get(Count.UNKNOWN_PUTS),
              tally.get(Count.STALE_ACTIONS),
              tally.takeLongestRecentWaitUs() / 1e3));
      nextProgressS++;
    }
  }

  /**
   * Another share's put that is unanswered by then has already failed the test of being lossless.
   */
  private long closeUs(RunPlan run) {
    long waitMs = Math.max(Clients.DEADLINE.toMillis(), plan.workload().readoutMemoryMs());
    return share.count() == 1 ? 0 : run.lastDueUs() + waitMs * 1000;
  }

  /** Share 0 asks the groups what they hold, and the others whether share 0 has seen them empty. */
  private void ask(Supplier<CompletableFuture<Boolean>> drained) {
    if (!question.isDone() || clock.nowUs() < nextQuestionUs) {
      return;
    }
    nextQuestionUs = clock.nowUs() + (share.count() == 1 ? 200_000 : 1_000_000);
    if (!share.leads()) {
      question = drained.get().thenAccept(empty -> heldEvents.set(empty ? 0 : Long.MAX_VALUE));
    } else if (closed.size() == plan.runs().size()) {
      question =
          plan.runs().stream()
              .map(run -> admin.ledger(run.run()))
              .reduce((some, more) -> some.thenCombine(more, Ledger::plus))
              .orElseThrow()
              .thenAccept(ledger -> heldEvents.set(ledger.held()));
    }
  }

  /** When the last thing that the workload schedules happens. */
  private long lastScheduledUs() {
    Workload workload = plan.workload();
    double lastS =
        workload.faults().stream()
            .mapToDouble(fault -> fault.atS() + Objects.requireNonNullElse(fault.forS(), 0.0))
            .reduce(Math.max(workload.seconds(), workload.workers().startS()), Math::max);
    return plan.runs().stream().mapToLong(this::closeUs).reduce(Trigger.micros(lastS), Math::max);
  }

  /** About the longest that one claim keeps its event from finishing. */
  private long longestHoldUs() {
    Workload.Workers workers = plan.workload().workers();
    double thinkMs = workers.thinkMeanMs() * new LogNormal(workers.thinkSigma()).greatest();
    return (long) (1000 * (thinkMs + workers.leaseMs() + workers.fates().pauseMs()));
  }

  private static void sampleInto(List<Usage> samples) {
    Meter.sample(ProcessHandle.current(), SocketTable.NONE).ifPresent(samples::add);
  }

  @Override
  public void close() {
    load.close();
  }
}
