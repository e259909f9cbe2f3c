package org.evbuf.server.events;

import java.util.Arrays;
import org.evbuf.protocol.Stages;

/** What a run's results and lists of streams take, by stage. See {@link ResultRoom}. */
final class RunResults {
  private final long[] heldIn = new long[Stages.ARCHIVE + 1];
  private final long[] owedTo = new long[Stages.MOST_FILTERS];
  private long bytes;

  // The rest is not saved, and is by the stage that gave the verdict.
  private final long[] booked = new long[Stages.MOST_FILTERS];
  private final int[] claimedAside = new int[Stages.MOST_FILTERS];
  private final int[] wanted = new int[Stages.MOST_FILTERS];
  private final long[] firstRefusedMs = new long[Stages.MOST_FILTERS];
  private final long[] lastRefusedMs = new long[Stages.MOST_FILTERS];

  RunResults() {
    Arrays.fill(firstRefusedMs, Long.MAX_VALUE);
    Arrays.fill(lastRefusedMs, Long.MIN_VALUE);
  }

  void count(Event event, int change) {
    long itsBytes = (long) change * event.decisionBytes();
    bytes += itsBytes;
    heldIn[event.stage] += itsBytes;
    if (event.lender != Stages.NONE) {
      owedTo[event.lender] += itsBytes;
    }
  }

  void countClaimedAside(int stage, int change) {
    claimedAside[stage] += change;
  }

  /** How many of the stage's events that were set aside are being tried again. */
  int claimedAside(int stage) {
    return claimedAside[stage];
  }

  long bytes() {
    return bytes;
  }

  /** What is in the later stages, or on its way there. */
  long backlogBytes(int stage) {
    long sum = 0;
    for (int later = stage + 1; later <= Stages.ARCHIVE; later++) {
      sum += heldIn[later] + booked[later - 1];
    }
    return sum;
  }

  long owedBytes(int stage) {
    return owedTo[stage];
  }

  void addBooked(int stage, int moreBytes) {
    booked[stage] += moreBytes;
  }

  void onRefused(int stage, int itsBytes, long nowMs) {
    wanted[stage] = itsBytes;
    if (lastRefusedMs[stage] < nowMs - Run.LATELY_MS) {
      firstRefusedMs[stage] = nowMs;
    }
    firstRefusedMs[stage] = Math.min(firstRefusedMs[stage], nowMs);
    lastRefusedMs[stage] = nowMs;
  }

  void onAccepted(int stage) {
    firstRefusedMs[stage] = Long.MAX_VALUE;
  }

  /** An event that was set aside has its verdict. A delete has 0 bytes. */
  void onRetried(int stage, int itsBytes) {
    wanted[stage] = itsBytes;
  }

  /** What the next result of an event that has found no room is likely to take. */
  int wantedBytes(int stage) {
    return wanted[stage];
  }

  /** Since when, in log time, the stage's results have been refused without a break. */
  long firstRefusedMs(int stage) {
    return firstRefusedMs[stage];
  }

  long lastRefusedMs(int stage) {
    return lastRefusedMs[stage];
  }
}
