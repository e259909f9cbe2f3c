package org.evbuf.client.core;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RefusalReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * Counts the puts that end unsaved, and reports them to the controller. Only a client knows how a
 * put ended: a node may refuse what another then saves, and without a majority none is asked.
 */
final class RefusalReporter {
  private static final int GATHER_MS = 1000;

  /** Bounds the memory of a caller that makes up run numbers while the cluster is down. */
  private static final int MAX_RUNS = 4096;

  private static final RefusalCounts FULL = new RefusalCounts(1, 0, 0, 0, 0);
  private static final RefusalCounts OVERLOADED = new RefusalCounts(0, 1, 0, 0, 0);
  private static final RefusalCounts NO_MAJORITY = new RefusalCounts(0, 0, 1, 0, 0);
  private static final RefusalCounts CLOSED = new RefusalCounts(0, 0, 0, 1, 0);
  private static final RefusalCounts IN_DOUBT = new RefusalCounts(0, 0, 0, 0, 1);

  private final Context context;
  private final Directory directory;
  private final Router router;
  private final long client;
  private final Alarm alarm;

  // Guarded by this.
  private final NavigableMap<Long, RefusalCounts> unsent = new TreeMap<>();
  private CompletableFuture<Void> allReported = CompletableFuture.completedFuture(null);

  private volatile boolean flushing;
  private long sequence;

  /** Sent again as it is until the controller has answered. */
  private @Nullable RefusalReport unanswered;

  private boolean sending;

  RefusalReporter(Context context, Directory directory, Router router, long client) {
    this.context = context;
    this.directory = directory;
    this.router = router;
    this.client = client;
    alarm = new Alarm(context.loop, this::send);
  }

  /** Any thread may call it. */
  void count(long run, PutResult result) {
    RefusalCounts one =
        switch (result.answer()) {
          case FULL -> result.overloaded() ? OVERLOADED : FULL;
          case NO_MAJORITY -> NO_MAJORITY;
          case RUN_CLOSED, EVENT_CLOSED -> CLOSED;
          case UNKNOWN -> IN_DOUBT;
          default -> null;
        };
    if (one != null && add(run, one)) {
      context.post(() -> alarm.ringBy(context.nowMs() + GATHER_MS), () -> {});
    }
  }

  /** For a client that is about to close: stops gathering. Any thread may call it. */
  synchronized CompletableFuture<Void> flush() {
    flushing = true;
    if (!allReported.isDone()) {
      context.post(this::send, () -> {});
    }
    return allReported;
  }

  /** Returns whether nothing was waiting to be reported. */
  private synchronized boolean add(long run, RefusalCounts counts) {
    unsent.merge(run, counts, RefusalCounts::plus);
    if (unsent.size() > MAX_RUNS) {
      unsent.pollFirstEntry();
    }
    boolean first = allReported.isDone();
    allReported = first ? new CompletableFuture<>() : allReported;
    return first;
  }

  private synchronized @Nullable RefusalReport nextReport() {
    List<RefusalReport.OfRun> runs = new ArrayList<>();
    while (!unsent.isEmpty() && runs.size() < RefusalReport.MAX_RUNS) {
      Map.Entry<Long, RefusalCounts> first = unsent.pollFirstEntry();
      runs.add(new RefusalReport.OfRun(first.getKey(), first.getValue()));
    }
    return runs.isEmpty() ? null : new RefusalReport(client, ++sequence, runs);
  }

  private synchronized boolean finishIfAllReported() {
    if (unsent.isEmpty() && unanswered == null) {
      allReported.complete(null);
    }
    return allReported.isDone();
  }

  private void send() {
    if (sending || context.closed()) {
      return;
    }
    unanswered = unanswered != null ? unanswered : nextReport();
    if (unanswered == null) {
      return;
    }
    sending = true;
    long deadlineMs = context.deadlineMs();
    Ask<Reply.Done> ask =
        Ask.query(
            new Request.ReportRefusals(unanswered),
            deadlineMs,
            reply -> Errand.expect(Reply.Done.class, reply));
    Context.when(
        directory.known(deadlineMs).thenCompose(atlas -> router.ask(ClusterMap.CONTROLLER, ask)),
        done -> onSent(true),
        failure -> onSent(failure.answer().refusesClient()));
  }

  private void onSent(boolean settled) {
    sending = false;
    unanswered = settled ? null : unanswered;
    if (!finishIfAllReported()) {
      alarm.ringBy(context.nowMs() + (settled && flushing ? 0 : GATHER_MS));
    }
  }
}
