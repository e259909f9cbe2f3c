package org.evbuf.archive;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The events that are too large to hold. They are read as they are written, which may take minutes
 * or fail, so they have files and a writer of their own. Only the archiver's thread may call it.
 */
final class Giants implements AutoCloseable {
  private static final int MOST_WAITING = 32;

  private record Waiting(Event event, long dueMs) {}

  private final BatchWriter writer;
  private final Deque<Waiting> waiting = new ArrayDeque<>();

  /** The files that the events which have been begun have yet to get. */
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

  /** The streams of which more claims would only wait. */
  Stream<Batch.Key> streamsBehind() {
    Stream<Waiting> crowd = waiting.size() < MOST_WAITING ? Stream.empty() : waiting.stream();
    return Stream.concat(
        writer.streamsBehind(), crowd.map(this::slowestStreamOf).filter(Batch.Key::canBeShunned));
  }

  private Batch.Key slowestStreamOf(Waiting giant) {
    List<Batch.Key> streams = giant.event.files();
    return streams.stream().filter(writer::isSlow).findFirst().orElse(streams.get(0));
  }

  /** Starts the files that the writer can take. It never waits. */
  void advance(long nowMs, Runnable beforeEvent) {
    while (writer.takesMore() || writer.hangs()) {
      Optional<Batch> file = files.stream().filter(each -> isFree(each.key())).findFirst();
      Optional<Waiting> next =
          waiting.stream()
              .filter(each -> waiting.size() > 1 || each.dueMs <= nowMs)
              .filter(each -> each.event.files().stream().allMatch(this::isFree))
              .findFirst();
      if (file.isPresent()) {
        files.remove(file.get());
        writer.write(file.get());
      } else if (next.isPresent()) {
        beforeEvent.run();
        waiting.remove(next.get());
        begin(next.get());
      } else {
        return;
      }
    }
  }

  private boolean isFree(Batch.Key stream) {
    return !writer.isWriting(stream);
  }

  private void begin(Waiting next) {
    for (Batch.Key key : next.event.files()) {
      Batch alone = new Batch(key, next.dueMs);
      alone.add(next.event);
      files.add(alone);
    }
  }

  /** Finishes the events that have been begun, and gives the others back. */
  @Override
  public void close() {
    try (writer) {
      waiting.forEach(each -> writer.track(each.event.claim().giveBack()));
      files.forEach(writer::write);
    }
  }
}
