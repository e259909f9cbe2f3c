package org.evbuf.server.core;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Runs;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Dispatch;
import org.jspecify.annotations.Nullable;

/** Serves workers: offers and claims the oldest events of this node's groups. */
final class ClaimDesk {

  private record Wanted(Queue queue, Optional<Runs> runs) {}

  /** What the farm wants. Archivers are few, so each watches every node and needs no referrals. */
  private static final Wanted ANY_READY = new Wanted(Queue.READY, Optional.empty());

  final Referrals referrals;
  private final Shared node;
  private final Replicas replicas;
  private final ReadThrottle throttle;

  /** Workers that want the same events wait together. */
  private final Map<Wanted, Watchers> watchers = new LinkedHashMap<>();

  ClaimDesk(Shared node, Replicas replicas, ReadThrottle throttle) {
    this.node = node;
    this.throttle = throttle;
    this.replicas = replicas;
    referrals = new Referrals(node.peers(), node::nowMs);
  }

  private Watchers watchersOf(Wanted wanted) {
    return watchers.computeIfAbsent(wanted, first -> new Watchers());
  }

  void watch(Session session, Request.Watch watch, Consumer<Reply> caller) {
    Wanted wanted = new Wanted(watch.queue(), watch.runs());
    Watchers waiting = watchersOf(wanted);
    waiting.visit(session, node.nowMs());
    if (watch.waitMs() <= 0) {
      caller.accept(offer(wanted));
    } else {
      long untilMs = node.nowMs() + Math.min(watch.waitMs(), Limits.MAX_WATCH_MS);
      waiting.park(session, Math.max(1, watch.wanted()), untilMs, caller, () -> offer(wanted));
    }
  }

  void claim(Session session, Request.Claim request, Consumer<Reply> caller) {
    node.stats().claimRequests++;
    Wanted wanted = new Wanted(request.queue(), request.runs());
    watchersOf(wanted).visit(session, node.nowMs());
    grant(
        session,
        request,
        oldestAgeMs(wanted) < request.minAgeMs() ? null : oldest(wanted),
        dispatch -> dispatch.choose(request, node.store().reader()),
        referrals.follow(caller));
  }

  void claimEvent(
      Session session, Office office, Request.ClaimEvent request, Consumer<Reply> caller) {
    node.stats().claimRequests++;
    grant(
        session,
        request.asClaim(),
        office.dispatch.waits(request) ? office : null,
        dispatch -> dispatch.choose(request),
        caller);
  }

  /** The office is that of the group with the events, or null if there are none. */
  private void grant(
      Session session,
      Request.Claim request,
      @Nullable Office office,
      Function<Dispatch, Dispatch.Chosen> choice,
      Consumer<Reply> caller) {
    Wanted wanted = new Wanted(request.queue(), request.runs());
    if (request.max() < 1 || request.max() > Limits.MAX_BATCH_EVENTS) {
      caller.accept(
          Refusals.invalid(
              "a claim takes 1 to " + Limits.MAX_BATCH_EVENTS + " events, not " + request.max()));
    } else if (request.leaseMs() < Limits.MIN_LEASE_MS || request.leaseMs() > Limits.MAX_LEASE_MS) {
      caller.accept(
          Refusals.invalid(
              "a lease lasts %d to %d ms, not %d"
                  .formatted(Limits.MIN_LEASE_MS, Limits.MAX_LEASE_MS, request.leaseMs())));
    } else if (office == null) {
      caller.accept(new Reply.Claimed(0, List.of(), Fragments.NONE, offer(wanted)));
    } else if (!office.takesCommand() || !Reads.hasRoom(node, session)) {
      caller.accept(Refusals.OVERLOADED);
    } else {
      long clusterId = node.map().clusterId();
      if (!office.replica.events().issuesTokensOf(clusterId)) {
        office.propose(new Command.TagTokens(clusterId), applied -> {});
      }
      Dispatch.Chosen chosen = choice.apply(office.dispatch);
      Command.Claim claim = chosen.claim();
      throttle.spend(chosen.bytes());
      office.propose(
          chosen.command(),
          outcome -> {
            if (outcome instanceof Reply.Done && !session.closed()) {
              deliver(
                  session,
                  office.replica.group,
                  office.dispatch.granted(claim, request.with()),
                  wanted,
                  caller);
            } else {
              caller.accept(new Reply.InDoubt());
            }
          });
    }
  }

  /** The claim stands even if its fragments can't go along. The worker then reads them. */
  private void deliver(
      Session session, int group, Dispatch.Granted granted, Wanted wanted, Consumer<Reply> caller) {
    node.stats().claimedEvents += granted.grants().size();
    if (wanted.queue() == Queue.READY) {
      granted.grants().forEach(grant -> node.stats().claimWaits.record(grant.ageMs()));
    }
    Consumer<@Nullable Fragments> answer =
        fragments ->
            caller.accept(
                fragments != null
                    ? new Reply.Claimed(group, granted.grants(), fragments, offer(wanted))
                    : new Reply.Claimed(
                        group,
                        granted.grants().stream().map(Grant::withoutFragments).toList(),
                        Fragments.NONE,
                        offer(wanted)));
    if (granted.fragments().bytes() == 0 || Reads.hasRoom(node, session)) {
      granted.fragments().read(node.store().reader(), answer);
    } else {
      answer.accept(null);
    }
  }

  void wakeWatchers() {
    watchers.forEach(
        (wanted, waiting) -> {
          if (waiting.anyParked()) {
            Reply.Offer offer = offer(wanted, "");
            if (offer.events() > 0) {
              waiting.wake(offer, node.nowMs());
            }
          }
        });
  }

  void expireWatches() {
    watchers.forEach((wanted, waiting) -> waiting.expire(node.nowMs(), () -> offer(wanted)));
    watchers
        .entrySet()
        .removeIf(
            entry ->
                entry.getKey().runs.isPresent()
                    && !entry.getValue().anyParked()
                    && entry.getValue().others() == 0);
  }

  /** Asks the neighbours for workers if this node is behind, and lends them one that is idle. */
  void shareWorkers(Set<Long> neighbours) {
    referrals.announce(oldestAgeMs(ANY_READY), neighbours);
    Watchers waiting = watchersOf(ANY_READY);
    if (waiting.anyParked()) {
      Reply.Offer offer = offer(ANY_READY);
      if (!offer.olderNode().isEmpty()) {
        waiting.wakeOne(offer);
      }
    }
  }

  void forget(Session session) {
    watchers.values().forEach(waiting -> waiting.forget(session));
  }

  private @Nullable Office oldest(Wanted wanted) {
    Office oldest = null;
    long oldestSinceMs = Long.MAX_VALUE;
    for (Office office : replicas.offices()) {
      if (office.dispatch.oldestSinceMs(wanted.queue, wanted.runs) < oldestSinceMs) {
        oldest = office;
        oldestSinceMs = office.dispatch.oldestSinceMs(wanted.queue, wanted.runs);
      }
    }
    return oldest;
  }

  private long oldestAgeMs(Wanted wanted) {
    Office oldest = oldest(wanted);
    return oldest == null
        ? 0
        : Math.max(0, node.nowMs() - oldest.dispatch.oldestSinceMs(wanted.queue, wanted.runs));
  }

  private Reply.Offer offer(Wanted wanted) {
    return offer(wanted, wanted.equals(ANY_READY) ? referrals.next(oldestAgeMs(wanted)) : "");
  }

  private Reply.Offer offer(Wanted wanted, String olderNode) {
    int events = 0;
    for (Office office : replicas.offices()) {
      events += office.dispatch.waiting(wanted.queue, wanted.runs);
    }
    Watchers waiting = watchers.get(wanted);
    return new Reply.Offer(
        events,
        oldestAgeMs(wanted),
        waiting == null ? 0 : waiting.others(),
        node.map().version(),
        olderNode);
  }
}
