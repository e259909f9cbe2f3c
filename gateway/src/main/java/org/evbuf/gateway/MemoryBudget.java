package org.evbuf.gateway;

import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.jspecify.annotations.Nullable;

/**
 * Counts all that a gateway holds for its connections: unparsed bytes, commands, claims, what its
 * reads have gathered, and replies not yet sent. Payload stops at the limit. Above it lies a
 * reserve for what drains the gateway: small commands, answers, and the next page of a reply that
 * has begun.
 *
 * <p>Any thread may call it.
 */
final class MemoryBudget {
  static final int RESERVE_BYTES = 32 << 20;

  /** Commands and replies up to this size never wait, so workers can always end their claims. */
  static final int SMALL_BYTES = 2048;

  /** Follows {@code FULL} where the cause is the rate of calls, and not a full buffer. */
  static final String OVERLOADED = "OVERLOADED ";

  static final Result FULL = Result.of(full());

  /** The keys of two full batches. They leave some of the reserve to claims. */
  private static final int KEYS_RESERVE_BYTES = 6 << 20;

  /** A batch's place among those that wait for room. */
  record Turn(int bytes, Runnable onTaken) {}

  private final Deque<Turn> turns = new ConcurrentLinkedDeque<>();
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  private final AtomicLong unparsedBytes = new AtomicLong();
  private final AtomicLong adoptedBytes = new AtomicLong();
  private final AtomicBoolean sparePageTaken = new AtomicBoolean();

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  static EvbufException full() {
    return new EvbufException(
        Answer.FULL,
        OVERLOADED + "Nothing was done: the gateway's memory is full. Try again, or ask for less.");
  }

  boolean tryTake(long bytes) {
    return tryTake(bytes, limitBytes);
  }

  boolean tryTakeFromReserve(long bytes) {
    return tryTake(bytes, limitBytes + RESERVE_BYTES / 2);
  }

  /**
   * Takes a page whether or not it fits, for one reply at a time. The reserve may be held by
   * commands that wait behind unfinished replies.
   */
  boolean tryTakeSparePage(long bytes) {
    boolean free = sparePageTaken.compareAndSet(false, true);
    take(free ? bytes : 0);
    return free;
  }

  /** Its bytes are released as any others are. */
  void returnSparePage() {
    sparePageTaken.set(false);
  }

  /** Counts more or, if negative, fewer bytes of batches that have yet to get room. */
  void addUnparsed(long bytes) {
    unparsedBytes.addAndGet(bytes);
    release(-bytes);
  }

  /** Claims drain the cluster, so small ones pass the limit. They leave room for their pages. */
  boolean tryTakeForClaim(long bytes) {
    return tryTake(bytes, limitBytes + (bytes <= SMALL_BYTES ? RESERVE_BYTES / 4 : 0));
  }

  /**
   * For a claim of which there is only a worker's word. Those leave half of the limit to the rest.
   */
  boolean tryTakeForAdopted(long bytes) {
    if (adoptedBytes.addAndGet(bytes) <= limitBytes / 2 && tryTakeForClaim(bytes)) {
      return true;
    }
    adoptedBytes.addAndGet(-bytes);
    return false;
  }

  void releaseAdopted(long bytes) {
    adoptedBytes.addAndGet(-bytes);
    release(bytes);
  }

  boolean isCrowdedWithAdopted() {
    return adoptedBytes.get() + SMALL_BYTES > limitBytes / 2;
  }

  /**
   * Takes the room for a batch's keys, after the batches that have asked before.
   *
   * @param begun whether it holds memory already, and so goes first
   * @param onTaken runs on any thread, and only if the batch has had to wait
   * @return null if it has been taken at once
   */
  @Nullable Turn takeForKeys(int bytes, boolean begun, Runnable onTaken) {
    if (bytes <= SMALL_BYTES) {
      take(bytes);
      return null;
    } else if ((begun || turns.isEmpty()) && tryTakeForKeys(bytes)) {
      return null;
    }
    Turn turn = new Turn(bytes, onTaken);
    enqueue(turn, begun);
    return turn;
  }

  private synchronized void enqueue(Turn turn, boolean first) {
    if (first) {
      turns.addFirst(turn);
    } else {
      turns.addLast(turn);
    }
    serveTurns();
  }

  /** It may be too late, and then the turn's {@code onTaken} runs all the same. */
  synchronized void cancel(Turn turn) {
    turns.remove(turn);
    serveTurns();
  }

  boolean isAwaited() {
    return !turns.isEmpty();
  }

  private synchronized void serveTurns() {
    while (!turns.isEmpty() && tryTakeForKeys(turns.element().bytes())) {
      turns.remove().onTaken().run();
    }
  }

  /** What waiting batches hold doesn't count, since only their turns free it. */
  private boolean tryTakeForKeys(int bytes) {
    return tryTake(bytes, limitBytes + KEYS_RESERVE_BYTES + unparsedBytes.get());
  }

  /** Counts memory that is taken whether or not it fits. */
  void take(long bytes) {
    usedBytes.addAndGet(bytes);
  }

  void release(long bytes) {
    usedBytes.addAndGet(-bytes);
    if (isAwaited()) {
      serveTurns();
    }
  }

  boolean isHalfUsed() {
    return usedBytes.get() > limitBytes / 2;
  }

  /** While this holds, a connection is read only once all its commands are answered. */
  boolean isShort() {
    return usedBytes.get() > limitBytes + RESERVE_BYTES / 2;
  }

  /** While this holds, a connection that needs more memory is closed. */
  boolean isExhausted() {
    return usedBytes.get() > limitBytes + RESERVE_BYTES;
  }

  long usedBytes() {
    return usedBytes.get();
  }

  private boolean tryTake(long bytes, long mostBytes) {
    long most = mostBytes - bytes;
    return usedBytes.getAndUpdate(used -> used <= most ? used + bytes : used) <= most;
  }
}
