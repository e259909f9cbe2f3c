package org.evbuf.protocol.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/**
 * Writes lines of log on a thread of its own, so that a reader who stalls holds up nobody else. At
 * its bound it drops the oldest lines, and says so in their place. Any thread may call it.
 */
final class LogQueue {
  static final int MAX_BYTES = 2 << 20;

  /** What a queued line takes beside its text. */
  private static final int ENTRY_BYTES = 96;

  interface Line {
    void write() throws IOException;
  }

  private record Entry(Line line, long bytes) {}

  private final BlockingQueue<Entry> entries = new LinkedBlockingQueue<>();
  private final Function<String, Line> notice;
  private final AtomicLong unwrittenBytes = new AtomicLong();
  private final AtomicLong dropped = new AtomicLong();

  /** All waits share it, so a stalled reader delays an exit only once. */
  private final AtomicLong patienceNs = new AtomicLong(SECONDS.toNanos(2));

  private volatile boolean ending;

  /** Starts its thread now, since a later line may be to say that no thread can be started. */
  LogQueue(Function<String, Line> notice) {
    this.notice = notice;
    Thread writer = new Thread(null, this::writeAll, "evbuf-log", 0, false);
    writer.setDaemon(true);
    writer.start();
    try {
      Runtime.getRuntime().addShutdownHook(new Thread(this::beforeExit, "evbuf-log-exit"));
    } catch (IllegalStateException alreadyEnding) {
      ending = true;
    }
  }

  void add(Line line, int textBytes) {
    Entry entry = new Entry(line, (long) textBytes + ENTRY_BYTES);
    unwrittenBytes.addAndGet(entry.bytes);
    Entry oldest;
    while (unwrittenBytes.get() > MAX_BYTES && (oldest = entries.poll()) != null) {
      dropped.incrementAndGet();
      unwrittenBytes.addAndGet(-oldest.bytes);
    }
    entries.add(entry);
    if (ending) {
      awaitWritten();
    }
  }

  /** Waits briefly for the lines so far. The JVM may halt at any time, so later ones wait too. */
  void beforeExit() {
    ending = true;
    awaitWritten();
  }

  private void awaitWritten() {
    while (unwrittenBytes.get() > 0 && patienceNs.get() > 0) {
      long beganNs = System.nanoTime();
      LockSupport.parkNanos(MILLISECONDS.toNanos(1));
      patienceNs.addAndGet(beganNs - System.nanoTime());
    }
  }

  private void writeAll() {
    while (true) {
      try {
        write(entries.take());
      } catch (InterruptedException notOurs) {
        // A program that interrupts all its threads still needs its log.
      }
    }
  }

  private void write(Entry entry) {
    try {
      long lost = dropped.get();
      if (lost > 0) {
        notice.apply("Lines dropped here, as the log stalled or failed: " + lost).write();
        dropped.addAndGet(-lost);
      }
      entry.line.write();
    } catch (IOException | RuntimeException | Error failure) {
      dropped.incrementAndGet();
    } finally {
      unwrittenBytes.addAndGet(-entry.bytes);
    }
  }
}
