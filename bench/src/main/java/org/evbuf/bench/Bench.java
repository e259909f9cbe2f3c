package org.evbuf.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.evbuf.bench.cluster.ClusterWatch;
import org.evbuf.bench.cluster.FaultInjector;
import org.evbuf.bench.cluster.ProcessCluster;
import org.evbuf.bench.load.Clients;
import org.evbuf.bench.load.RunClock;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.report.Report;
import org.evbuf.bench.report.Reporter;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Share;
import org.evbuf.bench.workload.Workload;
import org.evbuf.client.ClientOptions;
import org.jspecify.annotations.Nullable;

/**
 * Runs a workload on this machine: starts its nodes as processes, loads and faults them, drains
 * them, checks every answer and removes everything.
 *
 * @param scale multiplies the rates, worker slots and capacity
 * @param dataFolder where the nodes' folders are made and removed
 * @param historyFolder where to leave the records and the nodes' logs, if anywhere
 */
public record Bench(
    Workload workload,
    double scale,
    Path dataFolder,
    @Nullable Path historyFolder,
    boolean warmUp) {
  /** Long enough for the hot paths to be compiled. */
  static final double WARM_UP_S = 8;

  private static final Duration FORMING = Duration.ofMinutes(3);

  /** Time to schedule everything before the first put is due. */
  private static final long LEAD_MS = 300;

  /** At the workload's own scale, in the temporary folder, with a warm-up. */
  public static Bench of(Workload workload) {
    return new Bench(workload, 1, Path.of(System.getProperty("java.io.tmpdir")), null, true);
  }

  public Bench withScale(double newScale) {
    return new Bench(workload, newScale, dataFolder, historyFolder, warmUp);
  }

  /**
   * Runs it to the end. A cluster that breaks a promise gives a report that is not {@code ok}.
   *
   * @throws BenchException if the workload can't be run
   */
  public Report run(BenchListener listener) throws IOException, InterruptedException {
    Workload scaled = workload.scaled(scale);
    if (historyFolder != null) {
      Files.createDirectories(historyFolder);
    }
    History history;
    Report.Local local;
    try (ProcessCluster cluster =
            new ProcessCluster(scaled, dataFolder, historyFolder, listener::onNote);
        Clients clients = new Clients(ClientOptions.of(cluster.addresses()))) {
      Pass.Setting setting =
          new Pass.Setting(Share.WHOLE, clients, new SignalRuns(Instant.now().getEpochSecond()), 0);
      try (Pass pass = new Pass(scaled, setting, listener)) {
        listener.onNote(
            "Starting " + scaled.cluster().nodes() + " nodes for " + scaled.name() + ".");
        cluster.start();
        Pass.insist("form the cluster", () -> cluster.form(clients.admin()));
        List<String> faults = new ArrayList<>();
        ShareRecord record = measure(pass, setting, cluster, listener, faults);
        history = new History(List.of(record), cluster.usage());
        local = new Report.Local(scale, null, List.of(), faults, cluster.deaths());
      }
    }
    if (historyFolder != null) {
      history.write(historyFolder);
    }
    return Reporter.of(history).with(local);
  }

  private ShareRecord measure(
      Pass pass,
      Pass.Setting setting,
      ProcessCluster cluster,
      BenchListener listener,
      List<String> appliedFaults)
      throws InterruptedException {
    try (ClusterWatch watch = new ClusterWatch(setting.clients().admin())) {
      if (!watch.awaitWhole(FORMING)) {
        throw new BenchException("the cluster hasn't formed in " + FORMING.toSeconds() + " s");
      }
      listener.onCluster(String.join(",", cluster.addresses()));
      if (warmUp) {
        warmUp(pass.plan().workload(), setting, listener);
      }
      pass.openRuns();
      pass.connect();
      cluster.sampleUsage();
      RunClock clock = RunClock.startingAt(System.currentTimeMillis() + LEAD_MS);
      watch.countFrom(clock);
      try (FaultInjector faults =
          new FaultInjector(pass.plan(), cluster, watch, clock, listener::onNote)) {
        pass.start(clock);
        pass.drain();
        pass.awaitIdle();
        ShareRecord record = pass.finish();
        cluster.sampleUsage();
        faults.await();
        appliedFaults.addAll(faults.applied());
        return record.with(watch.settle(clock, workload.faults()));
      }
    }
  }

  private static void warmUp(Workload workload, Pass.Setting setting, BenchListener listener)
      throws InterruptedException {
    double seconds = Math.min(WARM_UP_S, workload.seconds() / 4);
    listener.onNote(String.format(Locale.ROOT, "Warming up for %.1f s.", seconds));
    try (Pass pass =
        new Pass(
            workload.warmUp(setting.signals().warmUp(), seconds),
            setting,
            new BenchListener() {})) {
      pass.openRuns();
      pass.connect();
      pass.start(RunClock.startingAt(System.currentTimeMillis()));
      pass.drain();
    }
  }
}
