package org.evbuf.protocol;

/** A set of {@link Queue queues}. The log has the ordinals, of which each queue is one bit. */
public enum Queues {
  NONE,
  READY,
  KEPT,
  ALL;

  private static final Queues[] BY_BITS = values();

  public static Queues of(Queue queue) {
    return queue == Queue.READY ? READY : KEPT;
  }

  public boolean has(Queue queue) {
    return hasAll(of(queue));
  }

  public boolean hasAll(Queues others) {
    return alsoIn(others) == others;
  }

  Queues alsoIn(Queues others) {
    return BY_BITS[ordinal() & others.ordinal()];
  }
}
