package org.evbuf.bench.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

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
    return workload.random();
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

  /** The mean, over all runs and the workload's whole time. */
  public double eventsPerS() {
    return events() / workload.seconds();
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
