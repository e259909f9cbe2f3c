package org.evbuf.bench.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.RunPlan;
import org.roaringbitmap.RoaringBitmap;

/** Gathers a {@link RunHistory}. Any thread may use it. */
public final class RunLog {
  private static final int MAX_STRAYS = 100;

  private final RunPlan plan;
  private final Resolution resolution;
  private final int readoutMemoryMs;
  private final AtomicIntegerArray sampleSavedAfterUs;
  private final List<ReadoutLog> readouts = new ArrayList<>();
  private final Map<PlainClaim, RoaringBitmap> plainClaims = new EnumMap<>(PlainClaim.class);
  private final List<ClaimRecord> claims = new ArrayList<>();
  private final List<Reading> readings = new ArrayList<>();
  private final List<String> strays = new ArrayList<>();
  private long closeSentUs = Long.MAX_VALUE;

  public RunLog(Plan whole, RunPlan plan, int shares) {
    this.plan = plan;
    resolution = new Resolution(whole, plan, shares);
    readoutMemoryMs = whole.workload().readoutMemoryMs();
    sampleSavedAfterUs = new AtomicIntegerArray(resolution.samples());
  }

  public RunPlan plan() {
    return plan;
  }

  public Resolution resolution() {
    return resolution;
  }

  public synchronized ReadoutLog addReadout(int readout) {
    ReadoutLog log = new ReadoutLog(plan, resolution, readout, readoutMemoryMs, sampleSavedAfterUs);
    readouts.add(log);
    return log;
  }

  public synchronized void add(ClaimRecord claim) {
    PlainClaim plain = resolution.detailed(claim.index()) ? null : PlainClaim.of(claim);
    // One bit can't show the same claim twice, so the second is kept whole.
    if (plain == null
        || !plainClaims
            .computeIfAbsent(plain, unused -> new RoaringBitmap())
            .checkedAdd(claim.index())) {
      claims.add(claim);
    }
  }

  public synchronized void add(Reading reading) {
    readings.add(reading);
  }

  public synchronized void stray(long event, String what) {
    if (strays.size() < MAX_STRAYS) {
      strays.add("Run " + plan.run() + " event " + Long.toUnsignedString(event) + " " + what + ".");
    }
  }

  public synchronized void closeSent(long nowUs) {
    closeSentUs = Math.min(closeSentUs, nowUs);
  }

  public synchronized RunHistory toHistory() {
    int[] samples = new int[sampleSavedAfterUs.length()];
    Arrays.setAll(samples, sampleSavedAfterUs::get);
    return new RunHistory(
        plan.run(),
        readouts.stream().map(ReadoutLog::toRecord).toList(),
        samples,
        RunHistory.setsOf(plainClaims),
        List.copyOf(claims),
        List.copyOf(readings),
        List.copyOf(strays),
        closeSentUs);
  }
}
