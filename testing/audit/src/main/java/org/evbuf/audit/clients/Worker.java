package org.evbuf.audit.clients;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.evbuf.audit.history.Offer;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Queue;

/** A filter or an archiver, which misbehaves while {@code unruly} holds. */
final class Worker {
  /** Events with such numbers crash every filter, and so end in quarantine. */
  private static final int POISON_EVERY = 499;

  private static final int CHURN_BATCH = 16;
  private static final int CHURN_LEASE_MS = 5000;
  private static final int LATEST_REPEAT_MS = 20_000;

  private record DelayedStep(long dueUs, Runnable work) {}

  private final Recorder calls;
  private final EventSource eventSource;
  private final Queue queue;
  private final SplittableRandom random;
  private final BooleanSupplier unruly;
  private final PriorityQueue<DelayedStep> delayedSteps =
      new PriorityQueue<>(Comparator.comparingLong(DelayedStep::dueUs));

  Worker(
      Recorder calls,
      EventSource eventSource,
      Queue queue,
      SplittableRandom random,
      BooleanSupplier unruly) {
    this.calls = calls;
    this.eventSource = eventSource;
    this.queue = queue;
    this.random = random;
    this.unruly = unruly;
  }

  void step() {
    int leaseMs = random.nextInt(400, 2000);
    for (Offer offer : claim(random.nextInt(1, 5), leaseMs)) {
      if (unruly.getAsBoolean()) {
        misbehave(offer, leaseMs);
      } else {
        finish(offer);
      }
    }
  }

  /** Finishes a large batch, and repeats a few of its verdicts much later. */
  void churn() {
    for (Offer offer : claim(CHURN_BATCH, CHURN_LEASE_MS)) {
      Kind verdict = finish(offer);
      if (random.nextInt(50) == 0) {
        later(random.nextInt(LATEST_REPEAT_MS), () -> calls.act(verdict, offer));
      }
    }
  }

  private List<Offer> claim(int max, int leaseMs) {
    long nowUs = calls.history().nowUs();
    while (!delayedSteps.isEmpty() && delayedSteps.element().dueUs <= nowUs) {
      delayedSteps.remove().work.run();
    }
    return claimDecodable(calls, eventSource, queue, max, leaseMs);
  }

  /** Claims events, and at once releases those that no filter can decode. */
  static List<Offer> claimDecodable(
      Recorder calls, EventSource eventSource, Queue queue, int max, int leaseMs) {
    List<Offer> decodable = new ArrayList<>();
    for (Offer offer : calls.claim(queue, max, leaseMs)) {
      eventSource.noteClaimed(offer.event());
      if (queue == Queue.READY && eventSource.isUndecodable(offer.event())) {
        calls.act(Kind.RELEASE, offer);
      } else {
        decodable.add(offer);
      }
    }
    return decodable;
  }

  private void misbehave(Offer offer, int leaseMs) {
    int dice = random.nextInt(100);
    if (dice < 1 || (queue == Queue.READY && offer.event().number() % POISON_EVERY == 0)) {
      return; // A crash.
    }
    if (dice < 5) {
      // A pause that ends before, around or long after the lease's end.
      later(random.nextInt(3 * leaseMs), () -> useAndFinish(offer));
    } else if (dice < 7) {
      later(leaseMs / 2, () -> calls.act(Kind.RENEW, offer));
      later(leaseMs * 5 / 4, () -> finish(offer));
    } else if (dice < 11) {
      calls.act(Kind.RELEASE, offer);
      later(random.nextInt(100), () -> useAndFinish(offer));
    } else if (dice < 16) {
      useAndFinish(offer);
    } else if (dice < 21) {
      Kind verdict = finish(offer);
      later(random.nextInt(4000), () -> calls.act(verdict, offer));
      later(random.nextInt(1000), () -> useAndFinish(offer));
    } else {
      finish(offer);
    }
  }

  private void useAndFinish(Offer offer) {
    switch (random.nextInt(4)) {
      case 0 -> calls.read(offer);
      case 1 -> calls.act(Kind.RENEW, offer);
      case 2 -> calls.act(Kind.RELEASE, offer);
      default -> {}
    }
    finish(offer);
  }

  private Kind finish(Offer offer) {
    Kind verdict = queue == Queue.READY && random.nextInt(8) == 0 ? Kind.KEEP : Kind.DELETE;
    insist(verdict, offer);
    return verdict;
  }

  private void insist(Kind verdict, Offer offer) {
    if (Recorder.worthRepeating(calls.act(verdict, offer))) {
      later(100, () -> insist(verdict, offer));
    }
  }

  private void later(int delayMs, Runnable work) {
    delayedSteps.add(new DelayedStep(calls.history().nowUs() + delayMs * 1000L, work));
  }
}
