package org.evbuf.client.core;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Looks for silence and passed deadlines. One slow timer for all requests costs far fewer wake-ups
 * than one each, and it stops while nothing is awaited.
 */
final class Sweeper {
  static final int PERIOD_MS = 20;

  /** Something that waits. */
  interface Chore {
    /** Returns whether it must be swept again. */
    boolean sweep(long nowMs);

    /** The client is closing: ends whatever waits. */
    void close();
  }

  private final Loop loop;
  private final Alarm alarm;
  private final Set<Chore> chores = new LinkedHashSet<>();

  Sweeper(Loop loop) {
    this.loop = loop;
    this.alarm = new Alarm(loop, this::sweep);
  }

  void add(Chore chore) {
    if (chores.add(chore)) {
      alarm.ringBy(loop.nowMs() + PERIOD_MS);
    }
  }

  void sweepSoon() {
    alarm.ringSoon();
  }

  void close() {
    List.copyOf(chores).forEach(Chore::close);
  }

  private void sweep() {
    List<Chore> due = List.copyOf(chores);
    chores.clear();
    long nowMs = loop.nowMs();
    for (Chore chore : due) {
      if (chore.sweep(nowMs)) {
        add(chore);
      }
    }
  }
}
