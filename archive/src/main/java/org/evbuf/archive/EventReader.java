package org.evbuf.archive;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Outcome;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the events whose fragments didn't come with their claims, on threads of its own, since one
 * that can't be read takes a whole deadline. Only the archiver's thread may call it.
 */
final class EventReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);

  /** Each may hold 20 MiB. */
  private static final int MOST_READS = 4;

  /** Events that have been tried before may be unreadable for good, and leave the others room. */
  private static final int MOST_RETRIES = MOST_READS / 2;

  private static final int MOST_WAITING = 32;

  private record Read(Claim claim, CompletableFuture<Event> event) {}

  private final EvbufClient client;
  private final Runnable onRead;
  private final Consumer<Event> taker;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("evbuf-archive-reader", true));
  private final Deque<Claim> fresh = new ArrayDeque<>();
  private final Deque<Claim> tried = new ArrayDeque<>();
  private final List<Read> reads = new ArrayList<>();

  /** {@code onRead} tells from another thread that {@link #advance} has something to do. */
  EventReader(EvbufClient client, Runnable onRead, Consumer<Event> taker) {
    this.client = client;
    this.onRead = onRead;
    this.taker = taker;
  }

  void add(Claim claim) {
    if (claim.grant().inline()) {
      pass(claim, () -> Event.read(client, claim));
    } else if (!wasTried(claim)) {
      fresh.add(claim);
    } else if (tried.size() < MOST_WAITING) {
      tried.add(claim);
    } else {
      release(claim, "too many events that failed before are waiting to be read");
    }
  }

  /** Whether more claims would only wait. */
  boolean isBehind() {
    return fresh.size() >= MOST_WAITING;
  }

  /** Passes on the events that have been read, and starts further reads. */
  void advance() {
    for (Read read : List.copyOf(reads)) {
      if (read.event.isDone()) {
        reads.remove(read);
        pass(read.claim, read.event::join);
      }
    }
    while (!tried.isEmpty()
        && reads.size() < MOST_READS
        && reads.stream().filter(read -> wasTried(read.claim)).count() < MOST_RETRIES) {
      start(tried.remove());
    }
    while (!fresh.isEmpty() && reads.size() < MOST_READS) {
      start(fresh.remove());
    }
  }

  private static boolean wasTried(Claim claim) {
    return claim.grant().attempt() > 1;
  }

  private void start(Claim claim) {
    CompletableFuture<Event> event =
        CompletableFuture.supplyAsync(() -> Event.read(client, claim), threads);
    reads.add(new Read(claim, event));
    var unused = event.whenComplete((read, failure) -> onRead.run());
  }

  private void pass(Claim claim, Supplier<Event> read) {
    Event event;
    try {
      event = read.get();
    } catch (CompletionException | IllegalArgumentException failure) {
      if (failure.getCause() instanceof Error error) {
        throw error;
      }
      release(claim, String.valueOf(failure.getMessage()));
      return;
    }
    taker.accept(event);
  }

  /** The buffer backs off an event that keeps being released. */
  private static void release(Claim claim, String why) {
    LOG.warn(
        "Event {} of run {} stays in the buffer for now: {}",
        Long.toUnsignedString(claim.event()),
        claim.run(),
        why);
    // If the release fails, the lease runs out.
    var unused = claim.release();
  }

  /** Gives back the events that it has not read. */
  @Override
  public void close() {
    threads.shutdown();
    List<CompletableFuture<Outcome>> answers =
        Stream.of(fresh.stream(), tried.stream(), reads.stream().map(Read::claim))
            .flatMap(claims -> claims)
            .map(Claim::giveBack)
            .toList();
    answers.forEach(CompletableFuture::join);
  }
}
