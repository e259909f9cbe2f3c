package org.evbuf.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.evbuf.bench.load.Sockets;
import org.evbuf.bench.record.History;
import org.evbuf.bench.report.Report;
import org.evbuf.bench.report.Reporter;
import org.evbuf.bench.share.BenchListener;
import org.evbuf.bench.share.Progress;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.Workload;

/** Measures a {@link Curve} on one cluster, which stays up and warm throughout. */
final class CurveRun {
  private static final int PROBE_S = 15;
  private static final int MOST_PROBES = 8;

  /** A probe that gains less on the one before finds the nodes warm. */
  private static final double WARM_GAIN = 1.05;

  /** A probe's events are planned for so many times the workload's rate. */
  private static final int HEADROOM = 10;

  private final Workload workload;
  private final double meanRateHz;
  private final LocalRun run;
  private final BenchListener listener;
  private int passes;

  CurveRun(Workload workload, LocalRun run, BenchListener listener) {
    this.workload = workload;
    this.run = run;
    this.listener = listener;
    meanRateHz = new Plan(workload).eventsPerS();
  }

  /** Call it before the nodes are started. */
  static void checkFits(Workload workload) {
    if (!workload.faults().isEmpty() || workload.seconds() < 3) {
      throw new BenchException("--curve needs a workload of 3 s or more, without faults");
    } else if (Sockets.processesFor(workload) > 1) {
      throw new BenchException(
          "--curve needs all clients in one process: raise `ulimit -n`, or have fewer");
    }
  }

  /** It ends at a violation, after which the cluster may hold what a later step would meet. */
  Curve measure(List<Double> factors) throws IOException, InterruptedException {
    double capacityPerS = capacityPerS();
    List<Curve.Point> points = new ArrayList<>();
    List<String> violations = new ArrayList<>();
    for (int step = 0; step < factors.size() && violations.isEmpty(); step++) {
      double factor = factors.get(step);
      listener.onNote("Offering " + factor + " times the capacity.");
      History history = run.play(next(factor * capacityPerS / meanRateHz), 1);
      Report report = Reporter.of(history);
      points.add(Curve.Point.of(factor, report, history));
      listener.onNote(report.summary().replaceFirst("RESULT", "STEP"));
      violations.addAll(report.violations());
    }
    Double afterPerS = violations.isEmpty() ? Double.valueOf(Report.round(probe())) : null;
    return new Curve(workload.name(), capacityPerS, afterPerS, points, violations);
  }

  /** The mean of the last two probes. */
  private double capacityPerS() throws InterruptedException {
    double before = probe();
    double last = probe();
    while (last > WARM_GAIN * before && passes < MOST_PROBES) {
      before = last;
      last = probe();
    }
    if (last <= 0) {
      throw new BenchException("the cluster finished no event in a closed loop");
    }
    return Report.round((before + last) / 2);
  }

  /** Its first third goes to filling the loop. */
  private double probe() throws InterruptedException {
    int seconds = (int) Math.min(PROBE_S, workload.seconds());
    Workload probe = next(HEADROOM).probe(seconds);
    List<Progress> told = new ArrayList<>();
    run.playClosedLoop(
        probe,
        new BenchListener() {
          @Override
          public void onProgress(Progress progress) {
            told.add(progress);
          }
        });
    Progress from = told.get(seconds / 3 - 1);
    Progress to = told.get(seconds - 1);
    double perS = (double) (to.finished() - from.finished()) / (to.second() - from.second());
    listener.onNote(
        String.format(
            Locale.ROOT,
            "A closed loop finished %,.0f events/s, and left %,d puts unsaved.",
            perS,
            to.refusedPuts() + to.unknownPuts()));
    if (WARM_GAIN * perS > probe.runs().get(0).rateHz()) {
      throw new BenchException(
          "the capacity is over " + HEADROOM + " times the workload's rate: raise --scale");
    }
    return perS;
  }

  /** The workload at this scale, for the same nodes and under run numbers that they haven't had. */
  private Workload next(double scale) {
    return workload.scaled(scale).withCluster(workload.cluster()).again(passes++);
  }
}
