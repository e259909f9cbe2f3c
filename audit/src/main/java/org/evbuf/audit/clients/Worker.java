package org.evbuf.audit.clients;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.evbuf.audit.history.Offer;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Queue;

/** A filter or an archiver, with the habits of a bad one while {@code unruly} holds. */
final class Worker {
  /** Events with such numbers crash every filter, and so end in quarantine. */
  private static final int POISON_EVERY = 499;

  private record Chore(long dueUs, Runnable work) {}

  private final Recorder calls;
  private final Queue queue;
  private final SplittableRandom random;
  private final BooleanSupplier unruly;
  private final PriorityQueue<Chore> chores =
      new PriorityQueue<>(Comparator.comparingLong(Chore::dueUs));

  Worker(Recorder calls, Queue queue, SplittableRandom random, BooleanSupplier unruly) {
    this.calls = calls;
    this.queue = queue;
    this.random = random;
    this.unruly = unruly;
  }

  void step() {
    long nowUs = calls.history().nowUs();
    while (!chores.isEmpty() && chores.element().dueUs <= nowUs) {
      chores.remove().work.run();
    }
    int leaseMs = random.nextInt(400, 2000);
    for (Offer offer : calls.claim(queue, random.nextInt(1, 5), leaseMs)) {
      if (unruly.getAsBoolean()) {
        misbehave(offer, leaseMs);
      } else {
        finish(offer);
      }
    }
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
    chores.add(new Chore(calls.history().nowUs() + delayMs * 1000L, work));
  }
}
