package org.evbuf.audit.clients;

import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.evbuf.audit.history.Offer;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;

/** Holds one event at a time, for much of its lease or all of it. */
record SlowWorker(Recorder calls, EventSource eventSource, Queue queue, SplittableRandom random) {
  private static final int SHORTEST_HOLD_MS = 16;
  private static final int REPEAT_MS = 100;
  private static final int MOST_REPEATS = 100;

  void step() {
    int leaseMs = random.nextInt(600, 1500);
    for (Offer offer : Worker.claimDecodable(calls, eventSource, queue, 1, leaseMs)) {
      hold(leaseMs);
      while (random.nextInt(5) == 0 && calls.act(Kind.RENEW, offer) == Answer.OK) {
        hold(leaseMs);
      }
      finish(offer);
    }
  }

  /** A third of the holds end near the lease's end: from 256 ms before it to 7 ms after. */
  private void hold(int leaseMs) {
    boolean nearEnd = random.nextInt(3) == 0;
    sleep(
        nearEnd
            ? leaseMs + 8 - (int) Math.pow(264, random.nextDouble())
            : random.nextInt(SHORTEST_HOLD_MS, leaseMs * 2 / 3));
  }

  private void finish(Offer offer) {
    int dice = random.nextInt(8);
    Kind verdict = dice == 0 && queue == Queue.READY ? Kind.KEEP : Kind.DELETE;
    Kind kind = dice == 1 ? Kind.RELEASE : verdict;
    for (int i = 0; Recorder.worthRepeating(calls.act(kind, offer)) && i < MOST_REPEATS; i++) {
      sleep(REPEAT_MS);
    }
    // An answer must not come before its effect.
    if (random.nextInt(4) == 0) {
      calls.read(offer);
    }
  }

  private static void sleep(int ms) {
    LockSupport.parkNanos(ms * 1_000_000L);
  }
}
