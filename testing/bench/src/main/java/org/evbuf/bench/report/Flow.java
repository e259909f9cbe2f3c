package org.evbuf.bench.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.evbuf.bench.check.JoinedRun;
import org.evbuf.bench.record.ClaimRecord;
import org.evbuf.bench.record.ClaimRecord.Ending;
import org.evbuf.bench.record.Waits;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.Trigger;
import org.evbuf.bench.workload.Workload;
import org.evbuf.protocol.Queue;
import org.jspecify.annotations.Nullable;

/** How events went through the ready queue, worked out from the sampled ones. */
final class Flow {
  private static final int STEP_US = 100_000;

  /** There is a backlog while this many seconds of events are ready and unclaimed. */
  private static final double BACKLOG_S = 0.5;

  private final long leaseUs;
  private final long workersStartUs;
  private final double backlogEvents;
  private final long endUs;
  private final Histogram readyToClaimUs = Waits.none();
  private final List<Wait> firstWaits = new ArrayList<>();

  /** At the start of each step; first as changes, and then as their running sum. */
  private final long[] backlog;

  private final long[] settled;
  private long backlogAtEnd;

  private record Wait(long readyUs, long claimedUs) {}

  Flow(Plan plan, List<JoinedRun> runs, long drainedUs) {
    Workload workload = plan.workload();
    leaseUs = workload.workers().leaseMs() * 1000L;
    workersStartUs = Trigger.micros(workload.workers().startS());
    backlogEvents = Math.max(2, BACKLOG_S * plan.events() / workload.seconds());
    endUs = Trigger.micros(workload.seconds());
    backlog = new long[(int) (Math.max(drainedUs, endUs) / STEP_US) + 2];
    settled = new long[backlog.length];
    for (JoinedRun run : runs) {
      for (int sample = 0; sample < run.resolution().samples(); sample++) {
        follow(run, sample);
      }
    }
    Arrays.parallelPrefix(backlog, Long::sum);
  }

  private void follow(JoinedRun run, int sample) {
    int index = run.resolution().indexOfSample(sample);
    int weight = run.resolution().eventsPerSample();
    // When an incomplete event became ready, no client can tell.
    long readyUs = run.savedWhole(index) ? run.readyUs(sample) : Long.MAX_VALUE;
    boolean first = true;
    for (ClaimRecord claim : run.claims(index)) {
      if (claim.queue() != Queue.READY) {
        continue;
      }
      waited(readyUs, claim.arrivedUs(), weight);
      if (first && readyUs != Long.MAX_VALUE) {
        // A claim may overtake the acknowledgement of the put that made it possible.
        readyToClaimUs.recordValue(Math.max(0, claim.arrivedUs() - readyUs));
        // An event whose first claim was lost with its node was in no queue for the length of that
        // lease.
        if (claim.attempt() == 1) {
          firstWaits.add(new Wait(readyUs, claim.arrivedUs()));
        }
      }
      first = false;
      if (claim.settles()) {
        settled[stepOf(claim.endAnsweredUs())] += weight;
        return;
      }
      readyUs =
          claim.endedIn(Ending.RELEASE)
              ? claim.endAnsweredUs()
              : Math.max(claim.leaseFromUs(), claim.arrivedUs()) + leaseUs;
    }
    if (run.claims(index).stream().noneMatch(ClaimRecord::quarantined)) {
      waited(readyUs, Long.MAX_VALUE, weight);
    }
  }

  private void waited(long fromUs, long toUs, int weight) {
    if (fromUs < toUs) {
      backlog[Math.min(stepOf(fromUs) + 1, backlog.length - 1)] += weight;
      backlog[Math.min(stepOf(toUs) + 1, backlog.length - 1)] -= weight;
      backlogAtEnd += fromUs <= endUs && endUs < toUs ? weight : 0;
    }
  }

  private int stepOf(long timeUs) {
    return (int) Math.max(0, Math.min(timeUs / STEP_US, backlog.length - 1));
  }

  /** The events that were ready and unclaimed at the start of this time's tenth of a second. */
  long backlogAt(long timeUs) {
    return backlog[Math.min(stepOf(timeUs), backlog.length - 2)];
  }

  /** The same, exactly at the workload's {@code seconds}. */
  long backlogAtEnd() {
    return backlogAtEnd;
  }

  Report.Spread readyToClaim() {
    return Report.Spread.of(readyToClaimUs);
  }

  /** Deletes and keeps a second, while workers ran and had a backlog; null if they never had. */
  @Nullable Double drainEventsPerS() {
    int[] steps =
        IntStream.range(stepOf(workersStartUs), backlog.length - 2)
            .filter(this::backlogged)
            .toArray();
    return Report.roundOrNull(
        IntStream.of(steps).mapToLong(step -> settled[step]).sum() * 1e6 / STEP_US / steps.length);
  }

  private boolean backlogged(int step) {
    return backlog[step] >= backlogEvents;
  }

  /** For claims in a backlog, how much later their event was ready than the oldest one waiting. */
  Report.@Nullable Spread youngerThanOldest() {
    Histogram youngerUs = Waits.none();
    firstWaits.sort(
        Comparator.comparingLong(Wait::claimedUs).thenComparingLong(Wait::readyUs).reversed());
    long oldestUs = Long.MAX_VALUE;
    for (Wait wait : firstWaits) {
      oldestUs = Math.min(oldestUs, wait.readyUs);
      if (backlogged(stepOf(wait.claimedUs))) {
        youngerUs.recordValue(wait.readyUs - oldestUs);
      }
    }
    return youngerUs.getTotalCount() == 0 ? null : Report.Spread.of(youngerUs);
  }
}
