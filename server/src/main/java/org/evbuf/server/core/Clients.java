package org.evbuf.server.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.events.Command;
import org.evbuf.server.raft.Leadership;

/**
 * Takes clients' calls: checks the role and the bounds, finds the owner's office, and hands each
 * call to its desk.
 */
final class Clients {
  private final Shared node;
  private final Replicas replicas;
  private final ControllerDesk controller;
  private final Founding founding;
  private final Reporter reporter;

  private final ClaimDesk claims;
  private final ActionHandler actions;
  private final Map<Link, Session> sessions = new HashMap<>();
  private final Replies replies;
  private final Admission admission;
  private final OwnerWatches owners;
  private final BusyWatches busy;

  Clients(
      Shared node,
      Replicas replicas,
      ControllerDesk controller,
      Founding founding,
      Reporter reporter,
      BusyGossip gossip) {
    this.node = node;
    this.replicas = replicas;
    this.controller = controller;
    this.founding = founding;
    this.reporter = reporter;
    replies = new Replies(node.clockMs());
    owners = new OwnerWatches(node, replicas);
    busy = new BusyWatches(node, gossip);
    admission = new Admission(node, owners::ownerOf);
    actions = new ActionHandler(node);
    claims = new ClaimDesk(node, replicas, admission.reads);
  }

  void onCall(Link link, Call call, boolean started) {
    Session session = sessions.computeIfAbsent(link, key -> new Session(key, replies));
    Consumer<Reply> caller = session.begin(call.id());
    Request request = call.request();
    if (!request.allows(link.role())) {
      String name = request.getClass().getSimpleName();
      caller.accept(
          new Reply.Refused(Answer.DENIED, "the role " + link.role() + " may not ask for " + name));
    } else if (session.overloaded()
        && !(request instanceof Request.Put || request instanceof Request.Compare)) {
      caller.accept(Refusals.OVERLOADED);
    } else if (!started) {
      caller.accept(Refusals.STARTING);
    } else if (request instanceof Request.Read || request instanceof Request.ClaimEvent) {
      admission.reads.submit(
          session, () -> toOwner(session, (Request.ToOwner) request, caller), caller);
    } else if (request instanceof Request.ToOwner toOwner) {
      toOwner(session, toOwner, caller);
    } else {
      toNode(session, request, caller);
    }
  }

  private void toNode(Session session, Request request, Consumer<Reply> caller) {
    if (request instanceof Request.Claim claim) {
      admission.reads.submit(session, () -> claims.claim(session, claim, caller), caller);
    } else if (request instanceof Request.Watch watch) {
      claims.watch(session, watch, caller);
    } else if (request instanceof Request.Locate locate) {
      caller.accept(owners.ownerOf(locate.group()));
    } else if (request instanceof Request.AwaitOwner await) {
      owners.await(await, caller);
    } else if (request instanceof Request.AwaitBusy await) {
      busy.await(await, caller);
    } else if (request instanceof Request.FetchMap fetch) {
      caller.accept(node.cachedMap().newsSince(fetch.knownVersion()));
    } else if (request instanceof Request.ReadClock) {
      caller.accept(new Reply.Count(node.nowMs()));
    } else if (request instanceof Request.Form form) {
      founding.form(form.shape(), caller);
    } else if (request instanceof Request.Salvage salvage) {
      founding.salvage(salvage.group(), caller);
    } else {
      caller.accept(new Reply.Description(reporter.report()));
    }
  }

  private void toOwner(Session session, Request.ToOwner request, Consumer<Reply> caller) {
    Replica replica = replicas.get(request.group());
    Leadership<StoredEntry> leadership = replica == null ? null : replica.raft.leadership();
    if (request.group() == ClusterMap.CONTROLLER && !(request instanceof Request.ToController)) {
      caller.accept(Refusals.invalid("the controller's group holds no events"));
    } else if (replica == null || leadership == null || !leadership.serving()) {
      caller.accept(owners.ownerOf(request.group()));
    } else if (Addressing.isForAnotherGroup(request, replica, node.map())) {
      caller.accept(Refusals.invalid("the event belongs to another group"));
    } else if (request instanceof Request.ToController order) {
      confirmed(leadership, request, caller, () -> controller.handle(order, caller));
    } else if (request instanceof Request.Read read) {
      confirmed(
          leadership,
          request,
          caller,
          () ->
              Reads.read(node, admission.reads, session, replica.events().queries(), read, caller));
    } else if (request instanceof Request.Bookkeeping question) {
      confirmed(
          leadership,
          request,
          caller,
          () -> caller.accept(BookkeepingHandler.answer(replica.events().queries(), question)));
    } else if (request instanceof Request.ClaimEvent claim) {
      // An owner that has been deposed would say of a waiting event that it isn't there.
      confirmed(
          leadership,
          request,
          caller,
          () -> {
            Office office = replicas.office(replica);
            if (office == null) {
              caller.accept(owners.ownerOf(claim.group()));
            } else {
              claims.claimEvent(session, office, claim, caller);
            }
          });
    } else {
      change(session, Objects.requireNonNull(replicas.office(replica)), request, caller);
    }
  }

  private void change(
      Session session, Office office, Request.ToOwner request, Consumer<Reply> caller) {
    if (request instanceof Request.Put put) {
      admission.put(session, office, put, caller);
    } else if (request instanceof Request.Compare compare) {
      admission.compare(session, office, compare, caller);
    } else if (request instanceof Request.Act act) {
      actions.act(office, act, caller);
    } else if (request instanceof Request.MarkIncomplete mark) {
      if (Long.compareUnsigned(mark.firstEvent(), mark.lastEvent()) > 0) {
        caller.accept(Refusals.invalid("the span ends before it starts"));
      } else if (!office.takesCommand()) {
        caller.accept(Refusals.NO_ROOM);
      } else {
        office.mark(
            new Command.MarkSpan(mark.run(), mark.firstEvent(), mark.lastEvent()), 0, caller);
      }
    }
  }

  /** Runs a read once a fresh round has shown that no newer owner can have changed anything. */
  private void confirmed(
      Leadership<StoredEntry> leadership,
      Request.ToOwner request,
      Consumer<Reply> caller,
      Runnable read) {
    leadership.confirmRead(
        stillOwner -> {
          if (stillOwner) {
            read.run();
          } else {
            caller.accept(owners.ownerOf(request.group()));
          }
        });
  }

  void onClosed(Link link) {
    Session session = sessions.remove(link);
    if (session != null) {
      session.close();
      claims.forget(session);
      admission.forget(session);
    }
  }

  void tick() {
    admission.tick();
  }

  /** Whether the trigger should pause because puts wait too long here. */
  boolean nearlyOverloaded() {
    return admission.warning.raised();
  }

  void answerBusyWatches() {
    busy.tick();
  }

  void admitWaitingPuts() {
    admission.admit();
  }

  void tendWorkers(Set<Long> neighbours) {
    claims.expireWatches();
    claims.shareWorkers(neighbours);
  }

  void onBacklog(long from, PeerMessage.Backlog backlog) {
    claims.referrals.onBacklog(from, backlog);
  }

  void flush() {
    claims.wakeWatchers();
    owners.answerDue();
    replies.flush();
  }

  /** Ends every call under way, with its outcome in doubt. */
  void closeAll() {
    List.copyOf(sessions.keySet()).forEach(Link::close);
  }
}
