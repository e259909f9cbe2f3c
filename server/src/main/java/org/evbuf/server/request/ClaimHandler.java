package org.evbuf.server.request;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Runs;
import org.evbuf.server.admission.WorkerQueue;
import org.evbuf.server.admission.WorkerQueue.Rung;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.ClaimSelector;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Payloads;
import org.evbuf.server.metrics.Stats;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.scheduler.Load;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.Refusals;
import org.jspecify.annotations.Nullable;

/**
 * Serves workers: offers and claims the oldest events of this node's groups. A claim takes four
 * steps:
 *
 * <ol>
 *   <li>{@link #claim} waits for room, and has the {@link ClaimOrder} name the group.
 *   <li>{@link #grant} checks the request, and that there is room for its entry and its reply.
 *   <li>The {@link ClaimSelector} chooses events, and {@link #propose} names them in a log entry.
 *   <li>Once that has committed and given them tokens, {@link #deliver} replies with their
 *       fragments.
 * </ol>
 */
public final class ClaimHandler {

  private record Wanted(Queue queue, Optional<Runs> runs) {
    /** Roughly in KiB of heap. */
    int weight() {
      return 1 + CallWeights.of(runs) / 1024;
    }
  }

  /** What the farm wants. Archivers are few, so each watches every node and needs no referrals. */
  private static final Wanted ANY_READY = new Wanted(Queue.READY, Optional.empty());

  /** Each kind of watch is looked at in every turn. Past this weight, the oldest are answered. */
  private static final int MOST_WEIGHT = 8192;

  final Referrals referrals;
  final SoleFailures soleFailures;
  private final LongSupplier clockMs;
  private final Store store;
  private final MapMachine cachedMap;
  private final Load load;
  private final Stats stats;
  private final Replicas replicas;
  private final WorkerQueue workers;

  /** Workers that want the same events wait together. */
  private final Map<Wanted, Watchers> watchers = new LinkedHashMap<>();

  private final Map<Wanted, ClaimOrder> orders = new LinkedHashMap<>();

  private int watchedWeight;

  public ClaimHandler(
      LongSupplier clockMs,
      Store store,
      MapMachine cachedMap,
      PeerTable peers,
      Load load,
      Stats stats,
      Replicas replicas,
      WorkerQueue workers) {
    this.clockMs = clockMs;
    this.store = store;
    this.cachedMap = cachedMap;
    this.load = load;
    this.stats = stats;
    this.replicas = replicas;
    this.workers = workers;
    referrals = new Referrals(peers, clockMs);
    soleFailures = new SoleFailures(clockMs, peers, replicas);
  }

  private Watchers watchersOf(Wanted wanted) {
    Watchers waiting = watchers.get(wanted);
    if (waiting == null) {
      watchedWeight += wanted.weight();
      while (watchedWeight > MOST_WEIGHT) {
        endOldestKind();
      }
      waiting = new Watchers();
      watchers.put(wanted, waiting);
    }
    return waiting;
  }

  private void endOldestKind() {
    Wanted oldest =
        watchers.keySet().stream().filter(each -> each.runs.isPresent()).findFirst().orElseThrow();
    Objects.requireNonNull(watchers.remove(oldest)).expire(Long.MAX_VALUE, () -> offer(oldest));
    orders.remove(oldest);
    watchedWeight -= oldest.weight();
  }

  private ClaimOrder orderOf(Wanted wanted) {
    return orders.computeIfAbsent(
        wanted, first -> new ClaimOrder(wanted.queue, wanted.runs, replicas, workers, clockMs));
  }

  void watch(ClientSession session, Request.Watch watch, Consumer<Reply> caller) {
    Wanted wanted = new Wanted(watch.queue(), watch.runs());
    Watchers waiting = watchersOf(wanted);
    waiting.visit(session, clockMs.getAsLong());
    if (watch.waitMs() <= 0) {
      caller.accept(offer(wanted));
    } else {
      long untilMs = clockMs.getAsLong() + Math.min(watch.waitMs(), Limits.MAX_WATCH_MS);
      waiting.park(session, Math.max(1, watch.wanted()), untilMs, caller, () -> offer(wanted));
    }
  }

  void claim(ClientSession session, Request.Claim request, Consumer<Reply> caller) {
    Wanted wanted = new Wanted(request.queue(), request.runs());
    workers.submit(
        session,
        () -> orderOf(wanted).next(request.takesSuspect()).rung(),
        () -> claimNext(session, wanted, request, caller),
        caller);
  }

  private void claimNext(
      ClientSession session, Wanted wanted, Request.Claim request, Consumer<Reply> caller) {
    stats.claimRequests++;
    ClaimOrder.Next next = orderOf(wanted).next(request.takesSuspect());
    watchersOf(wanted).onClaim(session, next.owner() == null, clockMs.getAsLong());
    grant(
        session,
        request,
        oldestAgeMs(wanted) < request.minAgeMs() ? null : next.owner(),
        next.rung(),
        selector -> {
          orderOf(wanted).onClaimed(next);
          return next.fresh()
              ? selector.chooseFresh(request)
              : selector.choose(request, store.reader());
        },
        caller);
  }

  void claimEvent(
      ClientSession session, OwnerState owner, Request.ClaimEvent request, Consumer<Reply> caller) {
    stats.claimRequests++;
    grant(
        session,
        request.asClaim(),
        owner.selector.waits(request) ? owner : null,
        Rung.MEMORY,
        selector -> selector.choose(request),
        caller);
  }

  /** {@code owner} is that of the group with the events, or null if there are none. */
  private void grant(
      ClientSession session,
      Request.Claim request,
      @Nullable OwnerState owner,
      Rung rung,
      Function<ClaimSelector, ClaimSelector.Chosen> choice,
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
    } else if (owner == null) {
      caller.accept(new Reply.Claimed(0, List.of(), Fragments.NONE, offer(wanted)));
    } else if (!owner.takesCommand() || !ReadHandler.hasRoom(store, session)) {
      caller.accept(Refusals.OVERLOADED);
    } else {
      tagTokens(owner);
      ClaimSelector.Chosen chosen = choice.apply(owner.selector);
      propose(session, owner, chosen, request, workers.deliver(rung, chosen.bytes(), caller));
    }
  }

  /** Makes sure that the group's tokens name this cluster, so that no other accepts them. */
  private void tagTokens(OwnerState owner) {
    long clusterId = cachedMap.map().clusterId();
    if (!owner.replica.events().issuesTokensOf(clusterId)) {
      owner.propose(new Command.TagTokens(clusterId), applied -> {});
    }
  }

  private void propose(
      ClientSession session,
      OwnerState owner,
      ClaimSelector.Chosen chosen,
      Request.Claim request,
      Consumer<Reply> caller) {
    Wanted wanted = new Wanted(request.queue(), request.runs());
    Command.Claim claim = chosen.claim();
    owner.propose(
        soleFailures.singlesOut(owner.replica, claim)
            ? new Command.ProvenClaim(claim)
            : owner.selector.commandFor(
                chosen, () -> replicas.ofEvents().stream().map(EventReplica::events)),
        request.patienceMs(),
        outcome -> {
          if (outcome instanceof Reply.Done && !session.closed()) {
            deliver(
                session,
                owner.replica.group,
                owner.selector.granted(claim, request.with()),
                wanted,
                caller);
          } else {
            caller.accept(new Reply.InDoubt());
          }
        });
  }

  /** The claim stands even if its fragments can't go along. The worker then reads them. */
  private void deliver(
      ClientSession session,
      int group,
      ClaimSelector.Granted granted,
      Wanted wanted,
      Consumer<Reply> caller) {
    stats.claimedEvents += granted.grants().size();
    if (wanted.queue() == Queue.READY) {
      for (Grant grant : granted.grants()) {
        stats.claimWaits.record(grant.ageMs());
        if (grant.ageMs() > Payloads.LATE_COPY_MS && grant.attempt() == 1) {
          load.onBacklogClaimed();
        }
      }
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
    if (granted.fragments().bytes() == 0 || ReadHandler.hasRoom(store, session)) {
      granted.fragments().read(store.reader()::gatherForLink, answer);
    } else {
      answer.accept(null);
    }
  }

  /**
   * A node without room wakes nobody, since turning workers away would cost it more than puts do.
   */
  void wakeWatchers() {
    watchers.forEach(
        (wanted, waiting) -> {
          if (waiting.anyParked()
              && waitingEvents(wanted) > 0
              && workers.hasRoom(orderOf(wanted).next(true).rung())) {
            waiting.wake(offer(wanted, ""), clockMs.getAsLong());
          }
        });
  }

  void expireWatches() {
    watchers.forEach((wanted, waiting) -> waiting.expire(clockMs.getAsLong(), () -> offer(wanted)));
    watchers
        .entrySet()
        .removeIf(
            entry ->
                entry.getKey().runs.isPresent()
                    && !entry.getValue().anyParked()
                    && entry.getValue().others() == 0);
    orders.keySet().retainAll(watchers.keySet());
    watchedWeight = watchers.keySet().stream().mapToInt(Wanted::weight).sum();
  }

  /** Asks the neighbours for workers if this node is behind, and refers an idle worker to them. */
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

  void forget(ClientSession session) {
    watchers.values().forEach(waiting -> waiting.forget(session));
  }

  private long oldestAgeMs(Wanted wanted) {
    return orderOf(wanted).next(true).ageMs();
  }

  private Reply.Offer offer(Wanted wanted) {
    return offer(wanted, wanted.equals(ANY_READY) ? referrals.next(oldestAgeMs(wanted)) : "");
  }

  private int waitingEvents(Wanted wanted) {
    int events = 0;
    for (OwnerState owner : replicas.ownerStates()) {
      events += owner.awaitsOrders() ? 0 : owner.selector.waiting(wanted.queue, wanted.runs);
    }
    return events;
  }

  private Reply.Offer offer(Wanted wanted, String olderNode) {
    Watchers waiting = watchers.get(wanted);
    return new Reply.Offer(
        waitingEvents(wanted),
        oldestAgeMs(wanted),
        waiting == null ? 0 : waiting.others(),
        cachedMap.map().version(),
        olderNode);
  }
}
