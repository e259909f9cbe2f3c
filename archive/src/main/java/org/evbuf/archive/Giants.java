package org.evbuf.archive;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The events that are too large to hold. They are read as they are written, which may take minutes
 * or fail, so they have files and a writer of their own. Only the archiver's thread may call it.
 */
final class Giants implements AutoCloseable {
  private static final int MOST_WAITING = 32;

  private record Waiting(Event event, long dueMs) {}

  private final BatchWriter writer;
  private final Deque<Waiting> waiting = new ArrayDeque<>();

  /** The files that the event which has been begun has yet to get. */
  private final Deque<Batch> files = new ArrayDeque<>();

  Giants(BatchWriter writer) {
    this.writer = writer;
  }

  /** Only the next one keeps what has been read of it, which bounds the memory. */
  void add(Event giant, long dueMs) {
    waiting.add(new Waiting(waiting.isEmpty() ? giant : giant.unread(), dueMs));
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Whether more claims would only wait. */
  boolean isBehind() {
    return waiting.size() >= MOST_WAITING;
  }

  /** Starts the next file, if the last has ended. It never waits. */
  void advance(long nowMs, Runnable beforeEvent) {
    while (writer.isIdle() || writer.hangs()) {
      if (!files.isEmpty()) {
        writer.write(files.remove());
      } else if (waiting.size() > 1 || (!waiting.isEmpty() && waiting.element().dueMs <= nowMs)) {
        beforeEvent.run();
        begin(waiting.remove());
      } else {
        return;
      }
    }
  }

  private void begin(Waiting next) {
    for (Batch.Key key : next.event.files()) {
      Batch alone = new Batch(key, next.dueMs);
      alone.add(next.event);
      files.add(alone);
    }
  }

  /** Finishes the event that has been begun, and gives the others back. */
  @Override
  public void close() {
    try (writer) {
      waiting.forEach(each -> writer.track(each.event.claim().giveBack()));
      files.forEach(writer::write);
    }
  }
}
