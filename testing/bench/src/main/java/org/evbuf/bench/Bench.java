package org.evbuf.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.evbuf.bench.cluster.ProcessCluster;
import org.evbuf.bench.load.Sockets;
import org.evbuf.bench.record.History;
import org.evbuf.bench.report.Report;
import org.evbuf.bench.report.Reporter;
import org.evbuf.bench.share.BenchListener;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.Workload;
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
    return run(listener, Sockets.processesFor(workload));
  }

  Report run(BenchListener listener, int clientProcesses) throws IOException, InterruptedException {
    // One that can't be planned is refused before any node starts.
    Workload scaled = new Plan(workload.scaled(scale)).workload();
    History history;
    Report.Local local;
    try (ProcessCluster cluster = prepare(scaled, listener);
        LocalRun run = start(scaled, cluster, warmUp, listener)) {
      run.form(scaled.cluster());
      history = run.play(scaled, clientProcesses);
      local = new Report.Local(scale, null, List.of(), run.appliedFaults(), cluster.deaths());
    }
    if (historyFolder != null) {
      history.write(historyFolder);
    }
    return Reporter.of(history).with(local);
  }

  /**
   * Finds the cluster's capacity, which also warms it up, and offers it these multiples of that.
   */
  Curve curve(List<Double> factors, BenchListener listener)
      throws IOException, InterruptedException {
    Workload scaled = workload.scaled(scale);
    CurveRun.checkFits(scaled);
    try (ProcessCluster cluster = prepare(scaled, listener);
        LocalRun run = start(scaled, cluster, false, listener)) {
      run.form(scaled.cluster());
      return new CurveRun(scaled, run, listener).measure(factors);
    }
  }

  private ProcessCluster prepare(Workload scaled, BenchListener listener) throws IOException {
    if (historyFolder != null) {
      Files.createDirectories(historyFolder);
    }
    return new ProcessCluster(scaled, dataFolder, historyFolder, listener::onNote);
  }

  private static LocalRun start(
      Workload scaled, ProcessCluster cluster, boolean warmUp, BenchListener listener)
      throws IOException, InterruptedException {
    listener.onNote("Starting " + scaled.cluster().nodes() + " nodes for " + scaled.name() + ".");
    cluster.start();
    return new LocalRun(scaled, cluster, warmUp, listener);
  }
}
