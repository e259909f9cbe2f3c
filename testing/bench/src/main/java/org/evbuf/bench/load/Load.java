package org.evbuf.bench.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.evbuf.bench.record.RunHistory;
import org.evbuf.bench.record.RunLog;
import org.evbuf.bench.record.SavedSamples;
import org.evbuf.bench.record.Tally;
import org.evbuf.bench.record.Totals.Count;
import org.evbuf.bench.workload.Assignment;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.RunPlan;
import org.evbuf.bench.workload.Share;
import org.evbuf.bench.workload.Workload;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Queue;

/** One share's readouts, workers, archivers and scanners, for one pass through a workload. */
public final class Load implements AutoCloseable {

  private static final int ARCHIVER_SLOTS = 256;

  private final LoadContext context;
  private final Clients clients;
  private final Share share;
  private final LongPredicate isSpent;
  private final List<Readout> readouts = new ArrayList<>();
  private final List<WholeGauge> gauges;
  private final List<Worker> workers = new ArrayList<>();
  private final List<Thread> pacers = new ArrayList<>();

  /** The events of runs that pass {@code isSpent} are deleted unseen. */
  public Load(Plan plan, Share share, Clients clients, LongPredicate isSpent) {
    this.clients = clients;
    this.share = share;
    this.isSpent = isSpent;
    context = new LoadContext(plan, share);
    gauges = context.runs.stream().map(run -> new WholeGauge(run.resolution())).toList();
    Assignment own = new Assignment(plan, share);
    for (Assignment.Readout assigned : own.readouts()) {
      RunLog run = context.runs.get(assigned.place());
      int readout = assigned.number();
      long memoryBytes = run.plan().bytesIn(readout, plan.workload().readoutMemoryMs());
      EvbufClient client = clients.readout(assigned.place(), readout, memoryBytes);
      readouts.add(new Readout(context, client, run, gauges.get(assigned.place()), readout));
    }
    addWorkers(own.workers());
    context.heap.measureRoom(
        context.runs.stream().mapToLong(run -> run.resolution().samples()).sum());
  }

  public Tally tally() {
    return context.tally;
  }

  /** By run, the events that have happened and lack no fragment of this share. */
  public List<SavedSamples> saved() {
    List<SavedSamples> saved = new ArrayList<>();
    for (RunPlan run : context.plan.runs()) {
      int sent =
          readouts.stream()
              .filter(readout -> readout.run() == run.run())
              .mapToInt(Readout::nextIndex)
              .reduce(run.trigger().countBefore(context.nowUs()), Math::min);
      saved.add(gauges.get(saved.size()).before(sent));
    }
    return saved;
  }

  /** Connects every readout to the owners of its run, which must be open. */
  public CompletableFuture<Void> prepare() {
    return CompletableFuture.allOf(
        readouts.stream().map(Readout::prepare).toArray(CompletableFuture<?>[]::new));
  }

  /** See {@link ClosedLoop}. */
  public void closeLoop() {
    context.closedLoop = new ClosedLoop(context.plan.runs().get(0), context.tally);
  }

  /** Sets everything going by this clock, and returns. */
  public void start(RunClock clock) {
    context.start(clock);
    workers.forEach(Worker::start);
    context.plan.rangeReads().stream()
        .filter(read -> share.has(read.scanner()))
        .forEach(
            read -> RangeReader.schedule(context, clients.named("scanner", read.scanner()), read));
    pacers.addAll(Pacer.start(context, readouts, share.count()));
  }

  private void addWorkers(List<Integer> numbers) {
    Workload workload = context.plan.workload();
    for (int number : numbers) {
      List<String> types = workload.typeOfWorker(number).stream().toList();
      double startS = types.isEmpty() ? workload.workers().startS() : 0;
      workers.add(
          new Worker(
              context,
              clients.named("worker", number),
              Queue.READY,
              workload.workers().slots(),
              startS,
              types,
              isSpent));
    }
    for (int number : share.clientsOf(workload.archivers())) {
      addArchiver(clients.named("archiver", number), 0);
    }
    if (workload.archivers() == 0 && share.leads()) {
      // Kept events wait out the workload, but the drain must still find them intact.
      addArchiver(clients.named("archiver", 0), workload.seconds());
    }
  }

  private void addArchiver(EvbufClient client, double startS) {
    workers.add(
        new Worker(context, client, Queue.KEPT, ARCHIVER_SLOTS, startS, List.of(), isSpent));
  }

  /** Throws if one of the load's threads has failed. */
  public void check() {
    context.check();
  }

  public boolean sentAll() {
    return readouts.stream().allMatch(Readout::sentAll);
  }

  /** Whether this share's first puts of the run have all been sent and answered. */
  public boolean answeredAll(long run) {
    return readouts.stream()
        .filter(readout -> readout.run() == run)
        .allMatch(readout -> readout.sentAll() && readout.unanswered() == 0);
  }

  /** Likewise for all runs. */
  public boolean answeredAll() {
    return context.runs.stream().allMatch(run -> answeredAll(run.plan().run()));
  }

  /** Closes the run, trying again until that has worked, and then runs {@code onClosed}. */
  public void closeRun(long run, Runnable onClosed) {
    Objects.requireNonNull(context.logOf(run)).closeSent(context.nowUs());
    context.when(
        clients.admin().closeRun(run),
        closed -> onClosed.run(),
        failure -> context.shortly(() -> closeRun(run, onClosed)));
  }

  /** No readout makes another first put. */
  public void stopPutting() {
    pacers.forEach(Thread::interrupt);
  }

  /** Whether a first put that was made still lacks its answer. */
  public boolean awaitsAnswers() {
    return readouts.stream().anyMatch(readout -> readout.unanswered() > 0);
  }

  public void stopClaiming() {
    workers.forEach(Worker::stop);
  }

  /** Whether no put, read or claim is left to finish. */
  public boolean idle() {
    return answeredAll() && context.idle() && workers.stream().allMatch(Worker::idle);
  }

  /** Ends the load, and returns what its clients sent and got back. */
  public List<RunHistory> finish() {
    close();
    context.tally.add(
        Count.UNANSWERED_PUTS, readouts.stream().mapToLong(Readout::unanswered).sum());
    return context.runs.stream().map(RunLog::toHistory).toList();
  }

  @Override
  public void close() {
    stopPutting();
    stopClaiming();
    context.close();
    workers.forEach(Worker::abandon);
  }
}
