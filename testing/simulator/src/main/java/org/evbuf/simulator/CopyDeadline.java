package org.evbuf.simulator;

import static org.evbuf.simulator.world.Violation.Rule.SAVED_ONCE_ACKNOWLEDGED;

import java.util.List;
import org.evbuf.simulator.check.MajorityRule.LateCopy;
import org.evbuf.simulator.world.Timeline;
import org.evbuf.simulator.world.Violation;

/** Every voter that works has a live payload on its disk within 60 s, however unfit it is. */
final class CopyDeadline {
  private static final int PROMISED_MS = 60_000;
  private static final int POLL_MS = 1_000;

  private CopyDeadline() {}

  /**
   * Waits for the copies of all that was sent by then. Their time starts at {@code startMs}, or
   * when a put that faults had held up is saved.
   */
  static void demand(Simulation simulation, long sentBeforeUs, long startMs) {
    Timeline timeline = simulation.timeline();
    List<LateCopy> late = simulation.majorityRule().lateCopies(sentBeforeUs);
    while (!late.isEmpty()) {
      long waitMs = POLL_MS;
      for (LateCopy copy : late) {
        long leftMs = Math.max(startMs, copy.savedMs()) + PROMISED_MS - timeline.nowMs();
        if (leftMs <= 0) {
          throw new Violation(SAVED_ONCE_ACKNOWLEDGED, "%s is not made within 60 s", copy);
        }
        waitMs = Math.min(waitMs, leftMs);
      }
      timeline.runFor(waitMs);
      late = simulation.majorityRule().lateCopies(sentBeforeUs);
    }
  }
}
