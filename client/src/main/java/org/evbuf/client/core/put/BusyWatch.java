package org.evbuf.client.core.put;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.evbuf.client.EvbufException;
import org.evbuf.client.core.routing.MapRefresher;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.CoalescingTimer;
import org.evbuf.client.core.rpc.ConnectionPool;
import org.evbuf.client.core.rpc.DeadlineTimer;
import org.evbuf.client.core.rpc.NodeConnection;
import org.evbuf.client.core.rpc.QueryHandler;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.ShareSignal;
import org.jspecify.annotations.Nullable;

/**
 * Follows the busy signal with one long poll at any node, for as long as callers keep asking. They
 * share it, so a read costs the cluster nothing.
 */
public final class BusyWatch implements DeadlineTimer.Task {
  /**
   * After this long without a reply, another node is polled and the last signal counts as stale.
   */
  private static final int SILENT_MS = 3 * Request.AwaitBusy.WAIT_MS;

  /**
   * A doubtful signal holds once other nodes have been asked for this long, and none knew better.
   */
  private static final int DOUBT_MS = 500;

  /** By then every node in touch has the news, so those that know better are cut off from it. */
  private static final int SECOND_OPINION_MS = 2_000;

  private static final int RETRY_MS = 40;
  private static final int IDLE_MS = 10_000;

  private record Waiter(
      OptionalLong run,
      Predicate<BusySignal> wanted,
      long sinceMs,
      long untilMs,
      CompletableFuture<BusySignal> result) {}

  private final ClientContext context;
  private final ConnectionPool connections;
  private final MapRefresher maps;
  private final CoalescingTimer confirmation;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Deque<String> untried = new ArrayDeque<>();
  private final ServedGroups served = new ServedGroups();
  private @Nullable Poll poll;
  private @Nullable BusySignal signal;
  private List<ShareSignal> shares = List.of();
  private long heardMs = Long.MIN_VALUE / 2;
  private long askedMs;
  private long believeAtMs = Long.MAX_VALUE;
  private long stoppedSinceMs = Long.MAX_VALUE;
  private long retryAtMs = Long.MIN_VALUE;
  private String trouble = "none answered";

  public BusyWatch(ClientContext context, ConnectionPool connections, MapRefresher maps) {
    this.context = context;
    this.connections = connections;
    this.maps = maps;
    confirmation = new CoalescingTimer(context.loop, this::settleAll);
  }

  /**
   * Completes with the cluster's or the run's signal as soon as it matches, or with the current one
   * when the wait is over.
   */
  public void await(
      OptionalLong run,
      Predicate<BusySignal> wanted,
      long waitMs,
      CompletableFuture<BusySignal> result) {
    believeAtMs = needed() ? believeAtMs : Long.MAX_VALUE;
    stoppedSinceMs = needed() ? stoppedSinceMs : Long.MAX_VALUE;
    askedMs = context.nowMs();
    Waiter waiter = new Waiter(run, wanted, askedMs, askedMs + waitMs, result);
    ClientContext.when(
        maps.known(context.deadlineMs()),
        mapIndex -> {
          if (!settle(waiter, context.nowMs())) {
            waiters.add(waiter);
            context.deadlines.add(this);
          }
          pollIfNeeded();
        },
        result::completeExceptionally);
  }

  @Override
  public boolean sweep(long nowMs) {
    if (poll != null && nowMs - poll.sentMs >= SILENT_MS) {
      poll.connection.forget(poll.id);
      moveOn(poll.connection.trouble());
    }
    settleAll();
    pollIfNeeded();
    return poll != null || !waiters.isEmpty() || (needed() && nowMs < retryAtMs);
  }

  @Override
  public void close() {
    failAll(Answer.NO_MAJORITY, ClientContext.CLOSED);
  }

  private void settleAll() {
    long nowMs = context.nowMs();
    askedMs = waiters.isEmpty() ? askedMs : nowMs;
    waiters.removeIf(waiter -> settle(waiter, nowMs));
  }

  /** Returns whether the waiter has ended. */
  private boolean settle(Waiter waiter, long nowMs) {
    if (connections.clusterConfirmed(confirmation)
        && connections.replaced() == null
        && signal != null
        && nowMs - heardMs < SILENT_MS) {
      BusySignal own = signal;
      for (ShareSignal share : shares) {
        own = waiter.run.equals(OptionalLong.of(share.run())) ? own.with(share) : own;
      }
      if (waiter.wanted.test(own) || nowMs >= waiter.untilMs) {
        waiter.result.complete(own);
      }
    } else if (nowMs - Math.max(heardMs, waiter.sinceMs) >= context.timeoutMs()) {
      waiter.result.completeExceptionally(
          new EvbufException(Answer.NO_MAJORITY, "no node gave the busy signal (" + trouble + ")"));
    }
    return waiter.result.isDone();
  }

  private void failAll(Answer answer, String message) {
    waiters.forEach(each -> each.result.completeExceptionally(new EvbufException(answer, message)));
    waiters.clear();
  }

  private boolean needed() {
    return !context.closed() && context.nowMs() - askedMs < IDLE_MS;
  }

  private void pollIfNeeded() {
    if (poll != null || !needed() || context.nowMs() < retryAtMs) {
      return;
    }
    if (untried.isEmpty()) {
      List<String> all = new ArrayList<>(maps.mapIndex().addresses);
      context.shuffle(all);
      untried.addAll(all);
    }
    while (!untried.isEmpty()) {
      NodeConnection connection = connections.at(untried.remove());
      if (connection.mayTry()) {
        // A node holds a poll that knows its cause, which paces the search for one that hears more.
        boolean believed =
            signal != null
                && signal.cause() == BusySignal.Cause.STOPPED
                && (heardMs >= believeAtMs || believeAtMs == Long.MAX_VALUE);
        send(connection, believed ? Optional.of(BusySignal.Cause.STOPPED) : Optional.empty());
        return;
      }
      trouble = connection.trouble();
    }
    maps.suspectStale();
  }

  private void send(NodeConnection connection, Optional<BusySignal.Cause> known) {
    poll = new Poll(connection);
    poll.id = connection.send(new Request.AwaitBusy(known, ShareSignal.busyRuns(shares)), poll);
    context.deadlines.add(this);
  }

  private void moveOn(String why) {
    trouble = why;
    poll = null;
    retryAtMs = context.nowMs() + (untried.isEmpty() ? RETRY_MS : 0);
  }

  private final class Poll extends QueryHandler {
    final long sentMs = context.nowMs();
    long id;

    Poll(NodeConnection connection) {
      super(connection);
    }

    @Override
    public void onAnswer(Reply reply) {
      Reply.Signal heard = RetryingCall.expect(Reply.Signal.class, reply);
      long nowMs = context.nowMs();
      poll = null;
      believeAtMs = heard.doubtful() ? Math.min(believeAtMs, nowMs + DOUBT_MS) : Long.MAX_VALUE;
      boolean stopped = heard.signal().cause() == BusySignal.Cause.STOPPED;
      stoppedSinceMs = stopped ? Math.min(stoppedSinceMs, nowMs) : Long.MAX_VALUE;
      boolean refuted = stopped && isRefuted(heard, nowMs);
      if (refuted || !heard.doubtful() || nowMs >= believeAtMs) {
        if (heard.doubtful() && !refuted && (signal == null || !signal.busy())) {
          // The node counts dead time only once it is believed, and our caller may be about to
          // exit.
          connection.tell(new Request.AwaitBusy(Optional.of(BusySignal.Cause.STOPPED)));
        }
        signal =
            refuted
                ? new BusySignal(BusySignal.Cause.NONE, heard.signal().fillPermille())
                : heard.signal();
        shares = heard.shares();
        heardMs = nowMs;
        settleAll();
      }
      if (!needed()) {
        signal = null;
      } else if (refuted) {
        retryAtMs = nowMs + RETRY_MS;
        context.deadlines.add(BusyWatch.this);
      } else if (heard.doubtful() || nowMs - SECOND_OPINION_MS >= stoppedSinceMs) {
        moveOn("it may be cut off from some nodes");
        pollIfNeeded();
      } else {
        send(connection, Optional.of(heard.signal().cause()));
      }
    }

    private boolean isRefuted(Reply.Signal heard, long nowMs) {
      maps.heardOfVersion(heard.mapVersion(), connection);
      return served.refute(
          connection.address, BitSet.valueOf(heard.served()), maps.mapIndex().map, nowMs);
    }

    @Override
    public void onFailure(Answer answer, String why) {
      moveOn(why);
      if (answer.refusesClient()) {
        signal = null;
        failAll(answer, why);
      }
    }
  }
}
