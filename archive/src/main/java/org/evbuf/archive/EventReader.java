package org.evbuf.archive;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Outcome;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the events whose fragments didn't come with their claims, a few at a time. One that can't
 * be read takes a whole deadline, so a read whose page is late leaves its place to an event that
 * waits. Of one that is damaged it then reads the rest. Only the archiver's thread may call it.
 */
final class EventReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);

  /** Each may hold 20 MiB. */
  private static final int MOST_READS = 4;

  /** Events that have been tried before may be unreadable for good, and leave the others room. */
  private static final int MOST_RETRIES = MOST_READS / 2;

  private static final int MOST_WAITING = 32;

  /** Each may hold a fragment. Any further damaged event goes back, and comes again. */
  private static final int MOST_SEARCHES = 4;

  private static final long LEAST_PATIENCE_MS = 150;

  /** A page is late after so many times the usual, so that a slow link isn't asked for more. */
  private static final int PATIENCE_FACTOR = 3;

  /** The usual time is an average over about so many pages. */
  private static final int PAGES_AVERAGED = 8;

  /**
   * @param latePageMs what a page of it took that came too late, or 0
   * @param damage what a search has found, if there has been one
   */
  private record Turn(Claim claim, long latePageMs, Optional<Damage> damage) {
    boolean wasTried() {
      return claim.grant().attempt() > 1;
    }
  }

  private record Read(Turn turn, PageReader pages, CompletableFuture<Optional<Event>> event) {}

  private record Search(Claim claim, CompletableFuture<Damage> damage) {}

  private final EvbufClient client;
  private final PagePacer pacer = new PagePacer();
  private final DamageFinder finder;
  private final List<Search> searches = new ArrayList<>();
  private final Runnable onRead;
  private final Consumer<Event> taker;
  private final Deque<Turn> fresh = new ArrayDeque<>();
  private final Deque<Turn> tried = new ArrayDeque<>();
  private final List<Read> reads = new ArrayList<>();

  /** They hold no memory, and only show whether their events can be read. */
  private final List<Read> setAside = new ArrayList<>();

  private final AtomicLong usualPageMs = new AtomicLong();

  /** {@code onRead} tells from another thread that {@link #advance} has something to do. */
  EventReader(EvbufClient client, Runnable onRead, Consumer<Event> taker) {
    this.client = client;
    this.onRead = onRead;
    this.taker = taker;
    finder = new DamageFinder(client, pacer);
  }

  void add(Claim claim) {
    Turn turn = new Turn(claim, 0, Optional.empty());
    if (claim.grant().inline()) {
      orSearch(turn, () -> new Event(claim, claim.fragments().join())).ifPresent(taker);
    } else if (!turn.wasTried() || tried.size() < MOST_WAITING) {
      queueOf(turn).add(turn);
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
    takeEnded(reads);
    takeEnded(setAside);
    takeEndedSearches();
    if (!fresh.isEmpty() || !tried.isEmpty()) {
      setLateAside();
    }
    while (!tried.isEmpty()
        && reads.size() < MOST_READS
        && reads.stream().filter(read -> read.turn.wasTried()).count() < MOST_RETRIES) {
      start(tried.remove());
    }
    while (!fresh.isEmpty() && reads.size() < MOST_READS) {
      start(fresh.remove());
    }
  }

  private Deque<Turn> queueOf(Turn turn) {
    return turn.wasTried() ? tried : fresh;
  }

  private void takeEnded(List<Read> from) {
    for (Read read : List.copyOf(from)) {
      if (read.event.isDone()) {
        from.remove(read);
        orSearch(read.turn, read.event::join)
            .ifPresent(event -> event.ifPresentOrElse(taker, () -> readAgain(read)));
      }
    }
  }

  private void takeEndedSearches() {
    for (Search search : List.copyOf(searches)) {
      if (search.damage.isDone()) {
        searches.remove(search);
        orElse(search.damage::join, failure -> release(search.claim, failure))
            .map(damage -> new Turn(search.claim, 0, Optional.of(damage)))
            .ifPresent(turn -> queueOf(turn).addFirst(turn));
      }
    }
  }

  /** With more patience each time, so an event that is only slow gets through. */
  private void readAgain(Read late) {
    queueOf(late.turn)
        .addFirst(new Turn(late.turn.claim, late.pages.lastPageMs(), late.turn.damage));
  }

  private void setLateAside() {
    for (Read read : List.copyOf(reads)) {
      long expectedMs = Math.max(usualPageMs.get(), read.turn.latePageMs);
      if (read.pages.setAsideAfter(Math.max(LEAST_PATIENCE_MS, PATIENCE_FACTOR * expectedMs))) {
        reads.remove(read);
        setAside.add(read);
      }
    }
  }

  private void start(Turn turn) {
    PageReader pages =
        new PageReader(
            client,
            pacer,
            turn.claim,
            turn.damage.orElse(Damage.NONE),
            ms -> usualPageMs.updateAndGet(usual -> usual + (ms - usual) / PAGES_AVERAGED));
    CompletableFuture<Optional<Event>> event = pages.read();
    reads.add(new Read(turn, pages, event));
    var unused = event.whenComplete((read, failure) -> onRead.run());
  }

  private <T> Optional<T> orSearch(Turn turn, Supplier<T> read) {
    return orElse(
        read,
        failure -> {
          if (DamageFinder.showsDamage(failure)
              && turn.damage.isEmpty()
              && searches.size() < MOST_SEARCHES
              && !finder.hasStoredRestOf(turn.claim.grant())) {
            CompletableFuture<Damage> damage = finder.search(turn.claim);
            searches.add(new Search(turn.claim, damage));
            var unused = damage.whenComplete((found, failed) -> onRead.run());
          } else {
            release(turn.claim, failure);
          }
        });
  }

  private static <T> Optional<T> orElse(Supplier<T> read, Consumer<RuntimeException> onFailure) {
    try {
      return Optional.of(read.get());
    } catch (CompletionException | IllegalArgumentException failure) {
      if (failure.getCause() instanceof Error error) {
        throw error;
      }
      onFailure.accept(failure);
      return Optional.empty();
    }
  }

  private static void release(Claim claim, RuntimeException failure) {
    release(claim, String.valueOf(failure.getMessage()));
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
    Stream<Turn> begun = Stream.concat(reads.stream(), setAside.stream()).map(Read::turn);
    Stream<Claim> unread =
        Stream.of(fresh.stream(), tried.stream(), begun).flatMap(turns -> turns.map(Turn::claim));
    List<CompletableFuture<Outcome>> answers =
        Stream.concat(unread, searches.stream().map(Search::claim)).map(Claim::giveBack).toList();
    answers.forEach(CompletableFuture::join);
  }
}
