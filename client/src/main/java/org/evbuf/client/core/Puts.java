package org.evbuf.client.core;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.evbuf.client.EvbufException;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Gathers puts from callers' threads and deals them into batches. The first put after a lull wakes
 * the loop and goes at once. While more follow, the loop collects them once a beat or when a
 * batch's worth has gathered, so a put usually costs its caller no system call.
 */
final class Puts {
  private static final int MIN_BEAT_MS = 3;
  private static final int MAX_BEAT_MS = 12;
  private static final int MAX_EAGER_PUTS = 31;
  private static final int MAX_LINGER_MS = 48;

  private final Context context;
  private final Router router;
  private final RunFinder runs;
  private final RefusalReporter refusals;
  private final Queue<Put> inbox = new ConcurrentLinkedQueue<>();
  private final AtomicLong inboxBytes = new AtomicLong();
  private final AtomicBoolean collecting = new AtomicBoolean();

  /** The time of day at which the present linger ends, until someone has ended it. */
  private final AtomicLong beatEndMs = new AtomicLong(Alarm.NEVER);

  private final Map<Long, PutBatch> open = new LinkedHashMap<>();
  private final Alarm submitSoon;

  /** The open batch that got the last put, and whose range may go on. */
  private @Nullable PutBatch newest;

  private long awaitingRunBytes;

  /** How many puts were taken since the loop last woke or lingered. */
  private int collected;

  /** How many more lone puts are sent without a linger after them. */
  private int eagerPuts;

  private int eagerStreak;
  private long beats;

  Puts(Context context, Router router, RunFinder runs, RefusalReporter refusals) {
    this.refusals = refusals;
    this.context = context;
    this.router = router;
    this.runs = runs;
    this.submitSoon = new Alarm(context.loop, this::submitOpenBatches);
  }

  /** Any thread may call it. */
  void put(long run, long event, int subdetector, byte[] value, Consumer<PutResult> onResult) {
    // Hashed here, so that an array changed too early is refused instead of saved half changed.
    long hash = FragmentHasher.hash(value, 0, value.length);
    Put put =
        new Put(
            run, event, subdetector, value.length, hash, context.deadlineMs(), refusals, onResult);
    put.value = value;
    enqueue(put);
  }

  /** Any thread may call it. */
  void enqueue(Put put) {
    try {
      Context.check("the run number", put.run, 0, Limits.MAX_RUN);
      Context.check("a fragment's size in bytes", put.length, 0, Limits.MAX_FRAGMENT_BYTES);
    } catch (EvbufException e) {
      put.refuse(e.answer(), e.detail());
      return;
    }
    if (!put.fitInto(inboxBytes.get(), context.options.queueBytes())) {
      put.refuse(Answer.NO_MAJORITY, "the client's thread is held up, so no owner could be asked");
      return;
    }
    long bytes = inboxBytes.addAndGet(put.bytes());
    inbox.add(put);
    if (context.closed()) {
      close();
    } else if (!collecting.get() && collecting.compareAndSet(false, true)) {
      context.post(this::onWake, this::close);
    } else if (context.loop.timeOfDayMs() >= beatEndMs.get() && endBeat()) {
      // Sooner than the timer, which is only good to a millisecond or two.
      context.post(this::onBeat, this::close);
    } else if (bytes >= PutBatch.FULL_BYTES && bytes - put.bytes() < PutBatch.FULL_BYTES) {
      context.post(this::collectAndSubmit, this::close);
    }
  }

  /** Refuses what the loop has not taken. Any thread may call it. */
  void close() {
    for (Put put = inbox.poll(); put != null; put = inbox.poll()) {
      inboxBytes.addAndGet(-put.bytes());
      put.refuse(Answer.INVALID, Context.CLOSED);
    }
  }

  private void onWake() {
    collect();
    submitAllBut(batch -> lingers(batch, false));
    if (collected == 1 && eagerPuts > 0 && open.isEmpty()) {
      eagerPuts--;
      sleep();
    } else {
      linger();
    }
  }

  private boolean endBeat() {
    return beatEndMs.getAndSet(Alarm.NEVER) != Alarm.NEVER;
  }

  private void onBeat() {
    collect();
    submitAllBut(batch -> lingers(batch, collected > 1 && batch.equals(newest)));
    if (collected > 1 || !open.isEmpty()) {
      eagerStreak = 0;
      linger();
      return;
    }
    if (collected == 1) {
      // The wait gained nothing, as when a caller awaits each put. Try again ever less often.
      eagerPuts = eagerStreak;
      eagerStreak = Math.min(2 * eagerStreak + 1, MAX_EAGER_PUTS);
    }
    sleep();
  }

  private void linger() {
    collected = 0;
    // A node's cost goes by messages and rounds. Waiting as long as an answer takes gives a busy
    // cluster larger batches, and at most doubles a put's wait. Each beat is a multiple of the
    // shorter ones, so readouts whose clocks agree send together and share a round.
    long beatMs = MIN_BEAT_MS;
    while (beatMs < MAX_BEAT_MS && 3 * beatMs <= context.roundTrip.usualMs()) {
      beatMs *= 2;
    }
    long timeOfDayMs = context.loop.timeOfDayMs();
    long waitMs = beatMs - Math.floorMod(timeOfDayMs, beatMs);
    long beat = ++beats;
    beatEndMs.set(timeOfDayMs + waitMs);
    context.loop.schedule(
        waitMs,
        () -> {
          if (beat == beats && endBeat()) {
            onBeat();
          }
        });
  }

  private void sleep() {
    collected = 0;
    collecting.set(false);
    // A put that came just now saw that we were still collecting, and woke nobody.
    if (!inbox.isEmpty() && collecting.compareAndSet(false, true)) {
      linger();
    }
  }

  private void collectAndSubmit() {
    collect();
    submitOpenBatches();
  }

  /** Takes no more than was there at the start, so that a fast caller can't starve the replies. */
  private void collect() {
    long waitingBytes = inboxBytes.get();
    long takenBytes = 0;
    while (takenBytes < waitingBytes) {
      Put put = inbox.poll();
      if (put == null) {
        break;
      }
      takenBytes += put.bytes();
      collected++;
      Deal deal = runs.known(put.run);
      if (deal == null) {
        awaitRun(put);
      } else {
        batch(put, deal);
      }
    }
    if (inboxBytes.addAndGet(-takenBytes) >= PutBatch.FULL_BYTES) {
      context.loop.schedule(0, this::collectAndSubmit);
    }
  }

  private void awaitRun(Put put) {
    if (!put.fitInto(awaitingRunBytes, context.options.queueBytes())) {
      put.refuse(Answer.NO_MAJORITY, "too many puts wait for the record of run " + put.run);
      return;
    }
    awaitingRunBytes += put.bytes();
    Context.when(
        runs.find(put.run, put.deadlineMs),
        deal -> {
          awaitingRunBytes -= put.bytes();
          batch(put, deal);
          submitSoon.ringSoon();
        },
        failure -> {
          awaitingRunBytes -= put.bytes();
          put.refuse(failure.answer(), failure.detail());
        });
  }

  private void batch(Put put, Deal deal) {
    int subdetectors = deal.run().settings().subdetectors();
    if (put.subdetector < 0 || put.subdetector >= subdetectors) {
      String message = "run %d has subdetectors 0 to %d, not %d";
      put.refuse(Answer.INVALID, message.formatted(put.run, subdetectors - 1, put.subdetector));
      return;
    }
    int group = deal.groupOf(put.event);
    Long key = put.run * (Limits.MAX_GROUPS + 1) + group;
    PutBatch batch = open.get(key);
    if (batch != null
        && (!batch.fits(put)
            || Math.abs(put.deadlineMs - batch.deadlineMs) > MAX_LINGER_MS + MAX_BEAT_MS)) {
      batch.submit();
      batch = null;
    }
    if (batch == null) {
      router.dialAhead();
      batch = new PutBatch(group, put.run, router.to(group), put.deadlineMs);
      open.put(key, batch);
    }
    batch.add(put, context.options.queueBytes());
    newest = batch;
  }

  /**
   * A node's cost goes by messages. Where they are dear, as slow answers show, a small batch stays
   * for further beats if it may grow: its range goes on, or its group is busy anyway.
   */
  private boolean lingers(PutBatch batch, boolean rangeGoesOn) {
    long lingerMs =
        Math.max(batch.groupBusyMs(), rangeGoesOn ? context.roundTrip.usualMs() / 3 : 0);
    long waitedMs = context.deadlineMs() - batch.deadlineMs;
    return batch.small() && waitedMs + MAX_BEAT_MS < Math.min(MAX_LINGER_MS, lingerMs);
  }

  void submitOpenBatches() {
    submitAllBut(batch -> false);
  }

  private void submitAllBut(Predicate<PutBatch> stays) {
    for (Iterator<PutBatch> batches = open.values().iterator(); batches.hasNext(); ) {
      PutBatch batch = batches.next();
      if (!stays.test(batch)) {
        newest = batch.equals(newest) ? null : newest;
        batches.remove();
        batch.submit();
      }
    }
  }
}
