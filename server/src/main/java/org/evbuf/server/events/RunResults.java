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
  private final long[] roomyMs = new long[Stages.MOST_FILTERS];
  private final long[] roomyBacklog = new long[Stages.MOST_FILTERS];
  private final int[] largest = new int[Stages.MOST_FILTERS];

  RunResults() {
    Arrays.fill(roomyMs, Long.MIN_VALUE);
    Arrays.fill(largest, -1);
  }

  void count(Event event, int change) {
    long itsBytes = (long) change * event.decisionBytes();
    bytes += itsBytes;
    heldIn[event.stage] += itsBytes;
    if (event.lender != Stages.NONE) {
      owedTo[event.lender] += itsBytes;
    }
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

  /** The stage has been found to have room for more claims. */
  void onRoomy(int stage, long nowMs) {
    roomyMs[stage] = nowMs;
    roomyBacklog[stage] = backlogBytes(stage);
  }

  /** When that last was, in log time. */
  long roomyMs(int stage) {
    return roomyMs[stage];
  }

  /** How far its backlog has grown since. Call it before each result is booked. */
  long growthBytes(int stage) {
    long backlogBytes = backlogBytes(stage);
    roomyBacklog[stage] = Math.min(roomyBacklog[stage], backlogBytes);
    return backlogBytes - roomyBacklog[stage];
  }

  /** A verdict has come, whether or not there is room for it. A delete has 0 bytes. */
  void onVerdict(int stage, int itsBytes) {
    largest[stage] = Math.max(largest[stage], itsBytes);
  }

  int largestBytes(int stage, int ifNoVerdictYet) {
    return largest[stage] < 0 ? ifNoVerdictYet : largest[stage];
  }
}
