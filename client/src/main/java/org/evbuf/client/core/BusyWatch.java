package org.evbuf.client.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.net.Link;
import org.jspecify.annotations.Nullable;

/**
 * Follows the busy signal with one long poll at any node, for as long as callers keep asking. They
 * share it, so a read costs the cluster nothing.
 */
final class BusyWatch implements Sweeper.Chore {
  /** A node that is silent for this long is left for another, and its last word no longer holds. */
  private static final int SILENT_MS = 3 * Request.AwaitBusy.WAIT_MS;

  private static final int RETRY_MS = 40;
  private static final int IDLE_MS = 10_000;

  private record Waiter(
      Predicate<BusySignal> wanted,
      long sinceMs,
      long untilMs,
      CompletableFuture<BusySignal> result) {}

  private final Context context;
  private final Peers peers;
  private final Directory directory;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Deque<String> untried = new ArrayDeque<>();
  private @Nullable Poll poll;
  private @Nullable BusySignal signal;
  private long heardMs = Long.MIN_VALUE / 2;
  private long askedMs;
  private long retryAtMs = Long.MIN_VALUE;
  private String trouble = "none answered";

  BusyWatch(Context context, Peers peers, Directory directory) {
    this.context = context;
    this.peers = peers;
    this.directory = directory;
  }

  /** Gives the signal once it is as wanted, or as it is when the wait is over. */
  void await(Predicate<BusySignal> wanted, long waitMs, CompletableFuture<BusySignal> result) {
    askedMs = context.nowMs();
    Waiter waiter = new Waiter(wanted, askedMs, askedMs + waitMs, result);
    Context.when(
        directory.known(context.deadlineMs()),
        atlas -> {
          if (!settle(waiter, context.nowMs())) {
            waiters.add(waiter);
            context.sweeper.add(this);
          }
          pollIfNeeded();
        },
        result::completeExceptionally);
  }

  @Override
  public boolean sweep(long nowMs) {
    if (poll != null && nowMs - poll.sentMs >= SILENT_MS) {
      poll.peer.forget(poll.id);
      moveOn(poll.peer.trouble());
    }
    settleAll();
    pollIfNeeded();
    return poll != null || !waiters.isEmpty();
  }

  @Override
  public void close() {
    failAll(Answer.NO_MAJORITY, Context.CLOSED);
  }

  private void settleAll() {
    long nowMs = context.nowMs();
    askedMs = waiters.isEmpty() ? askedMs : nowMs;
    waiters.removeIf(waiter -> settle(waiter, nowMs));
  }

  /** Returns whether the waiter has ended. */
  private boolean settle(Waiter waiter, long nowMs) {
    if (signal != null && nowMs - heardMs < SILENT_MS) {
      if (waiter.wanted.test(signal) || nowMs >= waiter.untilMs) {
        waiter.result.complete(signal);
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
      List<String> all = new ArrayList<>(directory.atlas().addresses);
      context.shuffle(all);
      untried.addAll(all);
    }
    while (!untried.isEmpty()) {
      Peer peer = peers.at(untried.remove());
      if (peer.mayTry()) {
        send(peer, Optional.empty());
        return;
      }
      trouble = peer.trouble();
    }
    directory.suspectStale();
  }

  private void send(Peer peer, Optional<BusySignal.Cause> known) {
    poll = new Poll(peer);
    poll.id = peer.send(new Request.AwaitBusy(known), poll);
    context.sweeper.add(this);
  }

  private void moveOn(String why) {
    trouble = why;
    poll = null;
    retryAtMs = context.nowMs() + (untried.isEmpty() ? RETRY_MS : 0);
  }

  private final class Poll implements Peer.Handler {
    final Peer peer;
    final long sentMs = context.nowMs();
    long id;

    Poll(Peer peer) {
      this.peer = peer;
    }

    @Override
    public void onReply(Reply reply) {
      if (reply instanceof Reply.Refused refused) {
        refusedBy(refused.answer(), peer.address + ": " + refused.message());
      } else if (reply instanceof Reply.Busy busy) {
        moveOn(peer.address + ": " + busy.message());
      } else {
        BusySignal heard = Errand.expect(Reply.Signal.class, reply).signal();
        signal = heard;
        heardMs = context.nowMs();
        poll = null;
        settleAll();
        if (needed()) {
          send(peer, Optional.of(heard.cause()));
        } else {
          signal = null;
        }
      }
    }

    @Override
    public void onLost(Link.Ending ending, String reason) {
      refusedBy(ending == Link.Ending.DENIED ? Answer.DENIED : Answer.NO_MAJORITY, reason);
    }

    private void refusedBy(Answer answer, String why) {
      moveOn(why);
      if (answer.refusesClient()) {
        signal = null;
        failAll(answer, why);
      }
    }
  }
}
