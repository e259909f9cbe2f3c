package org.evbuf.client.core.put;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufException;
import org.evbuf.client.PutResult;
import org.evbuf.client.Relay;
import org.evbuf.client.core.routing.Router;
import org.evbuf.client.core.routing.RunPlacement;
import org.evbuf.client.core.routing.RunResolver;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.CoalescingTimer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.SlotFinder;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.protocol.WriterNews;
import org.jspecify.annotations.Nullable;

/**
 * Collects puts from callers' threads into one batch per run, slot and group. The first put after a
 * lull wakes the loop and is sent at once. While more follow, the loop lingers: it empties the
 * inbox every few milliseconds, or when a batch's worth has gathered, so a put usually costs its
 * caller no system call.
 */
public final class PutAccumulator implements Relay {
  private static final int MIN_LINGER_MS = 3;
  private static final int MAX_LINGER_MS = 12;
  private static final int MAX_EAGER_PUTS = 31;
  private static final int MAX_HOLD_MS = 48;

  /** While the group lacks an owner, holding delays nothing but the search for it. */
  private static final int OWNERLESS_HOLD_MS = 120;

  private final ClientContext context;
  private final Router router;
  private final RunResolver runs;
  private final RefusalReporter refusals;
  private final Queue<PendingPut> inbox = new ConcurrentLinkedQueue<>();
  private final AtomicLong inboxBytes = new AtomicLong();
  private final AtomicBoolean collecting = new AtomicBoolean();

  /** The time of day at which the present linger ends, until someone has ended it. */
  private final AtomicLong lingerEndMs = new AtomicLong(CoalescingTimer.NEVER);

  private final Map<Long, PutBatch> open = new LinkedHashMap<>();
  private final DoubtedPuts doubted = new DoubtedPuts();
  private final CoalescingTimer submitSoon;

  /**
   * The open batch that got the latest put, and so is likely to get the next events of that range.
   */
  private @Nullable PutBatch newest;

  private long newestKey;
  private @Nullable SlotFinder slots;

  private long awaitingRunBytes;

  /** How many puts were taken since the loop last woke or lingered. */
  private int collected;

  /** How many more lone puts are sent without a linger after them. */
  private int eagerPuts;

  private int eagerStreak;
  private long lingerCount;

  public PutAccumulator(
      ClientContext context, Router router, RunResolver runs, RefusalReporter refusals) {
    this.refusals = refusals;
    this.context = context;
    this.router = router;
    this.runs = runs;
    this.submitSoon = new CoalescingTimer(context.loop, this::submitOpenBatches);
  }

  @Override
  public void put(
      String readout,
      long run,
      long event,
      int subdetector,
      String type,
      byte[] value,
      Consumer<PutResult> onResult) {
    enqueue(withValue(readout, run, event, subdetector, type, value, onResult), false);
  }

  @Override
  public void putIfSaved(
      String readout,
      long run,
      long event,
      int subdetector,
      String type,
      int length,
      long hash,
      Consumer<PutResult> onResult) {
    enqueue(withHash(readout, run, event, subdetector, type, length, hash, onResult), false);
  }

  @Override
  public void offer(
      String readout,
      long run,
      long event,
      int subdetector,
      String type,
      byte[] value,
      Consumer<PutResult> onResult) {
    enqueue(withValue(readout, run, event, subdetector, type, value, onResult), true);
  }

  @Override
  public void offerIfSaved(
      String readout,
      long run,
      long event,
      int subdetector,
      String type,
      int length,
      long hash,
      Consumer<PutResult> onResult) {
    enqueue(withHash(readout, run, event, subdetector, type, length, hash, onResult), true);
  }

  @Override
  public void countGivenUp(long run, long refused, long inDoubt) {
    ClientContext.check("the run number", run, 0, Limits.MAX_RUN);
    ClientContext.check("the count of refused fragments", refused, 0, Integer.MAX_VALUE);
    ClientContext.check("the count of fragments in doubt", inDoubt, 0, Integer.MAX_VALUE);
    refusals.count(run, new RefusalCounts(0, 0, refused, 0, inDoubt));
  }

  @Override
  public void report(WriterNews news) {
    refusals.report(news);
  }

  @Override
  public CompletableFuture<Void> reportNow(WriterNews news) {
    return refusals.reportNow(news);
  }

  @Override
  public void giveUpStopped() {
    context.post(router::giveUpStopped, () -> {});
  }

  /** Whether any put has yet to reach a node's queue. */
  public boolean holdsPuts() {
    return inboxBytes.get() > 0 || awaitingRunBytes > 0;
  }

  private PendingPut withValue(
      String readout,
      long run,
      long event,
      int subdetector,
      String type,
      byte[] value,
      Consumer<PutResult> onResult) {
    // Hashed here, so that an array changed too early is refused instead of saved half changed.
    long hash = FragmentHasher.hash(value, 0, value.length);
    PendingPut put = withHash(readout, run, event, subdetector, type, value.length, hash, onResult);
    put.value = value;
    put.crc = FragmentHasher.crc(value);
    return put;
  }

  private PendingPut withHash(
      String readout,
      long run,
      long event,
      int subdetector,
      String type,
      int length,
      long hash,
      Consumer<PutResult> onResult) {
    return new PendingPut(
        readout,
        run,
        event,
        subdetector,
        type,
        length,
        hash,
        context.deadlineMs(),
        refusals,
        onResult);
  }

  /** Runs on the caller's thread: checks the put, queues it, and wakes the loop if it has to. */
  private void enqueue(PendingPut put, boolean offered) {
    put.offered = offered;
    try {
      ClientContext.check("the run number", put.run, 0, Limits.MAX_RUN);
      ClientContext.check("a fragment's size in bytes", put.length, 0, Limits.MAX_FRAGMENT_BYTES);
      if (put.type == null || put.readout == null) {
        throw ClientContext.invalid(
            (put.type == null ? "the trigger type" : "the readout's name") + " is null");
      }
    } catch (EvbufException e) {
      put.refuse(e.answer(), e.detail());
      return;
    }
    if (!put.fitInto(inboxBytes.get(), mostUnsortedBytes())) {
      put.refuse(Answer.NO_MAJORITY, "the client's thread is held up, so no owner could be asked");
      return;
    }
    long bytes = inboxBytes.addAndGet(put.bytes());
    inbox.add(put);
    if (context.closed()) {
      close();
    } else if (!collecting.get() && collecting.compareAndSet(false, true)) {
      context.post(this::onWake, this::close);
    } else if (context.loop.timeOfDayMs() >= lingerEndMs.get() && endLinger()) {
      // Sooner than the timer, which is only good to a millisecond or two.
      context.post(this::onLingerEnd, this::close);
    } else if (bytes >= PutBatch.FULL_BYTES && bytes - put.bytes() < PutBatch.FULL_BYTES) {
      context.post(this::collectAndSubmit, this::close);
    }
  }

  /**
   * Puts that have yet to be sorted by node get the room of all nodes' queues, so that a burst for
   * one crowds no other's out. That stops at a usual queue, which only a stuck thread fills.
   */
  private long mostUnsortedBytes() {
    long queueBytes = context.options.queueBytes();
    return queueBytes >= ClientOptions.DEFAULT_QUEUE_BYTES
        ? queueBytes
        : Math.min(ClientOptions.DEFAULT_QUEUE_BYTES, queueBytes * Math.max(1, router.nodeCount()));
  }

  /** Refuses what the loop has not taken. Any thread may call it. */
  public void close() {
    for (PendingPut put = inbox.poll(); put != null; put = inbox.poll()) {
      inboxBytes.addAndGet(-put.bytes());
      put.refuse(Answer.INVALID, ClientContext.CLOSED);
    }
  }

  /** The first put after a lull has woken the loop. */
  private void onWake() {
    collect();
    submitAllBut(batch -> isHeldBack(batch, false));
    if (collected == 1 && eagerPuts > 0 && open.isEmpty()) {
      eagerPuts--;
      sleep();
    } else {
      linger();
    }
  }

  private boolean endLinger() {
    return lingerEndMs.getAndSet(CoalescingTimer.NEVER) != CoalescingTimer.NEVER;
  }

  private void onLingerEnd() {
    collect();
    submitAllBut(batch -> isHeldBack(batch, collected > 1 && batch.equals(newest)));
    if (collected > 1 || !open.isEmpty()) {
      eagerStreak = 0;
      linger();
      return;
    }
    if (collected == 1) {
      // The linger gathered no second put, as when a caller awaits each one. Send the next puts
      // without lingering, and more of them each time this happens.
      eagerPuts = eagerStreak;
      eagerStreak = Math.min(2 * eagerStreak + 1, MAX_EAGER_PUTS);
    }
    sleep();
  }

  /** Lets puts gather in the inbox, without waking the loop, until the linger ends. */
  private void linger() {
    collected = 0;
    // A node's cost grows with messages and replication rounds, not with puts. So linger longer
    // when answers are slow, but never longer than an answer takes. Lingers end at multiples of the
    // time of day, so readouts whose clocks agree send together and share a round.
    long lingerMs = MIN_LINGER_MS;
    while (lingerMs < MAX_LINGER_MS && 3 * lingerMs <= context.rtt.usualMs()) {
      lingerMs *= 2;
    }
    long timeOfDayMs = context.loop.timeOfDayMs();
    long waitMs = lingerMs - Math.floorMod(timeOfDayMs, lingerMs);
    long number = ++lingerCount;
    lingerEndMs.set(timeOfDayMs + waitMs);
    context.loop.schedule(
        waitMs,
        () -> {
          if (number == lingerCount && endLinger()) {
            onLingerEnd();
          }
        });
  }

  /** Stops lingering, so that the next put wakes the loop. */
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
    RunPlacement placement = null;
    while (takenBytes < waitingBytes) {
      PendingPut put = inbox.poll();
      if (put == null) {
        break;
      }
      takenBytes += put.bytes();
      if (takenBytes >= PutBatch.FULL_BYTES) {
        // Callers' next puts need the room, however long this turn takes.
        inboxBytes.addAndGet(-takenBytes);
        waitingBytes -= takenBytes;
        takenBytes = 0;
      }
      collected++;
      if (placement == null || placement.run().run() != put.run) {
        placement = runs.known(put.run);
      }
      if (placement == null) {
        awaitRun(put);
      } else {
        batch(put, placement);
      }
    }
    if (inboxBytes.addAndGet(-takenBytes) >= PutBatch.FULL_BYTES) {
      context.loop.schedule(0, this::collectAndSubmit);
    }
  }

  private void awaitRun(PendingPut put) {
    if (!put.fitInto(awaitingRunBytes, mostUnsortedBytes())) {
      put.refuse(Answer.NO_MAJORITY, "too many puts wait for the record of run " + put.run);
      return;
    }
    awaitingRunBytes += put.bytes();
    ClientContext.when(
        runs.find(put.run, put.deadlineMs),
        placement -> {
          awaitingRunBytes -= put.bytes();
          batch(put, placement);
          submitSoon.fireSoon();
        },
        failure -> {
          awaitingRunBytes -= put.bytes();
          put.refuse(failure.answer(), failure.detail());
        });
  }

  /**
   * Adds the put to the open batch of its slot and likely group, and submits that batch if it is
   * full.
   */
  private void batch(PendingPut put, RunPlacement placement) {
    int subdetectors = placement.run().settings().subdetectors();
    if (put.subdetector < 0 || put.subdetector >= subdetectors) {
      String message = "run %d has subdetectors 0 to %d, not %d";
      put.refuse(Answer.INVALID, message.formatted(put.run, subdetectors - 1, put.subdetector));
      return;
    }
    TriggerTypes types = placement.run().settings().types();
    put.typeNumber = types.numberOf(put.type);
    if (!types.admit(put.typeNumber, put.subdetector)) {
      put.refuse(Answer.INVALID, types.whyNot(put.run, put.type, put.subdetector));
      return;
    }
    if (slots == null || !slots.isOf(placement.placement())) {
      slots = new SlotFinder(placement.placement());
    }
    int slot = slots.slotOf(put.event);
    int group = router.holders.likelyGroup(placement, slot, put.event);
    int kind = (group == placement.groups()[slot] ? 0 : 2) + (put.offered ? 1 : 0);
    long key = (put.run * Limits.MAX_GROUPS + slot) * 4 + kind;
    PutBatch batch = newest != null && key == newestKey ? newest : open.get(key);
    if (batch != null
        && (!batch.fits(put)
            || Math.abs(put.deadlineMs - batch.deadlineMs) > OWNERLESS_HOLD_MS + MAX_LINGER_MS)) {
      batch.submit();
      batch = null;
    }
    if (batch == null) {
      router.dialAhead();
      refusals.watchPuts();
      batch =
          new PutBatch(
              new Route(router, placement, slot, group), put.offered, doubted, put.deadlineMs);
      context.newestBatchMs = put.deadlineMs - context.timeoutMs();
      open.put(key, batch);
    }
    batch.add(put);
    newest = batch;
    newestKey = key;
  }

  /**
   * Whether a small batch waits for another linger. It does so only when slow answers show that the
   * nodes are busy, and either more of its range is coming or its group has requests outstanding
   * anyway. The newest also waits while its group lacks an owner, so that a backlog has few
   * messages.
   */
  private boolean isHeldBack(PutBatch batch, boolean rangeGoesOn) {
    long busyMs = Math.max(batch.groupBusyMs(), rangeGoesOn ? context.rtt.usualMs() / 3 : 0);
    long holdMs =
        batch.equals(newest) && !batch.isOffer() && batch.route.sender().outage.lacksOwner()
            ? Math.min(OWNERLESS_HOLD_MS, context.timeoutMs() / 10)
            : Math.min(MAX_HOLD_MS, busyMs);
    long waitedMs = context.deadlineMs() - batch.deadlineMs;
    return batch.small() && waitedMs + MAX_LINGER_MS < holdMs;
  }

  public void submitOpenBatches() {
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
