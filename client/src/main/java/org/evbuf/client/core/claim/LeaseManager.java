package org.evbuf.client.core.claim;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Fragment;
import org.evbuf.client.Outcome;
import org.evbuf.client.Span;
import org.evbuf.client.core.read.FragmentDecoder;
import org.evbuf.client.core.read.MergingScan;
import org.evbuf.client.core.read.Reads;
import org.evbuf.client.core.routing.Router;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.CoalescingTimer;
import org.evbuf.client.core.rpc.NodeConnection;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Selection;
import org.jspecify.annotations.Nullable;

/** Turns grants into leases, carries their calls, and renews those that are held. */
public final class LeaseManager {
  /** A renewal that failed is sent again this long after it began, if not sooner. */
  private static final int RETRY_MS = 1_000;

  /** With less of its lease left than this, a claim's actions aren't gathered. */
  private static final int GATHER_MARGIN_MS = 1_000;

  private final ClientContext context;
  private final Router router;
  private final ActionBatcher actions;
  private final Reads reads;
  private final CoalescingTimer timer;
  private final NavigableSet<Lease> held =
      new TreeSet<>(
          Comparator.<Lease>comparingLong(lease -> lease.renewAtMs)
              .thenComparingLong(lease -> lease.number));
  private long count;

  public LeaseManager(ClientContext context, Router router, ActionBatcher actions, Reads reads) {
    this.context = context;
    this.router = router;
    this.actions = actions;
    this.reads = reads;
    this.timer = new CoalescingTimer(context.loop, this::renewDue);
  }

  List<Lease> open(
      NodeConnection owner, Reply.Claimed claimed, Request.Claim request, long sentMs) {
    if (!claimed.grants().isEmpty()) {
      router.servedBy(owner, claimed.group());
    }
    return open(claimed, request, sentMs);
  }

  List<Lease> open(Reply.Claimed claimed, Request.Claim request, long sentMs) {
    List<Lease> leases = new ArrayList<>();
    FragmentDecoder decoder = new FragmentDecoder(claimed.fragments());
    for (Grant grant : claimed.grants()) {
      List<Fragment> carried = carried(grant, decoder);
      leases.add(
          numbered(
              new Lease(
                  this,
                  claimed.group(),
                  grant,
                  carried,
                  request.with(),
                  request.leaseMs(),
                  sentMs)));
    }

    return leases;
  }

  /** A claim that was made through another client, whose lease may be about to end. */
  Lease adopt(int group, Grant grant, int leaseMs) {
    Lease lease = new Lease(this, group, grant, null, Selection.NONE, leaseMs, context.nowMs());
    lease.runsFromMs -= leaseMs;
    return numbered(lease);
  }

  private Lease numbered(Lease lease) {
    lease.number = ++count;
    return lease;
  }

  /**
   * The fragments that came with the grant, or null if they must be read: they were left out, or
   * one fails its hash.
   */
  private static @Nullable List<Fragment> carried(Grant grant, FragmentDecoder decoder) {
    try {
      List<Fragment> fragments = List.copyOf(decoder.next(grant.rows()));
      return grant.inline() ? fragments : null;
    } catch (EvbufException damaged) {
      return null;
    }
  }

  /** Renews the lease until it ends or has been held this long. */
  void hold(Lease lease, long longestHoldMs) {
    lease.longestHoldMs = longestHoldMs;
    holdFrom(lease, lease.claimedMs);
  }

  /** Counts the longest hold from this time, and takes up renewals that had ceased. */
  void holdFrom(Lease lease, long fromMs) {
    lease.holdUntilMs = fromMs + lease.longestHoldMs;
    if (!lease.renewing) {
      plan(lease, lease.runsFromMs + gapMs(lease));
    }
  }

  /** Any thread may call it. */
  CompletableFuture<List<Fragment>> read(Lease lease, Selection selection) {
    Span span = Span.ofEvents(lease.event(), lease.event());
    MergingScan.Query query = new MergingScan.Query(lease.run(), span, selection, lease.token());
    return context.call(() -> reads.readClaimed(lease.group, query));
  }

  /** Any thread may call it. */
  CompletableFuture<Outcome> act(Lease lease, Action action, byte[] result) {
    return actions.call(
        () ->
            action.kind() == Action.Kind.RENEW
                ? send(lease, action, result, true).thenApply(ActionBatcher.Answered::outcome)
                : end(lease, action, result));
  }

  /**
   * The claim is renewed while the action waits. If a keep or delete fails, its hold goes on. If a
   * release does, the lease runs out, which is what the caller wanted.
   */
  private CompletableFuture<Outcome> end(Lease lease, Action action, byte[] result) {
    long heldUntilMs = lease.holdUntilMs;
    holdFrom(lease, context.nowMs());
    return send(lease, action, result, true)
        .thenApply(
            answered -> {
              lease.holdUntilMs = action.kind().finishes() ? heldUntilMs : context.nowMs();
              return answered.outcome();
            });
  }

  CompletableFuture<ActionBatcher.Answered> send(
      Lease lease, Action action, byte[] result, boolean awaited) {
    boolean urgent = lease.runsFromMs + lease.leaseMs - context.nowMs() < GATHER_MARGIN_MS;
    return actions
        .send(lease.group, action, result, context.deadlineMs(), awaited || urgent)
        .thenApply(
            answered -> {
              Answer answer = answered.outcome().answer();
              boolean renewal = action.kind() == Action.Kind.RENEW;
              if (renewal && answer == Answer.OK) {
                lease.runsFromMs = Math.max(lease.runsFromMs, answered.sentMs());
              } else if (answer == Answer.OK
                  || answer == Answer.STALE_TOKEN
                  || answer == Answer.FINISHED) {
                letGo(lease);
              }
              return answered;
            });
  }

  void letGo(Lease lease) {
    lease.ended = true;
    held.remove(lease);
  }

  private static long gapMs(Lease lease) {
    return lease.leaseMs / lease.renewalsPerLease;
  }

  private void plan(Lease lease, long renewAtMs) {
    lease.renewAtMs = renewAtMs;
    lease.renewing = !lease.ended && lease.renewAtMs < lease.holdUntilMs && !context.closed();
    if (lease.renewing) {
      held.add(lease);
      timer.fireBy(lease.renewAtMs);
    }
  }

  private void renewDue() {
    long nowMs = context.nowMs();
    while (!held.isEmpty() && held.first().renewAtMs <= nowMs) {
      Lease lease = held.first();
      held.remove(lease);
      lease.whenAlive.accept(() -> renew(lease));
    }
    if (!held.isEmpty()) {
      timer.fireBy(held.first().renewAtMs);
    }
  }

  private void renew(Lease lease) {
    long nowMs = context.nowMs();
    lease.renewing = !lease.ended && !lease.renewalsStopped && nowMs < lease.holdUntilMs;
    if (lease.renewing) {
      lease.renewal =
          send(lease, lease.action(Action.Kind.RENEW, ""), Decision.NO_RESULT, false)
              .thenAccept(
                  answered -> {
                    boolean ok = answered.outcome().ok();
                    plan(lease, nowMs + (ok ? gapMs(lease) : Math.min(RETRY_MS, gapMs(lease))));
                    lease.onRenewal.accept(answered);
                  });
    }
  }
}
