package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.LongImmutableList;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.wire.Codec;

/**
 * An event's claims that were released or ran out, in its present queue. Few events have any.
 *
 * @param workers the distinct filters that held those claims, the most recent last
 * @param firstToken the token of the first of them, which only the stored format needs
 * @param confirmed whether a {@link ProvenWorkers proven} filter failed on it while it was a
 *     suspect, or it was the only event to fail, and the farm has not seemed broken since
 */
record Failures(int count, List<Long> workers, long firstToken, boolean confirmed) {
  static final Failures NONE = new Failures(0, List.of(), 0, false);

  private static final Codec<Failures> CODEC = Codec.of(Failures.class);

  /** One failure is routine: a worker shut down or its machine died. */
  private static final int SUSPECT_AFTER = 2;

  private static final int MAX_WORKERS = 8;
  private static final int QUARANTINE_WORKERS = 3;

  /** Their back-offs add up to seconds, in which a broken worker fails on other events too. */
  private static final int LEAST_IF_SOLE = 10;

  /** At the longest back-off, these take about an hour. */
  private static final int UNCONFIRMED_EXTRA = 160;

  Failures {
    // Boxed, the names of eight workers would take most of what the event does.
    workers = new LongImmutableList(workers);
  }

  /** From formats 1 and 2, which named two workers and counted up to three. */
  static Failures ofExpiries(int expiries, int workers, long firstWorker, long lastWorker) {
    List<Long> named = workers > 1 ? List.of(firstWorker, lastWorker) : List.of(firstWorker);
    return expiries == 0 ? NONE : new Failures(expiries, named, 0, workers > 2);
  }

  /** Whether filters get the event alone, so that it takes no others down with it. */
  boolean suspect() {
    return count >= SUSPECT_AFTER;
  }

  Failures plus(long worker, long token, boolean byProvenWorker) {
    List<Long> recent = new ArrayList<>(workers);
    recent.removeIf(other -> other == worker);
    if (recent.size() == MAX_WORKERS) {
      recent.remove(0);
    }
    recent.add(worker);
    return new Failures(
        count + 1,
        List.copyOf(recent),
        count == 0 ? token : firstToken,
        confirmed || byProvenWorker);
  }

  Failures unconfirmed() {
    return new Failures(count, workers, firstToken, false);
  }

  /** The same holders, with no failure yet in the event's next queue. */
  Failures inNextQueue() {
    return count == 0 ? this : new Failures(0, workers, 0, false);
  }

  /** An archiver's failure, which only lengthens the back-off. */
  Failures plusArchiver() {
    return new Failures(count + 1, workers, firstToken, confirmed);
  }

  /**
   * Whether filters should get no more tries. The weaker the evidence that the event is at fault,
   * and not its workers, the more they get; but every event has an end.
   */
  boolean exhausted(int quarantineAfter) {
    if (!confirmed) {
      return count >= 2 * quarantineAfter + UNCONFIRMED_EXTRA;
    }
    return count >= (workers.size() >= QUARANTINE_WORKERS ? 1 : 2) * quarantineAfter;
  }

  /** The same for the next failure, on the evidence that no other event fails. */
  boolean oneTryLeftIfSole(int quarantineAfter) {
    return count + 1 >= Math.max(LEAST_IF_SOLE, 2 * quarantineAfter);
  }

  /** An expiry in a log of format 1 or 2, where {@code confirmed} means a third worker. */
  Failures plusUnstampedExpiry(long worker) {
    if (count == 0) {
      return ofExpiries(1, 1, worker, worker);
    }
    long last = workers.get(workers.size() - 1);
    boolean known = worker == workers.get(0) || worker == last;
    int seen = (confirmed ? QUARANTINE_WORKERS : workers.size()) + (known ? 0 : 1);
    return ofExpiries(count + 1, seen, workers.get(0), known ? last : worker);
  }

  void write(ByteBuf out) {
    boolean any = !equals(NONE);
    out.writeBoolean(any);
    if (any) {
      CODEC.write(out, this);
    }
  }

  static Failures read(ByteBuf in) {
    return in.readBoolean() ? CODEC.read(in) : NONE;
  }
}
