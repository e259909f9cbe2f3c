package org.evbuf.bench.record;

import java.util.BitSet;
import org.evbuf.bench.workload.KeyedRandom;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.RunPlan;

/**
 * How finely a run is recorded. It is exact for as long as the records stay within a fixed size,
 * which is generous for one share and tight for many, whose records must be collected.
 */
public final class Resolution {
  private final int eventsPerSample;
  private final int fragmentsPerCell;
  private final int tickUs;
  private final int samples;
  private final KeyedRandom random;
  private final BitSet scanned = new BitSet();

  public Resolution(Plan plan, RunPlan run, int shares) {
    long ackTimesPerSample = Math.min(shares, run.subdetectors());
    long fragments =
        plan.runs().stream().mapToLong(each -> (long) each.events() * each.subdetectors()).sum();
    // Each sampled event also costs a claim's record, as much as 20 times of acknowledgement.
    eventsPerSample =
        shares == 1
            ? stride(plan.events(), 2_000_000)
            : stride(plan.events() * (ackTimesPerSample + 20), 2_000_000);
    fragmentsPerCell = stride(fragments, shares == 1 ? 100_000_000 : 4_000_000);
    tickUs = shares == 1 ? 1 : 1000;
    samples = run.events() / eventsPerSample;
    random = plan.random().fork("samples");
    plan.rangeReads().stream()
        .filter(read -> read.run().run() == run.run())
        .forEach(read -> scanned.set(read.first(), read.last() + 1));
  }

  private static int stride(long count, long most) {
    return (int) Math.max(1, (count + most - 1) / most);
  }

  /** One event in this many has its times recorded. */
  public int eventsPerSample() {
    return eventsPerSample;
  }

  /** This many consecutive fragments of a readout share one time, that of the last answered. */
  public int fragmentsPerCell() {
    return fragmentsPerCell;
  }

  /** The unit of those times. */
  public int tickUs() {
    return tickUs;
  }

  public int samples() {
    return samples;
  }

  /** A sample lies at a random place in its stretch, or it would keep step with the ranges. */
  public int indexOfSample(int sample) {
    return sample * eventsPerSample + random.below(sample, eventsPerSample);
  }

  /** The event's number among the samples, or -1. */
  public int sampleOf(int index) {
    int sample = index / eventsPerSample;
    return sample < samples && indexOfSample(sample) == index ? sample : -1;
  }

  /** Whether even an ordinary claim of this event is recorded with its times. */
  public boolean detailed(int index) {
    return sampleOf(index) >= 0 || scanned.get(index);
  }
}
