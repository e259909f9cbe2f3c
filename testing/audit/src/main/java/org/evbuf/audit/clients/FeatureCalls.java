package org.evbuf.audit.clients;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evbuf.audit.history.FeatureEntry;
import org.evbuf.audit.history.FeatureEntry.BlockClosed;
import org.evbuf.audit.history.FeatureEntry.Counted;
import org.evbuf.audit.history.FeatureEntry.Ended;
import org.evbuf.audit.history.FeatureEntry.Hold;
import org.evbuf.audit.history.FeatureEntry.Opened;
import org.evbuf.audit.history.FeatureEntry.Sent;
import org.evbuf.audit.history.History;
import org.evbuf.audit.history.Interval;
import org.evbuf.audit.history.Key;
import org.evbuf.audit.history.Value;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;

/** Makes and records the calls that all clients of {@link FeatureLoad} share. Any thread may. */
final class FeatureCalls {
  private static final int RETRY_MS = 100;

  final EvbufClient client;
  final History clock;
  private final ConcurrentLinkedQueue<FeatureEntry> entries = new ConcurrentLinkedQueue<>();
  private volatile boolean cancelled;

  FeatureCalls(EvbufClient client, History clock) {
    this.client = client;
    this.clock = clock;
  }

  void add(FeatureEntry entry) {
    entries.add(entry);
  }

  List<FeatureEntry> entries() {
    return List.copyOf(entries);
  }

  /** From now on, every pause throws {@link CancellationException}. */
  void cancel() {
    cancelled = true;
  }

  void pause(int ms) {
    long endUs = clock.nowUs() + ms * 1000L;
    while (!cancelled && clock.nowUs() < endUs) {
      LockSupport.parkNanos((endUs - clock.nowUs()) * 1000);
    }
    if (cancelled) {
      throw new CancellationException();
    }
  }

  void await(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      pause(RETRY_MS);
    }
  }

  /** Repeats a call for as long as the manual says to. */
  <T> T insist(Supplier<CompletableFuture<T>> call) {
    while (true) {
      try {
        return JavaDriver.await(call.get());
      } catch (ClientDriver.Refused refused) {
        if (!Recorder.worthRepeating(refused.answer)) {
          throw new IllegalStateException("a valid call got " + refused.answer, refused);
        }
        pause(RETRY_MS);
      }
    }
  }

  /** An order that never succeeds is recorded too, as it may have worked. */
  <T> void order(
      Function<Admin, CompletableFuture<T>> call, Function<Interval, FeatureEntry> entry) {
    Interval when = new Interval(clock.nowUs(), Long.MAX_VALUE);
    try {
      insist(() -> call.apply(client.admin()));
      when = clock.since(when.startUs());
    } finally {
      add(entry.apply(when));
    }
  }

  void open(long run, RunSettings settings) {
    order(admin -> admin.openRun(run, settings), when -> new Opened(run, settings));
  }

  void close(long run) {
    order(admin -> admin.closeRun(run), when -> new BlockClosed(when, run, Long.MAX_VALUE));
  }

  void hold(long run, int stage, boolean held) {
    String name = FeatureEntry.STAGES.get(stage);
    order(
        admin -> held ? admin.hold(run, name) : admin.resume(run, name),
        when -> new Hold(when, run, stage, held));
  }

  void awaitEnd(long run) {
    for (Queue queue : Queue.values()) {
      long startUs = clock.nowUs();
      await(() -> insist(() -> client.admin().hasEnded(run, queue)));
      add(new Ended(clock.since(startUs), run, queue));
    }
  }

  void count(long run) {
    add(new Counted(run, insist(() -> client.admin().ledger(run))));
  }

  CompletableFuture<PutResult> send(PlannedFragment piece) {
    Key key = piece.key();
    return client.put(key.event().run(), key.event().number(), key.subdetector(), piece.bytes());
  }

  /** Puts each once, and returns those that must be sent again, with their results. */
  Map<PlannedFragment, PutResult> put(Collection<PlannedFragment> pieces) {
    long startUs = clock.nowUs();
    var sends = pieces.stream().map(piece -> Map.entry(piece, send(piece))).toList();
    Map<PlannedFragment, PutResult> unsettled =
        new TreeMap<>(Comparator.comparing(PlannedFragment::key));
    for (var send : sends) {
      PlannedFragment piece = send.getKey();
      PutResult result = JavaDriver.await(send.getValue());
      add(new Sent(clock.since(startUs), Value.of(piece.key(), piece.bytes()), result.answer()));
      if (Recorder.worthRepeating(result.answer())) {
        unsettled.put(piece, result);
      }
    }
    return unsettled;
  }

  /** Puts each until it is saved or shut out, so that the record says exactly what was saved. */
  void settle(Collection<PlannedFragment> pieces) {
    for (var left = put(pieces); !left.isEmpty(); left = put(left.keySet())) {
      pause(RETRY_MS);
    }
  }
}
