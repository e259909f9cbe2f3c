package org.evbuf.server.core;

import java.util.List;
import java.util.function.Consumer;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Dispatch;
import org.jspecify.annotations.Nullable;

/**
 * Serves workers: offers and claims the oldest events of this node's groups, and proposes their
 * actions.
 */
final class ClaimDesk {

  private final Shared node;
  private final Replicas replicas;
  private final ReadThrottle throttle;
  private final Watchers filters = new Watchers();
  private final Watchers archivers = new Watchers();

  ClaimDesk(Shared node, Replicas replicas, ReadThrottle throttle) {
    this.node = node;
    this.throttle = throttle;
    this.replicas = replicas;
  }

  private Watchers watchersOf(Queue queue) {
    return queue == Queue.READY ? filters : archivers;
  }

  void watch(Session session, Request.Watch watch, Consumer<Reply> caller) {
    Watchers watchers = watchersOf(watch.queue());
    watchers.visit(session, node.nowMs());
    if (watch.waitMs() <= 0) {
      caller.accept(offer(watch.queue()));
    } else {
      long untilMs = node.nowMs() + Math.min(watch.waitMs(), Limits.MAX_WATCH_MS);
      watchers.park(
          session, Math.max(1, watch.wanted()), untilMs, caller, () -> offer(watch.queue()));
    }
  }

  void claim(Session session, Request.Claim request, Consumer<Reply> caller) {
    node.stats().claimRequests++;
    watchersOf(request.queue()).visit(session, node.nowMs());
    Office oldest = oldest(request.queue());
    if (request.max() < 1 || request.max() > Limits.MAX_BATCH_EVENTS) {
      caller.accept(
          Refusals.invalid(
              "a claim takes 1 to " + Limits.MAX_BATCH_EVENTS + " events, not " + request.max()));
    } else if (request.leaseMs() < Limits.MIN_LEASE_MS || request.leaseMs() > Limits.MAX_LEASE_MS) {
      caller.accept(
          Refusals.invalid(
              "a lease lasts %d to %d ms, not %d"
                  .formatted(Limits.MIN_LEASE_MS, Limits.MAX_LEASE_MS, request.leaseMs())));
    } else if (oldest == null) {
      caller.accept(new Reply.Claimed(0, List.of(), Fragments.NONE, offer(request.queue())));
    } else if (!oldest.takesCommand() || !Reads.hasRoom(node, session)) {
      caller.accept(Refusals.OVERLOADED);
    } else {
      long clusterId = node.map().clusterId();
      if (!oldest.replica.events().issuesTokensOf(clusterId)) {
        oldest.propose(new Command.TagTokens(clusterId), applied -> {});
      }
      Dispatch.Chosen chosen = oldest.dispatch.choose(request, node.store().reader());
      Command.Claim claim = chosen.claim();
      throttle.spend(chosen.bytes());
      oldest.propose(
          chosen.command(),
          outcome -> {
            if (outcome instanceof Reply.Done && !session.closed()) {
              deliver(
                  session,
                  oldest.replica.group,
                  oldest.dispatch.granted(claim, request.with()),
                  request.queue(),
                  caller);
            } else {
              caller.accept(new Reply.InDoubt());
            }
          });
    }
  }

  /** The claim stands even if its fragments can't go along. The worker then reads them. */
  private void deliver(
      Session session, int group, Dispatch.Granted granted, Queue queue, Consumer<Reply> caller) {
    node.stats().claimedEvents += granted.grants().size();
    Consumer<@Nullable Fragments> answer =
        fragments ->
            caller.accept(
                fragments != null
                    ? new Reply.Claimed(group, granted.grants(), fragments, offer(queue))
                    : new Reply.Claimed(
                        group,
                        granted.grants().stream().map(Grant::withoutFragments).toList(),
                        Fragments.NONE,
                        offer(queue)));
    if (granted.fragments().bytes() == 0 || Reads.hasRoom(node, session)) {
      granted.fragments().read(node.store().reader(), answer);
    } else {
      answer.accept(null);
    }
  }

  void act(Office office, Request.Act request, Consumer<Reply> caller) {
    List<Action> actions = request.actions();
    if (actions.size() > Limits.MAX_BATCH_EVENTS) {
      caller.accept(
          Refusals.invalid("a message holds at most " + Limits.MAX_BATCH_EVENTS + " actions"));
    } else if (!actions.stream().allMatch(Action::hasValidStream)) {
      caller.accept(Refusals.invalid(Action.STREAM_RULE));
    } else if (!office.takesCommand()) {
      caller.accept(Refusals.NO_ROOM);
    } else {
      Consumer<Reply> waiter =
          outcome ->
              caller.accept(
                  outcome instanceof Reply.Answers answers
                      ? counted(actions, answers.codes())
                      : outcome);
      if (request.awaited()) {
        office.propose(new Command.Act(actions), waiter);
      } else {
        office.proposeGathered(new Command.Act(actions), waiter);
      }
    }
  }

  private Reply counted(List<Action> actions, byte[] codes) {
    String problem = "";
    for (int i = 0; i < codes.length; i++) {
      Action.Kind kind = actions.get(i).kind();
      switch (Answer.of(codes[i])) {
        case OK ->
            node.stats().finishedEvents +=
                kind == Action.Kind.DELETE || kind == Action.Kind.KEEP ? 1 : 0;
        case INVALID -> problem = "the event is already kept: an archiver deletes or releases it";
        default -> node.stats().staleActions++;
      }
    }
    return new Reply.Answers(codes, node.peers().vitalsOf(node.self()).fillPermille(), problem);
  }

  void wakeWatchers() {
    for (Queue queue : Queue.values()) {
      if (watchersOf(queue).anyParked()) {
        Reply.Offer offer = offer(queue);
        if (offer.events() > 0) {
          watchersOf(queue).wake(offer, node.nowMs());
        }
      }
    }
  }

  void expireWatches() {
    for (Queue queue : Queue.values()) {
      watchersOf(queue).expire(node.nowMs(), () -> offer(queue));
    }
  }

  void forget(Session session) {
    filters.forget(session);
    archivers.forget(session);
  }

  private @Nullable Office oldest(Queue queue) {
    Office oldest = null;
    long oldestSinceMs = Long.MAX_VALUE;
    for (Office office : replicas.offices()) {
      if (office.dispatch.oldestSinceMs(queue) < oldestSinceMs) {
        oldest = office;
        oldestSinceMs = office.dispatch.oldestSinceMs(queue);
      }
    }
    return oldest;
  }

  private Reply.Offer offer(Queue queue) {
    long nowMs = node.nowMs();
    int events = 0;
    long oldestSinceMs = nowMs;
    for (Office office : replicas.offices()) {
      events += office.dispatch.waiting(queue);
      oldestSinceMs = Math.min(oldestSinceMs, office.dispatch.oldestSinceMs(queue));
    }
    return new Reply.Offer(
        events, nowMs - oldestSinceMs, watchersOf(queue).others(), node.map().version());
  }
}
