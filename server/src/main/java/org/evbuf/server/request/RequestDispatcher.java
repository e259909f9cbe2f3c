package org.evbuf.server.request;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.OrderOrigin;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.admission.Admission;
import org.evbuf.server.admission.WorkerQueue;
import org.evbuf.server.cluster.Absences;
import org.evbuf.server.cluster.Bootstrap;
import org.evbuf.server.cluster.ControllerService;
import org.evbuf.server.cluster.Reporter;
import org.evbuf.server.cluster.ReturnCheck;
import org.evbuf.server.cluster.Succession;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.controller.RecentOrders;
import org.evbuf.server.events.Command;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.replica.StoredEntry;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.session.ReadoutTable;
import org.evbuf.server.session.ReplyQueue;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.Refusals;
import org.jspecify.annotations.Nullable;

/**
 * Takes clients' calls: checks the role and the bounds, checks that this node owns the group, and
 * hands each call to its handler. A put goes on in {@link Admission#put}, and a claim in {@link
 * ClaimHandler#claim}.
 */
public final class RequestDispatcher {
  private final LongSupplier clockMs;
  private final MapMachine cachedMap;
  private final Replicas replicas;
  private final ControllerService controller;
  private final Bootstrap bootstrap;
  private final Succession succession;
  private final ReturnCheck returnCheck;
  private final Absences absences;
  private final Reporter reporter;

  private final ClaimHandler claims;
  private final ActionHandler actions;
  private final ReadHandler reads;
  private final Map<Link, ClientSession> sessions = new HashMap<>();
  private final ReplyQueue replies;
  private final ReadoutTable readouts;
  private final Admission admission;
  private final OwnerWatches owners;
  private final OwnerAnnouncer announcer;
  private final ReachabilityMonitor reachability;
  private final BusyWatches busy;
  private final Forwarder forwarder;
  private final Tickets tickets;
  private final OrderTurns turns;
  private final HeirsPuts heirsPuts;
  private final HeldHandler heldBatches;

  public RequestDispatcher(
      ByteLimits limits,
      LongSupplier clockMs,
      MapMachine cachedMap,
      Replicas replicas,
      ControllerService controller,
      Bootstrap bootstrap,
      Succession succession,
      ReturnCheck returnCheck,
      Absences absences,
      Reporter reporter,
      OwnerWatches owners,
      OwnerAnnouncer announcer,
      ReachabilityMonitor reachability,
      BusyWatches busy,
      Forwarder forwarder,
      Tickets tickets,
      Admission admission,
      ActionHandler actions,
      ClaimHandler claims,
      ReadHandler reads) {
    this.clockMs = clockMs;
    this.cachedMap = cachedMap;
    this.replicas = replicas;
    this.controller = controller;
    this.bootstrap = bootstrap;
    this.succession = succession;
    this.returnCheck = returnCheck;
    this.absences = absences;
    this.reporter = reporter;
    replies = new ReplyQueue(limits, clockMs);
    readouts = new ReadoutTable(clockMs);
    this.owners = owners;
    this.announcer = announcer;
    this.reachability = reachability;
    this.busy = busy;
    this.forwarder = forwarder;
    this.tickets = tickets;
    turns = new OrderTurns(tickets, clockMs);
    heirsPuts = new HeirsPuts(clockMs);
    heldBatches = new HeldHandler(admission, clockMs);
    this.admission = admission;
    this.actions = actions;
    this.claims = claims;
    this.reads = reads;
  }

  public void onCall(Link link, Call call, boolean started) {
    if (forwarder.passOn(link, call)) {
      return;
    }
    ClientSession session = sessions.computeIfAbsent(link, key -> new ClientSession(key, replies));
    Consumer<Reply> caller = session.begin(call.id());
    Request request = Addressing.inLineageOf(cachedMap.map(), call);

    if (!request.allows(link.role())) {
      String name = request.getClass().getSimpleName();
      caller.accept(
          new Reply.Refused(Answer.DENIED, "the role " + link.role() + " may not ask for " + name));
    } else if (session.overloaded() && !boundsItself(request)) {
      caller.accept(Refusals.OVERLOADED);
    } else if (!started) {
      caller.accept(Refusals.STARTING);
    } else if (Addressing.isOfLaterLineage(call, cachedMap.map())) {
      returnCheck.onClientOfLaterLineage(call.lineage());
      caller.accept(Refusals.elsewhere(request, Refusals.FORMER_LINEAGE));
    } else if (request instanceof Request.Order order) {
      onOrder(session, order, null, caller);
    } else if (request instanceof Request.Ticketed send) {
      turns.await(send, () -> onOrder(session, send.order(), send, caller));
    } else if (waitsForShare(request)) {
      admission.workers.submit(
          session,
          () -> request instanceof Request.Read ? WorkerQueue.Rung.DISK : WorkerQueue.Rung.MEMORY,
          () -> toOwner(session, (Request.ToOwner) request, null, caller),
          caller);
    } else if (request instanceof Request.ToOwner toOwner) {
      toOwner(session, toOwner, null, caller);
    } else if (request instanceof Request.Forward forward) {
      forwarder.open(link, call, forward.address(), caller);
    } else {
      toNode(session, request, caller);
    }
  }

  /**
   * The reply is shorter than the call, and its handler limits how many are under way. A worker's
   * link is often full of payloads, which must not cost it a verdict or a lease.
   */
  private static boolean boundsItself(Request request) {
    return request instanceof Request.Put
        || request instanceof Request.Compare
        || request instanceof Request.AskCredit
        || request instanceof Request.Act
        || request instanceof Request.TellLag;
  }

  private void onOrder(
      ClientSession session,
      Request.Order order,
      Request.@Nullable Ticketed send,
      Consumer<Reply> caller) {
    long term = 0;
    if (order instanceof Request.ToOwner toOwner) {
      Replica replica = replicas.get(toOwner.group());
      if (replica == null || !replica.serving()) {
        caller.accept(owners.ownerOf(toOwner.group()));
        return;
      }
      term = replica.term();
    }
    Tickets.Permit permit = send == null ? null : tickets.spend(send, term);
    if (permit == null && send != null && controller.repeatsAClose(order)) {
      // It changes nothing, so a distant client need not fetch a ticket for each look.
      toOwner(session, (Request.ToOwner) order, null, caller);
    } else if (permit == null) {
      caller.accept(send == null ? tickets.issue(term) : turns.reissue(send, term));
    } else if (order instanceof Request.ToOwner toOwner) {
      toOwner(session, toOwner, permit, caller.andThen(reply -> permit.onAnswered()));
    } else {
      toNode(session, order, caller);
    }
  }

  /**
   * A read by token doesn't: its lease is running, and an expiry would count against the event. Its
   * bytes are still taken from the share, which delays the next claims instead.
   */
  private static boolean waitsForShare(Request request) {
    return request instanceof Request.ClaimEvent
        || (request instanceof Request.Read read && read.token() == 0);
  }

  private void toNode(ClientSession session, Request request, Consumer<Reply> caller) {
    if (request instanceof Request.Claim && returnCheck.underWay()) {
      caller.accept(Refusals.RETURN_CHECK);
    } else if (request instanceof Request.Claim claim) {
      claims.claim(session, claim, caller);
    } else if (request instanceof Request.AskCredit ask) {
      admission.askCredit(session, ask, caller);
    } else if (request instanceof Request.Held held) {
      heldBatches.answer(session, held, (batch, to) -> toOwner(session, batch, null, to), caller);
    } else if (request instanceof Request.Watch watch) {
      claims.watch(session, watch, caller);
    } else if (request instanceof Request.Locate locate) {
      caller.accept(owners.ownerOf(locate.group()));
    } else if (request instanceof Request.Probe) {
      caller.accept(Reply.Probed.LARGE);
    } else if (request instanceof Request.AwaitOwner await) {
      reachability.onAwaitOwner(session, await);
      owners.await(await, caller);
    } else if (request instanceof Request.Hears question) {
      caller.accept(new Reply.Count(forwarder.hears(question.address()) ? 1 : 0));
    } else if (request instanceof Request.AwaitBusy await) {
      busy.await(await, caller);
    } else if (request instanceof Request.FetchMap fetch) {
      if (fetch.equals(Request.FetchMap.GREETING)) {
        announcer.subscribe(session);
      }
      caller.accept(cachedMap.newsSince(fetch.knownVersion()));
    } else if (request instanceof Request.TellLag lag) {
      session.onLag(lag.lagMs(), lag.heldBytes());
      caller.accept(new Reply.Done());
    } else if (request instanceof Request.NoteRefusals notice) {
      reporter.note(notice.runs());
      caller.accept(new Reply.Done());
    } else if (request instanceof Request.DescribeDelays) {
      caller.accept(new Reply.Delayed(reporter.delays()));
    } else if (request instanceof Request.ListReadouts list) {
      caller.accept(new Reply.Readouts(readouts.list(list.runs())));
    } else if (request instanceof Request.ReadClock) {
      caller.accept(new Reply.Count(clockMs.getAsLong()));
    } else if (request instanceof Request.Form form) {
      bootstrap.form(form.shape(), caller);
    } else if (request instanceof Request.Salvage salvage) {
      succession.salvage(salvage, caller);
    } else if (request instanceof Request.SalvageController salvage) {
      succession.salvageController(salvage, caller);
    } else if (request instanceof Request.EndControllersWait order) {
      absences.endControllersWait(order.nodes(), caller);
    } else if (request instanceof Request.ConfirmLost order) {
      absences.confirmLost(order.nodes(), caller);
    } else {
      caller.accept(bootstrap.describe(reporter.report()));
    }
  }

  private void toOwner(
      ClientSession session,
      Request.ToOwner request,
      Tickets.@Nullable Permit permit,
      Consumer<Reply> caller) {
    if (request instanceof Request.Put || request instanceof Request.Compare) {
      announcer.subscribe(session);
    }
    Replica replica = replicas.get(request.group());
    Leadership<StoredEntry> leadership = replica == null ? null : replica.leadership();
    if (request.group() == ClusterMap.CONTROLLER
        && !(request instanceof Request.ToController
            || request instanceof Request.AskIfOutNeeded)) {
      caller.accept(Refusals.invalid("the controller's group holds no events"));
    } else if (leadership != null && returnCheck.underWay()) {
      caller.accept(Refusals.RETURN_CHECK);
    } else if (replica != null
        && replica.takingOver()
        && request instanceof Request.Put put
        && !lacksVoters(replica)) {
      admission.hold(
          session, replica, put, readouts.track(put, ReadoutTable.Events.UNKNOWN, caller));
    } else if (replica == null || leadership == null || !leadership.serving()) {
      caller.accept(owners.ownerOf(request.group()));
    } else if (awaitsOrders(replica)) {
      caller.accept(Refusals.AWAITS_ORDERS);
    } else if (replica instanceof EventReplica events
        && Addressing.isForAnotherGroup(request, events, cachedMap.map())) {
      caller.accept(Refusals.invalid("the event belongs to another group"));
    } else if (readsState(request)) {
      // A round of heartbeats first shows that no newer owner can have changed the state.
      leadership.confirmRead(
          stillOwner -> {
            if (stillOwner) {
              query(session, replica, request, permit, caller);
            } else {
              caller.accept(owners.ownerOf(request.group()));
            }
          });
    } else if (permit != null && !takesTurn(replica, permit.send)) {
      caller.accept(new Reply.Refused(Answer.NO_MAJORITY, OrderOrigin.OVERTAKEN));
    } else if (request instanceof Request.MarkIncomplete mark) {
      mark(
          Objects.requireNonNull(replicas.ownerState(replica)),
          mark,
          Objects.requireNonNull(permit),
          caller);
    } else if ((request instanceof Request.Put || request instanceof Request.Compare)
        && lacksVoters(replica)) {
      OwnerState heir = Objects.requireNonNull(replicas.ownerState(replica));
      heirsPuts.put(heir, caller, held -> change(session, heir, request, held));
    } else {
      change(session, Objects.requireNonNull(replicas.ownerState(replica)), request, caller);
    }
  }

  private boolean awaitsOrders(Replica replica) {
    OwnerState owner = replicas.ownerState(replica);
    return owner != null && owner.awaitsOrders();
  }

  private static boolean lacksVoters(Replica replica) {
    return replica instanceof EventReplica events && events.lacksVoters();
  }

  /** Notes a mark or a take-back, unless it may be a late send of one that has been repeated. */
  private boolean takesTurn(Replica replica, Request.Ticketed send) {
    RecentOrders recent = Objects.requireNonNull(replicas.ownerState(replica)).recentOrders;
    boolean overtaken = recent.mayHaveOvertaken(send);
    if (!overtaken) {
      recent.onCarriedOut(send);
    }
    return !overtaken;
  }

  /**
   * A claim of a named event counts, since a deposed owner might wrongly say that it isn't there.
   */
  private static boolean readsState(Request.ToOwner request) {
    return request instanceof Request.ToController
        || request instanceof Request.AskIfOutNeeded
        || request instanceof Request.Read
        || request instanceof Request.FindHolder
        || request instanceof Request.FindUngiven
        || request instanceof Request.Bookkeeping
        || request instanceof Request.Discard
        || request instanceof Request.ClaimEvent;
  }

  private void query(
      ClientSession session,
      Replica replica,
      Request.ToOwner request,
      Tickets.@Nullable Permit permit,
      Consumer<Reply> caller) {
    if (permit != null && !permit.lasts()) {
      caller.accept(Refusals.ORDER_LAPSED);
    } else if (request instanceof Request.ToController command) {
      controller.handle(
          command,
          permit == null ? null : permit.send,
          () -> permit == null || permit.lasts(),
          caller);
    } else if (request instanceof Request.AskIfOutNeeded ask) {
      caller.accept(new Reply.Count(absences.needsThoseOut(replica, ask.mapVersion()) ? 1 : 0));

    } else if (request instanceof Request.Bookkeeping question
        && replica instanceof EventReplica events) {
      caller.accept(BookkeepingHandler.answer(events.queries(), question));
    } else {
      OwnerState owner = replicas.ownerState(replica);
      if (owner == null) {
        caller.accept(owners.ownerOf(request.group()));
      } else if (request instanceof Request.Read read) {
        reads.read(session, owner, read, caller);
      } else if (request instanceof Request.FindHolder find) {
        caller.accept(ReadHandler.findHolder(owner, find));
      } else if (request instanceof Request.FindUngiven find) {
        caller.accept(ReadHandler.findUngiven(owner, find));
      } else if (request instanceof Request.ClaimEvent claim) {
        claims.claimEvent(session, owner, claim, caller);
      } else if (request instanceof Request.Discard discard) {
        DiscardHandler.discard(owner, discard.run(), caller);
      }
    }
  }

  private void change(
      ClientSession session, OwnerState owner, Request.ToOwner request, Consumer<Reply> caller) {
    if (request instanceof Request.Put put) {
      admission.put(session, owner, put, readouts.track(put, owner.queries()::waitedMs, caller));
    } else if (request instanceof Request.Compare compare) {
      admission.compare(session, owner, compare, readouts.track(compare, caller));
    } else if (request instanceof Request.HeldBatch batch) {
      admission.answerHeld(owner, batch, readouts.track(batch, caller));
    } else if (request instanceof Request.Act act) {
      actions.act(owner, act, caller);
    } else if (request instanceof Request.ConfirmRevision confirm) {
      RevisionHandler.confirm(owner, confirm, caller);
    } else if (request instanceof Request.TakeBack order) {
      takeBack(owner, order, caller);
    } else if (request instanceof Request.CountReceipts) {
      // A deposed owner's count is too low, which only makes its client more careful.
      caller.accept(new Reply.Count(owner.queries().receiptsWritten()));
    }
  }

  private static void takeBack(OwnerState owner, Request.TakeBack order, Consumer<Reply> caller) {
    if (owner.takesCommand()) {
      owner.takeBack(
          new Command.TakeBack(order.run(), order.event(), order.token(), order.orderId()), caller);
    } else {
      caller.accept(Refusals.NO_ROOM);
    }
  }

  private static void mark(
      OwnerState owner,
      Request.MarkIncomplete mark,
      Tickets.Permit permit,
      Consumer<Reply> caller) {
    if (Long.compareUnsigned(mark.firstEvent(), mark.lastEvent()) > 0) {
      caller.accept(Refusals.invalid("the span ends before it starts"));
    } else if (!owner.takesCommand()) {
      caller.accept(Refusals.NO_ROOM);
    } else {
      owner.mark(
          new Command.Mark(
              new Command.MarkSpan(mark.run(), mark.firstEvent(), mark.lastEvent()),
              mark.orderId(),
              mark.replayed() ? Incomplete.REPLAYED : Incomplete.MARKED),
          0,
          permit::lasts,
          caller);
    }
  }

  public void onClosed(Link link) {
    ClientSession session = sessions.remove(link);
    if (session != null) {
      session.close();
      claims.forget(session);
      admission.forget(session);
      announcer.forget(session);
      forwarder.forget(link);
    }
  }

  public void tick() {
    admission.tick(replicas.ownerStates());
    announcer.announce(admission.takeHolds());
    reachability.tick(sessions.values());
    heldBatches.tick();
    turns.tick();
  }

  /** The link's pings lie unread behind its puts, and a new link would only add to the work. */
  public void showLife(Link link) {
    ClientSession session = sessions.get(link);
    if (session != null) {
      session.showLife();
    }
  }

  /** Whether the trigger should pause because puts wait too long here. */
  public boolean nearlyOverloaded() {
    return admission.overload.busy();
  }

  public void answerBusyWatches() {
    busy.tick();
  }

  public void admitWaitingPuts() {
    admission.admit();
  }

  public void tickWatchers(Set<Long> neighbours) {
    claims.expireWatches();
    claims.shareWorkers(neighbours);
  }

  public void noteFilterFailures() {
    claims.soleFailures.tick();
  }

  public void onBacklog(long from, PeerMessage.Backlog backlog) {
    claims.referrals.onBacklog(from, backlog);
  }

  public void onUnreachable(long from, PeerMessage.Unreachable report) {
    reachability.onReport(from, report);
  }

  public void flush() {
    heirsPuts.answerDue();
    claims.wakeWatchers();
    owners.answerDue();
    announcer.announceNewTerms();
    replies.flush();
    forwarder.resumeDrained();
  }

  /** Whether replies are left over for another turn. */
  public boolean hasUnsentReplies() {
    return replies.anyUnflushed();
  }

  /** Ends every call under way, with its outcome in doubt. */
  public void closeAll() {
    List.copyOf(sessions.keySet()).forEach(Link::close);
  }
}
