package org.evbuf.server.request;

import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.OrderOrigin;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.admission.Admission;
import org.evbuf.server.cluster.Absences;
import org.evbuf.server.cluster.ControllerService;
import org.evbuf.server.cluster.ReturnCheck;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.controller.RecentOrders;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.session.ReadoutTable;
import org.evbuf.server.support.Refusals;
import org.jspecify.annotations.Nullable;

/**
 * Checks that this node may serve a request for a group, and routes it. One that reads the group's
 * state first has the owner confirmed. One that changes it needs no such round, as it must commit.
 */
public final class OwnerRequests {
  /** The permit is that of an order. */
  private record ToReplica(
      ClientSession session, Replica replica, Tickets.@Nullable Permit permit) {}

  private record ToEvents(
      ClientSession session, OwnerState owner, Tickets.@Nullable Permit permit) {}

  final ReadoutTable readouts;
  private final MapMachine cachedMap;
  private final Replicas replicas;
  private final ReturnCheck returnCheck;
  private final OwnerWatches owners;
  private final OwnerAnnouncer announcer;
  private final Admission admission;
  private final HeirsPuts heirsPuts;

  /**
   * They are answered even if the owner has begun to hand its group over since it was confirmed.
   */
  private final Routes<ToReplica> questions = new Routes<>();

  private final Routes<ToEvents> reads = new Routes<>();
  private final Routes<ToEvents> changes = new Routes<>();

  public OwnerRequests(
      LongSupplier clockMs,
      MapMachine cachedMap,
      Replicas replicas,
      ControllerService controller,
      ReturnCheck returnCheck,
      Absences absences,
      OwnerWatches owners,
      OwnerAnnouncer announcer,
      Admission admission,
      ActionHandler actions,
      MarkHandler marks,
      ClaimHandler claims,
      ReadHandler reader) {
    this.cachedMap = cachedMap;
    this.replicas = replicas;
    this.returnCheck = returnCheck;
    this.owners = owners;
    this.announcer = announcer;
    this.admission = admission;
    readouts = new ReadoutTable(clockMs);
    heirsPuts = new HeirsPuts(clockMs);
    routeQuestions(controller, absences);
    routeReads(claims, reader);
    routeChanges(actions, marks);
  }

  private void routeQuestions(ControllerService controller, Absences absences) {
    questions.on(
        Request.ToController.class,
        (to, command, caller) -> {
          Tickets.Permit permit = to.permit;
          controller.handle(
              to.session,
              command,
              permit == null ? null : permit.send,
              () -> permit == null || permit.lasts(),
              caller);
        });
    questions.answer(
        Request.AskIfOutNeeded.class,
        (to, ask) -> new Reply.Count(absences.needsThoseOut(to.replica, ask.mapVersion()) ? 1 : 0));
    questions.answer(
        Request.Bookkeeping.class,
        (to, ask) ->
            BookkeepingHandler.answer(((EventReplica) to.replica).queries(), cachedMap.map(), ask));
  }

  private void routeReads(ClaimHandler claims, ReadHandler reader) {
    reads.on(
        Request.Read.class, (to, read, caller) -> reader.read(to.session, to.owner, read, caller));
    reads.answer(Request.FindHolder.class, (to, find) -> ReadHandler.findHolder(to.owner, find));
    reads.answer(Request.FindUngiven.class, (to, find) -> ReadHandler.findUngiven(to.owner, find));
    reads.on(
        Request.Discard.class,
        (to, order, caller) -> DiscardHandler.discard(to.owner, order.run(), caller));
    // A deposed owner might wrongly say that a named event isn't there.
    reads.on(
        Request.ClaimEvent.class,
        (to, claim, caller) -> claims.claimEvent(to.session, to.owner, claim, caller));
  }

  private void routeChanges(ActionHandler actions, MarkHandler marks) {
    changes.on(
        Request.Put.class,
        (to, put, caller) ->
            admission.put(
                to.session,
                to.owner,
                put,
                readouts.track(put, to.session.ownDelayMs, to.owner.queries()::waitedMs, caller)));
    changes.on(
        Request.Compare.class,
        (to, compare, caller) ->
            admission.compare(to.session, to.owner, compare, readouts.track(compare, caller)));
    changes.on(
        Request.HeldBatch.class,
        (to, batch, caller) ->
            admission.answerHeld(to.owner, batch, readouts.track(batch, caller)));
    changes.on(Request.Act.class, (to, act, caller) -> actions.act(to.owner, act, caller));
    changes.on(
        Request.ConfirmRevision.class,
        (to, confirm, caller) -> RevisionHandler.confirm(to.owner, confirm, caller));
    changes.on(
        Request.MarkIncomplete.class,
        (to, mark, caller) ->
            marks.mark(to.owner, mark, Objects.requireNonNull(to.permit)::lasts, caller));
    changes.on(
        Request.TakeBack.class,
        (to, order, caller) -> MarkHandler.takeBack(to.owner, order, caller));
    // A deposed owner's count is too low, which only makes its client more careful.
    changes.answer(
        Request.CountReceipts.class,
        (to, ask) -> new Reply.Count(to.owner.queries().receiptsWritten()));
  }

  void handle(
      ClientSession session,
      Request.ToOwner request,
      Tickets.@Nullable Permit permit,
      Consumer<Reply> caller) {
    if (savesFragments(request)) {
      announcer.subscribe(session);
    }
    Replica replica = replicas.get(request.group());
    if (request instanceof Request.Put put
        && replica instanceof EventReplica events
        && holdsPuts(events)) {
      admission.hold(
          session, replica, put, readouts.track(put, 0, ReadoutTable.Events.UNKNOWN, caller));
      return;
    }
    Reply refusal = refusalOf(request, replica);
    if (refusal != null) {
      caller.accept(refusal);
    } else if (changes.has(request)) {
      OwnerState owner =
          Objects.requireNonNull(replicas.ownerState(Objects.requireNonNull(replica)));
      change(new ToEvents(session, owner, permit), request, caller);
    } else {
      read(session, Objects.requireNonNull(replica), request, permit, caller);
    }
  }

  private static boolean savesFragments(Request request) {
    return request instanceof Request.Put || request instanceof Request.Compare;
  }

  private boolean holdsPuts(EventReplica replica) {
    return replica.takingOver() && !returnCheck.underWay() && !replica.lacksVoters();
  }

  /** Null if this node serves the request's group, and the request is that group's. */
  private @Nullable Reply refusalOf(Request.ToOwner request, @Nullable Replica replica) {
    if (request.group() == ClusterMap.CONTROLLER
        && !(request instanceof Request.ToController
            || request instanceof Request.AskIfOutNeeded)) {
      return Refusals.invalid("the controller's group holds no events");
    } else if (replica != null && replica.leads() && returnCheck.underWay()) {
      return Refusals.RETURN_CHECK;
    } else if (replica == null || !replica.serving()) {
      return owners.ownerOf(request.group());
    }
    OwnerState owner = replicas.ownerState(replica);
    if (owner != null && owner.awaitsOrders()) {
      return Refusals.AWAITS_ORDERS;
    } else if (owner != null
        && Addressing.isForAnotherGroup(request, owner.replica, cachedMap.map())) {
      return Refusals.invalid("the event belongs to another group");
    }
    return null;
  }

  /** A round of heartbeats first shows that no newer owner can have changed the state. */
  private void read(
      ClientSession session,
      Replica replica,
      Request.ToOwner request,
      Tickets.@Nullable Permit permit,
      Consumer<Reply> caller) {
    Objects.requireNonNull(replica.leadership())
        .confirmRead(
            stillOwner -> {
              if (!stillOwner) {
                caller.accept(owners.ownerOf(request.group()));
              } else if (permit != null && !permit.lasts()) {
                caller.accept(Refusals.ORDER_LAPSED);
              } else if (questions.has(request)) {
                questions.handle(new ToReplica(session, replica, permit), request, caller);
              } else {
                OwnerState owner = replicas.ownerState(replica);
                if (owner == null) {
                  caller.accept(owners.ownerOf(request.group()));
                } else {
                  reads.handle(new ToEvents(session, owner, permit), request, caller);
                }
              }
            });
  }

  private void change(ToEvents to, Request.ToOwner request, Consumer<Reply> caller) {
    if (to.permit != null && !takesTurn(to.owner.recentOrders, to.permit.send)) {
      caller.accept(new Reply.Refused(Answer.NO_MAJORITY, OrderOrigin.OVERTAKEN));
    } else if (savesFragments(request) && to.owner.replica.lacksVoters()) {
      heirsPuts.put(to.owner, caller, held -> changes.handle(to, request, held));
    } else {
      changes.handle(to, request, caller);
    }
  }

  /** Notes a mark or a take-back, unless it may be a late send of one that has been repeated. */
  private static boolean takesTurn(RecentOrders recent, Request.Ticketed send) {
    boolean overtaken = recent.mayHaveOvertaken(send);
    if (!overtaken) {
      recent.onCarriedOut(send);
    }
    return !overtaken;
  }

  /** Call in every turn. */
  void flush() {
    heirsPuts.answerDue();
  }
}
