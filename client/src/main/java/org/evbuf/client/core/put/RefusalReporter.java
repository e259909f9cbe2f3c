package org.evbuf.client.core.put;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import org.evbuf.client.PutResult;
import org.evbuf.client.core.routing.MapRefresher;
import org.evbuf.client.core.routing.Router;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.CoalescingTimer;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.client.core.rpc.SingleCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RefusalReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.WriterNews;

/**
 * Counts the puts that end unsaved, and reports them to the controller. Only a client knows how a
 * put ended: a node may refuse what another then saves, and without a majority none is asked. A
 * gateway's news of writers goes along.
 */
public final class RefusalReporter {
  private static final int GATHER_MS = 1000;

  /** While refusals go on, every readout has some, and one node gets all their reports. */
  private static final int LONGEST_GAP_MS = 5 * GATHER_MS;

  /** Bounds the memory of a caller that makes up runs or writers while the cluster is down. */
  private static final int MAX_UNSENT = 4096;

  private static final RefusalCounts FULL = new RefusalCounts(1, 0, 0, 0, 0);
  private static final RefusalCounts OVERLOADED = new RefusalCounts(0, 1, 0, 0, 0);
  private static final RefusalCounts NO_MAJORITY = new RefusalCounts(0, 0, 1, 0, 0);
  private static final RefusalCounts CLOSED = new RefusalCounts(0, 0, 0, 1, 0);
  private static final RefusalCounts IN_DOUBT = new RefusalCounts(0, 0, 0, 0, 1);

  private final ClientContext context;
  private final MapRefresher maps;
  private final Router router;
  private final long client;
  private final CoalescingTimer timer;
  private final RefusalNotices notices;
  private final CoalescingTimer noticeTimer;
  private final CoalescingTimer slowTimer;

  // Guarded by this.
  private final NavigableMap<Long, RefusalCounts> unsent = new TreeMap<>();
  private final NavigableMap<Long, WriterNews> unsentWriters = new TreeMap<>();
  private CompletableFuture<Void> allReported = CompletableFuture.completedFuture(null);

  private volatile boolean flushing;
  private volatile boolean urgent;
  private volatile long countedMs = Long.MIN_VALUE / 2;
  private long gatheredMs = Long.MIN_VALUE / 2;
  private long sequence;

  /** What was gathered last. The first is sent as it is until the controller has answered. */
  private final Deque<Request.ReportRefusals> unanswered = new ArrayDeque<>();

  private boolean sending;

  public RefusalReporter(ClientContext context, MapRefresher maps, Router router, long client) {
    this.context = context;
    this.maps = maps;
    this.router = router;
    this.client = client;
    timer = new CoalescingTimer(context.loop, this::sendIfDue);
    notices = new RefusalNotices(context, router, this::noticeSoon);
    noticeTimer = new CoalescingTimer(context.loop, notices::send);
    slowTimer = new CoalescingTimer(context.loop, this::noticeSlowPuts);
  }

  /** Call it whenever a batch begins. */
  void watchPuts() {
    slowTimer.fireBy(context.nowMs() + GATHER_MS);
  }

  /** A put is slow by the measure that raises the busy signal, or after a second. */
  private void noticeSlowPuts() {
    long slowMs = Math.min(GATHER_MS, context.timeoutMs() / 5);
    for (RetryingCall call : context.unsettledPuts.keySet()) {
      if (call instanceof PutBatch batch && batch.ageMs() >= slowMs) {
        batch.lowestUnanswered().ifPresent(event -> hold(batch.route.run(), event));
      }
    }
    if (!context.unsettledPuts.isEmpty() && !context.closed()) {
      watchPuts();
    }
  }

  private void hold(long run, long event) {
    if (notices.hold(run, event)) {
      context.post(this::noticeSoon, () -> {});
    }
  }

  /** Any thread may call it. An offer that is turned away is not counted, as it will come again. */
  void onResult(PendingPut put, PutResult result) {
    Answer answer = result.answer();
    boolean turnedAway = put.offered && result.outage() != null;
    if (answer == Answer.FULL || answer == Answer.NO_MAJORITY || answer == Answer.UNKNOWN) {
      // A writer offers only the newest of what it holds for a group without an owner.
      hold(put.run, turnedAway ? 0 : put.event);
    }
    if (!turnedAway) {
      count(put.run, result);
    }
  }

  private void count(long run, PutResult result) {
    RefusalCounts one =
        switch (result.answer()) {
          case FULL -> result.overloaded() ? OVERLOADED : FULL;
          case NO_MAJORITY -> NO_MAJORITY;
          case RUN_CLOSED, EVENT_CLOSED, TOO_LATE, FINISHED, CONFLICT, WRONG_TYPE, INVALID ->
              CLOSED;
          case UNKNOWN -> IN_DOUBT;
          default -> null;
        };
    if (one != null) {
      count(run, one);
    }
  }

  /** Any thread may call it. */
  void count(long run, RefusalCounts counts) {
    countedMs = context.nowMs();
    sendSoonIf(add(unsent, run, counts, RefusalCounts::plus));
    if (notices.add(run, counts)) {
      context.post(this::noticeSoon, () -> {});
    }
  }

  private void noticeSoon() {
    noticeTimer.fireBy(context.nowMs() + GATHER_MS);
  }

  /** Any thread may call it. */
  void report(WriterNews news) {
    sendSoonIf(
        add(
            unsentWriters,
            news.writer(),
            news,
            (first, next) -> next.sequence() >= first.sequence() ? next : first));
  }

  /** Any thread may call it. */
  synchronized CompletableFuture<Void> reportNow(WriterNews news) {
    report(news);
    urgent = true;
    context.post(this::send, () -> {});
    return allReported.copy();
  }

  private void sendSoonIf(boolean first) {
    if (first) {
      context.post(() -> timer.fireBy(context.nowMs() + GATHER_MS), () -> {});
    }
  }

  /** For a client that is closing: stops gathering. Any thread may call it. */
  public synchronized CompletableFuture<Void> flush() {
    flushing = true;
    if (!allReported.isDone()) {
      context.post(notices::send, () -> {});
      context.post(this::send, () -> {});
    }
    return allReported;
  }

  /** Returns whether nothing was waiting to be reported. */
  private synchronized <T> boolean add(
      NavigableMap<Long, T> waiting, long key, T more, BinaryOperator<T> merge) {
    waiting.merge(key, more, merge);
    if (waiting.size() > MAX_UNSENT) {
      waiting.pollFirstEntry();
    }
    boolean first = allReported.isDone();
    allReported = first ? new CompletableFuture<>() : allReported;
    return first;
  }

  private synchronized void gather() {
    urgent = false;
    gatheredMs = unsent.isEmpty() ? gatheredMs : context.nowMs();
    while (!unsent.isEmpty() || !unsentWriters.isEmpty()) {
      List<RefusalReport.OfRun> runs = new ArrayList<>();
      while (!unsent.isEmpty() && runs.size() < RefusalReport.MAX_RUNS) {
        Map.Entry<Long, RefusalCounts> first = unsent.pollFirstEntry();
        runs.add(new RefusalReport.OfRun(first.getKey(), first.getValue()));
      }
      List<WriterNews> writers = new ArrayList<>();
      while (!unsentWriters.isEmpty() && writers.size() < WriterNews.MAX_PER_REPORT) {
        writers.add(unsentWriters.pollFirstEntry().getValue());
      }
      unanswered.add(
          new Request.ReportRefusals(new RefusalReport(client, ++sequence, runs), writers));
    }
  }

  private synchronized boolean finishIfAllReported() {
    if (unsent.isEmpty() && unsentWriters.isEmpty() && unanswered.isEmpty()) {
      allReported.complete(null);
    }
    return allReported.isDone();
  }

  private synchronized boolean hasOnlyNewRefusals() {
    return unanswered.isEmpty() && unsentWriters.isEmpty() && !flushing;
  }

  private void sendIfDue() {
    long dueMs = Math.min(countedMs + GATHER_MS, gatheredMs + LONGEST_GAP_MS);
    if (context.nowMs() < dueMs && hasOnlyNewRefusals()) {
      timer.fireBy(dueMs);
    } else {
      send();
    }
  }

  private void send() {
    if (sending || context.disconnected) {
      return;
    }
    if (unanswered.isEmpty()) {
      gather();
    }
    if (unanswered.isEmpty()) {
      return;
    }
    sending = true;
    long deadlineMs = context.deadlineMs();
    SingleCall<Reply.Done> call =
        SingleCall.query(
            unanswered.element(),
            deadlineMs,
            reply -> RetryingCall.expect(Reply.Done.class, reply));
    ClientContext.when(
        maps.known(deadlineMs).thenCompose(mapIndex -> router.ask(ClusterMap.CONTROLLER, call)),
        done -> onSent(true),
        failure -> onSent(failure.answer().refusesClient()));
  }

  private void onSent(boolean settled) {
    sending = false;
    if (flushing) {
      notices.send();
    }
    if (settled) {
      unanswered.remove();
    }
    if (!finishIfAllReported()) {
      boolean atOnce = settled && (flushing || urgent || !unanswered.isEmpty());
      timer.fireBy(context.nowMs() + (atOnce ? 0 : GATHER_MS));
    }
  }
}
