package org.evbuf.simulator.world;

import java.util.Optional;
import org.evbuf.server.fitness.Processors;

/** A host's one core, of which another tenant may take a share, and the kernel's accounts of it. */
public final class SimProcessor implements Processors {
  /** The other tenant takes its share at the start of each of these. */
  private static final int SLICE_US = 10_000;

  private final Timeline timeline;
  private double taken;
  private boolean hidden;
  private long accountedUs;

  /** Work that has been charged, and is not done yet. */
  private double dueUs;

  private double usedUs;
  private double queuedUs;
  private double idleUs;

  SimProcessor(Timeline timeline) {
    this.timeline = timeline;
  }

  /** Takes this share of the core from the host's programs, until the undo is run. */
  public Runnable starve(double share) {
    account();
    taken = share;
    return () -> {
      account();
      taken = 0;
    };
  }

  /** From now on the kernel gives no accounts, so a node takes itself to get all that it needs. */
  public void hideAccounts() {
    hidden = true;
  }

  /** Returns how long so much work takes. */
  long run(long workUs) {
    account();
    dueUs += workUs;
    return (long) (workUs / (1 - taken));
  }

  /** How long a program that is woken waits for the core, unless it is at work already. */
  long wakeUs(long busyUs) {
    return busyUs > 0 ? 0 : Math.max(0, (long) (taken * SLICE_US) - timeline.nowUs() % SLICE_US);
  }

  private void account() {
    double leftUs = (1 - taken) * (timeline.nowUs() - accountedUs);
    accountedUs = timeline.nowUs();
    double doneUs = Math.min(dueUs, leftUs);
    dueUs -= doneUs;
    usedUs += doneUs;
    queuedUs += doneUs * taken / (1 - taken);
    idleUs += leftUs - doneUs;
  }

  @Override
  public Optional<Times> read() {
    if (hidden) {
      return Optional.empty();
    }
    // Even a program whose frames cost nothing needs the core for this.
    dueUs += 100;
    account();
    long used = (long) usedUs;
    return Optional.of(
        new Times(
            (long) idleUs,
            accountedUs - (long) idleUs,
            0,
            used,
            used,
            (long) queuedUs,
            Double.POSITIVE_INFINITY));
  }
}
