package org.evbuf.server.rulings;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The spans that a node's groups have agreed to take as stand-ins, and whose puts are yet to come.
 * Its waits don't show them, so it would otherwise take from all its homes at once.
 */
public final class AwaitedGuests {
  private final Deque<Long> agreedMs = new ArrayDeque<>();

  public void add(long nowMs) {
    agreedMs.add(nowMs);
  }

  public int count(long nowMs) {
    while (!agreedMs.isEmpty() && nowMs - agreedMs.element() > RulingLead.MIN_MS) {
      agreedMs.remove();
    }
    return agreedMs.size();
  }
}
