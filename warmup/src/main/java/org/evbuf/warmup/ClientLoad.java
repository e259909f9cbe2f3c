package org.evbuf.warmup;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientThreads;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Outcome;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.Selection;

/**
 * Readouts, workers, an archiver and a reader, as Java clients. The archiver works in spells, so
 * that kept events become a backlog: they get late copies, are checkpointed, leave memory and are
 * read from the disk.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The calls are made for their work alone.
final class ClientLoad implements Load {
  private static final int WORKERS = 6;
  private static final int PUTS_IN_FLIGHT = 32 * READOUTS;
  private static final int EVENTS_PER_PAUSE = 4;

  /** The archiver rests for so many events, and then works for as many. */
  private static final int SPELL_EVENTS = 4096;

  /** The two runs take turns of so many events. */
  private static final int TURN_EVENTS = 512;

  /** A readout's part of a range. These spread over TLS records, and push others out of memory. */
  private static final byte[] LARGE_FRAGMENT = new byte[26_000];

  private final ClientThreads threads = new ClientThreads(1);
  private final List<EvbufClient> readouts = new ArrayList<>();
  private final EvbufClient reader;
  private final Semaphore putSlots = new Semaphore(PUTS_IN_FLIGHT);
  private final LoadPacer pacer = LoadPacer.ofThisProcess();
  private final AtomicLong finished = new AtomicLong();
  private volatile boolean closed;
  private volatile CompletableFuture<Void> archiverMayWork = new CompletableFuture<>();
  private long nextEvent;

  ClientLoad(TemporaryCluster cluster) {
    for (int i = 0; i < READOUTS; i++) {
      readouts.add(threads.connect(cluster.clientOptions(Role.READOUT)));
      readouts.get(i).prepare(RUN);
    }
    reader = threads.connect(cluster.clientOptions(Role.OPERATOR));
    for (int i = 0; i < WORKERS; i++) {
      work(
          threads.connect(cluster.clientOptions(Role.WORKER)),
          ClaimOptions.of(Queue.READY)
              .withMax(1 << (i % 3 * 2))
              .withSelection(i == 0 ? Selection.of(0, 3) : Selection.ALL));
    }
    work(reader, ClaimOptions.of(Queue.KEPT).withMax(32));
  }

  @Override
  public void run(Duration time) throws InterruptedException {
    long pauseNs = pacer.nextPauseNs();
    for (Deadline end = Deadline.after(time); !end.passed(); ) {
      if (putSlots.tryAcquire(READOUTS, time.toMillis(), TimeUnit.MILLISECONDS)) {
        trigger(nextEvent++);
      }
      if (nextEvent % EVENTS_PER_PAUSE == 0) {
        LockSupport.parkNanos(pauseNs);
      }
    }
    reader.admin().ledger(RUN);
    reader.admin().status();
  }

  private void trigger(long event) {
    if (event % (2 * SPELL_EVENTS) == SPELL_EVENTS) {
      archiverMayWork.complete(null);
    } else if (event % (2 * SPELL_EVENTS) == 0 && event > 0) {
      archiverMayWork = new CompletableFuture<>();
    }
    for (int i = 0; i < READOUTS; i++) {
      if (i == 0 && event % 97 == 0) {
        putSlots.release();
      } else {
        byte[] value = i == 2 && event % 3 == 0 ? LARGE_FRAGMENT : Load.fragment(event, i);
        readouts.get(i).put(runOf(event), event, i, value, result -> putSlots.release());
      }
    }
    if (event % 16 == 0 && event >= 64) {
      long earlier = event - event / 16 % 64;
      readouts.get(1).put(runOf(earlier), earlier, 1, Load.fragment(earlier, 1));
      reader.get(runOf(earlier), earlier, 1);
    }
    if (event % 128 == 127) {
      reader.scan(runOf(event), event - 32, event).next();
    }
  }

  private static long runOf(long event) {
    return event / TURN_EVENTS % 2 == 0 ? JUDGED_RUN : RUN;
  }

  private void work(EvbufClient worker, ClaimOptions options) {
    worker
        .claim(options.withLease(Duration.ofSeconds(1)))
        .whenComplete(
            (claims, failure) -> {
              if (!closed) {
                if (claims != null) {
                  claims.forEach(claim -> finish(claim, options.queue()));
                }
                if (options.queue() == Queue.KEPT) {
                  archiverMayWork.thenRun(() -> work(worker, options));
                } else {
                  work(worker, options);
                }
              }
            });
  }

  private void finish(Claim claim, Queue queue) {
    claim
        .fragments()
        .thenCompose(fragments -> queue == Queue.KEPT ? claim.delete() : decide(claim))
        .thenRun(finished::incrementAndGet);
  }

  private static CompletableFuture<Outcome> decide(Claim claim) {
    return switch ((int) ((claim.event() + claim.grant().attempt()) % 19)) {
      case 0, 7, 12 -> claim.keep();
      case 5 -> claim.release();
      case 9 -> claim.renew().thenCompose(renewed -> claim.delete());
      case 14 -> claim.read(Selection.ALL).thenCompose(read -> claim.delete());
      default -> claim.delete();
    };
  }

  @Override
  public long finished() {
    return finished.get();
  }

  @Override
  public void close() {
    closed = true;
    threads.close();
  }
}
