package org.evbuf.bench;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.evbuf.bench.cluster.ClusterWatch;
import org.evbuf.bench.cluster.FaultInjector;
import org.evbuf.bench.cluster.ProcessCluster;
import org.evbuf.bench.load.Clients;
import org.evbuf.bench.load.RunClock;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.share.BenchListener;
import org.evbuf.bench.share.Pass;
import org.evbuf.bench.share.Peers;
import org.evbuf.bench.share.Progress;
import org.evbuf.bench.share.ShareBench;
import org.evbuf.bench.share.ShareProcess;
import org.evbuf.bench.share.SignalRuns;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Share;
import org.evbuf.bench.workload.Workload;

/** The clients' side of a {@link Bench}, once its nodes listen. */
final class LocalRun implements AutoCloseable {
  private static final Duration FORMING = Duration.ofMinutes(3);

  private final ProcessCluster cluster;
  private final boolean warmUp;
  private final BenchListener listener;
  private final Clients clients;
  private final ClusterWatch watch;
  private final FaultInjector faults;
  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("bench-usage", true));
  private final List<ShareProcess> others = new CopyOnWriteArrayList<>();

  LocalRun(Workload workload, ProcessCluster cluster, boolean warmUp, BenchListener listener)
      throws IOException {
    this.cluster = cluster;
    this.warmUp = warmUp;
    this.listener = listener;
    clients = new Clients(Clients.optionsFor(cluster.addresses(), cluster.credentials()));
    watch = new ClusterWatch(clients.admin());
    faults = new FaultInjector(workload, cluster.victims(), watch, listener::onNote);
  }

  void form(Workload.Cluster wanted) throws InterruptedException {
    var unused = sampler.scheduleAtFixedRate(cluster::sampleUsage, 0, 1, TimeUnit.SECONDS);
    Pass.insist(
        "form the cluster",
        () -> watch.form(cluster.addresses().get(0), cluster.addresses().size(), wanted));
    if (!watch.awaitReady(FORMING)) {
      throw new BenchException("the cluster hasn't formed in " + FORMING.toSeconds() + " s");
    }
    listener.onCluster(String.join(",", cluster.addresses()));
    faults.beginStanding();
  }

  /** Runs a workload on the formed cluster, with its clients spread over this many processes. */
  History play(Workload workload, int shares) throws IOException, InterruptedException {
    ShareRecord own = shares == 1 ? playAlone(workload) : playFirstOf(workload, shares);
    List<ShareRecord> records = new ArrayList<>();
    for (int share = 1; share < shares; share++) {
      others.get(share - 1).await();
      records.add(History.readShare(History.fileOf(cluster.folder(), new Share(share, shares))));
    }
    faults.await();
    records.add(
        own.with(
            watch.settle(
                RunClock.startingAt(own.startEpochMs()), workload.faults(), faults.hits())));
    cluster.sampleUsage();
    return new History(records, cluster.usage());
  }

  List<String> appliedFaults() {
    return faults.applied();
  }

  /** Runs it as fast as its events are finished, and drains it. Nothing is checked. */
  void playClosedLoop(Workload workload, BenchListener progress) throws InterruptedException {
    try (Pass pass = new Pass(workload, alone(), progress)) {
      pass.closeLoop();
      playUnchecked(pass);
      pass.awaitIdle();
    }
  }

  private Pass.Setting alone() {
    SignalRuns signals = new SignalRuns(Instant.now().getEpochSecond());
    return new Pass.Setting(Share.WHOLE, clients, signals, () -> false);
  }

  private static void playUnchecked(Pass pass) throws InterruptedException {
    pass.openRuns();
    pass.connect();
    pass.start(RunClock.startingAt(System.currentTimeMillis()));
    pass.drain();
  }

  private ShareRecord playAlone(Workload workload) throws InterruptedException {
    Pass.Setting setting = alone();
    if (warmUp) {
      warmUp(workload, setting);
    }
    try (Pass pass = new Pass(workload, setting, listener)) {
      pass.openRuns();
      pass.connect();
      RunClock clock = RunClock.startingAt(System.currentTimeMillis() + Pass.LEAD_MS);
      beforeStart(clock);
      pass.start(clock);
      pass.drain();
      pass.awaitIdle();
      return pass.finish(() -> ShareRecord.Clock.ALONE);
    }
  }

  private void warmUp(Workload workload, Pass.Setting setting) throws InterruptedException {
    double seconds = Math.min(Pass.WARM_UP_S, workload.seconds() / 4);
    listener.onNote(String.format(Locale.ROOT, "Warming up for %.1f s.", seconds));
    try (Pass pass =
        new Pass(
            workload.warmUp(setting.signals().warmUp(), seconds),
            setting,
            new BenchListener() {})) {
      playUnchecked(pass);
    }
  }

  private ShareRecord playFirstOf(Workload workload, int shares)
      throws IOException, InterruptedException {
    listener.onNote(
        "The clients run in " + shares + " processes, to stay within the limit on open files.");
    SignalRuns signals = new SignalRuns(Instant.now().getEpochSecond());
    List<ShareProcess.Job> jobs =
        IntStream.range(0, shares)
            .mapToObj(
                share ->
                    new ShareProcess.Job(
                        workload,
                        new Share(share, shares),
                        cluster.addresses(),
                        cluster.credentials(),
                        signals,
                        warmUp,
                        cluster.folder().toString(),
                        Set.of(),
                        1))
            .toList();
    BenchListener summing =
        new BenchListener() {
          @Override
          public void onProgress(Progress own) {
            listener.onProgress(
                others.stream().map(ShareProcess::progress).reduce(own, Progress::plus));
          }

          @Override
          public void onNote(String sentence) {
            listener.onNote(sentence);
          }
        };
    Peers peers =
        new Peers() {
          @Override
          public long onConnected() throws IOException, InterruptedException {
            return startOthers(jobs);
          }

          @Override
          public void onDrained() throws IOException {
            for (ShareProcess other : others) {
              other.endDrain();
            }
          }

          @Override
          public CompletableFuture<Boolean> drained() {
            throw new IllegalStateException("share 0 asks the cluster");
          }
        };
    return jobs.get(0).bench().play(clients, signals, peers, summing, this::beforeStart);
  }

  /** Connecting takes as long as it takes, so the start is chosen afterwards. */
  private long startOthers(List<ShareProcess.Job> jobs) throws IOException, InterruptedException {
    BenchListener notesOnly =
        new BenchListener() {
          @Override
          public void onNote(String sentence) {
            listener.onNote(sentence);
          }
        };
    for (ShareProcess.Job job : jobs.subList(1, jobs.size())) {
      ShareProcess other = new ShareProcess(jobs.size(), notesOnly);
      others.add(other);
      other.assign(job);
    }
    for (ShareProcess other : others) {
      other.awaitConnected();
    }
    long startEpochS = ShareBench.soonestEpochS(warmUp);
    for (ShareProcess other : others) {
      other.startAt(startEpochS);
    }
    return startEpochS;
  }

  private void beforeStart(RunClock clock) {
    watch.countFrom(clock);
    faults.start(clock);
  }

  @Override
  public void close() {
    others.forEach(ShareProcess::close);
    sampler.shutdownNow();
    faults.close();
    watch.close();
    clients.close();
  }
}
