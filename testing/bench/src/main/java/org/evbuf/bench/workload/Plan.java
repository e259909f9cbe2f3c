package org.evbuf.bench.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** A workload worked out: each run's plan, and every range read. All shares get the same one. */
public final class Plan {
  private final Workload workload;
  private final List<RunPlan> runs;
  private final List<RangeRead> rangeReads = new ArrayList<>();

  /** A scanner's read of the events with the indexes {@code first} to {@code last}. */
  public record RangeRead(int scanner, long dueUs, RunPlan run, int first, int last) {}

  public Plan(Workload workload) {
    this.workload = workload;
    runs = workload.runs().stream().map(run -> new RunPlan(run, random().fork(run.run()))).toList();
    planRangeReads();
  }

  public Workload workload() {
    return workload;
  }

  public KeyedRandom random() {
    return new KeyedRandom(workload.seed()).fork("plan");
  }

  public List<RunPlan> runs() {
    return runs;
  }

  /** In the order in which they fall due. */
  public List<RangeRead> rangeReads() {
    return Collections.unmodifiableList(rangeReads);
  }

  /** How many events of all runs happen before this time. */
  public long triggeredBefore(long timeUs) {
    return runs.stream().mapToLong(run -> run.trigger().countBefore(timeUs)).sum();
  }

  public long events() {
    return runs.stream().mapToLong(RunPlan::events).sum();
  }

  /**
   * The workers that a share runs. Each goes to the share that moves the fewest bytes so far, since
   * at full size the heaviest readout alone takes a whole machine.
   */
  public List<Integer> workersOf(Share share) {
    double[] bytesPerS = new double[share.count()];
    for (RunPlan run : runs) {
      for (int index = 0; index < share.count(); index++) {
        for (int readout :
            new Share(index, share.count()).clientsOf(run.spec().readouts().count())) {
          bytesPerS[index] += run.bytesIn(readout, 1000);
        }
      }
    }
    int workers = workload.workers().count();
    double workerBytesPerS = 1 + Arrays.stream(bytesPerS).sum() / workers;
    List<Integer> own = new ArrayList<>();
    for (int worker = 0; worker < workers; worker++) {
      int lightest =
          IntStream.range(0, share.count())
              .boxed()
              .min(Comparator.comparingDouble(index -> bytesPerS[index]))
              .orElseThrow();
      bytesPerS[lightest] += workerBytesPerS;
      if (lightest == share.index()) {
        own.add(worker);
      }
    }
    return own;
  }

  private void planRangeReads() {
    Workload.Scanners scanners = workload.scanners();
    double readsPerS = scanners.count() * scanners.perS();
    for (int read = 1; read < readsPerS * workload.seconds(); read++) {
      long dueUs = Trigger.micros(read / readsPerS);
      List<RunPlan> going =
          runs.stream()
              .filter(run -> run.trigger().countBefore(dueUs) > 0 && dueUs <= run.lastDueUs())
              .toList();
      if (!going.isEmpty()) {
        RunPlan run = going.get(read / scanners.count() % going.size());
        int end = run.trigger().countBefore(dueUs);
        rangeReads.add(
            new RangeRead(
                read % scanners.count(),
                dueUs,
                run,
                Math.max(0, end - scanners.events()),
                end - 1));
      }
    }
  }
}
