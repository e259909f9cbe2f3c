package org.evbuf.gateway.drivers;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.LongStream;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;

/** Drives the client's puts and its busy signal. {@code WriterSession} describes the commands. */
public final class WriterDriver {
  private static final long LEAST_QUEUE_BYTES = 8 << 20;
  private static final int STREAM_WINDOW = 1_000;

  private static final AtomicLong DAWDLE_MS = new AtomicLong();

  private final EvbufClient client;
  private final long run;
  private final Map<String, ExecutorService> threads = new HashMap<>();

  private WriterDriver(EvbufClient client, long run) {
    this.client = client;
    this.run = run;
  }

  public static void main(String[] arguments) throws IOException {
    EvbufClient client =
        EvbufClient.connect(
            Drivers.options()
                .withQueueBytes(Math.max(LEAST_QUEUE_BYTES, Long.parseLong(arguments[1])))
                .withDeadline(Duration.ofMillis(Long.parseLong(arguments[2]))));
    WriterDriver driver = new WriterDriver(client, Long.parseLong(arguments[0]));
    Drivers.forEachCommand(driver::dispatch);
    client.close();
    Runtime.getRuntime().halt(0);
  }

  private void dispatch(String[] words) {
    if (words[0].equals("main")) {
      obey(words);
    } else {
      threads
          .computeIfAbsent(words[0], name -> Executors.newSingleThreadExecutor())
          .execute(() -> obey(words));
    }
  }

  private void obey(String[] words) {
    long[] numbers = Arrays.stream(words).skip(2).mapToLong(Long::parseLong).toArray();
    switch (words[1]) {
      case "put" -> put(numbers);
      case "abandon" -> {
        put(numbers);
        System.exit(0);
      }
      case "put-in-hooks" -> {
        Arrays.stream(numbers)
            .skip(1)
            .mapToObj(event -> new Thread(() -> putLate((int) numbers[0], event)))
            .forEach(Runtime.getRuntime()::addShutdownHook);
        System.exit(0);
      }
      case "put-in-hook-locked" -> {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> putLateUnderLock(numbers)));
        System.exit(0);
      }
      case "put-in-hook-reading" -> {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> putLateUnderReadLock(numbers)));
        System.exit(0);
      }
      case "dawdle" -> DAWDLE_MS.set(numbers[0]);
      case "stream" -> stream(numbers[0]);
      case "close" -> client.close();
      case "watch" -> System.out.println("watch " + watch());
      default -> throw new IllegalArgumentException("Java has no " + words[1]);
    }
    System.out.println("done " + words[0] + " OK");
  }

  private void put(long[] numbers) {
    byte[] value = new byte[(int) numbers[0]];
    Arrays.stream(numbers)
        .skip(1)
        .forEach(event -> client.put(run, event, 0, value, result -> report(event, result)));
  }

  /** Puts the event and the next nine, once the client's own hook has found nothing to wait for. */
  private void putLate(int bytes, long first) {
    LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
    LongStream.range(first, first + 10).forEach(event -> put(new long[] {bytes, event}));
  }

  private synchronized void putLateUnderLock(long[] events) {
    LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
    for (long event : events) {
      client.put(run, event, 0, new byte[1], result -> reportUnderLock(event, result));
    }
  }

  /** The callbacks take the write lock. The last put has a future instead, which it joins. */
  private void putLateUnderReadLock(long[] events) {
    LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
    ReadWriteLock lock = new ReentrantReadWriteLock();
    lock.readLock().lock();
    try {
      for (int i = 0; i < events.length - 1; i++) {
        client.put(run, events[i], 0, new byte[1], result -> lock.writeLock().lock());
      }
      long last = events[events.length - 1];
      report(last, client.put(run, last, 0, new byte[1]).join());
    } finally {
      lock.readLock().unlock();
    }
  }

  private synchronized void reportUnderLock(long event, PutResult result) {
    report(event, result);
  }

  private void stream(long first) {
    Runtime.getRuntime().addShutdownHook(new Thread(this::leave));
    Semaphore window = new Semaphore(STREAM_WINDOW);
    CompletableFuture<Void> closed = new CompletableFuture<>();
    for (long next = first; !closed.isDone(); next++) {
      long event = next;
      window.acquireUninterruptibly();
      client.put(
          run,
          event,
          0,
          new byte[0],
          result -> {
            report(event, result);
            if (result.answer() == Answer.INVALID) {
              closed.complete(null);
            }
            window.release();
          });
    }
  }

  private void leave() {
    client.close();
    Runtime.getRuntime().halt(0);
  }

  private String watch() {
    try {
      return client.awaitBusy(false, Duration.ofMinutes(1)).join().busy() ? "busy" : "clear";
    } catch (CompletionException e) {
      return "busy " + EvbufException.of(e).getMessage();
    }
  }

  private static void report(long event, PutResult result) {
    LockSupport.parkNanos(Duration.ofMillis(DAWDLE_MS.getAndSet(0)).toNanos());
    System.out.println(
        "outcome " + event + " " + result.answer() + (result.stopped() ? " stopped" : ""));
  }
}
