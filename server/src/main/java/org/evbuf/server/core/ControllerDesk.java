package org.evbuf.server.core;

import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.controller.Orders;
import org.evbuf.server.controller.Planner;
import org.evbuf.server.controller.Roster;
import org.jspecify.annotations.Nullable;

/**
 * The controller, on the node that owns its group: hears reports, takes orders, and commits and
 * spreads edits.
 */
final class ControllerDesk {
  private static final long PLAN_MS = 1000;
  private static final long SOON_MS = 50;

  private static final int MAX_ORDERS_PER_EDIT = 64;

  /** An edit must fit a log entry, and a run's record can be large. */
  private static final int MAX_ORDER_BYTES_PER_EDIT = 16 << 10;

  private static final Reply NO_ROOM =
      new Reply.Busy(Answer.NO_MAJORITY, "the controller's disk is full");

  private record Order(Request.ToController request, Consumer<Reply> caller) {}

  /** Orders wait here while an edit commits, and then share the next. */
  private final Deque<Order> waiting = new ArrayDeque<>();

  private final Shared node;
  private final Replicas replicas;
  private final RunRecorder recorder;
  private @Nullable Roster roster;
  private long term;
  private boolean editing;
  private long plannedMs;
  private boolean planSoon;

  ControllerDesk(Shared node, Replicas replicas, RunRecorder recorder) {
    this.recorder = recorder;
    this.node = node;
    this.replicas = replicas;
  }

  private Replica replica() {
    return replicas.getOrBlank(ClusterMap.CONTROLLER);
  }

  private MapMachine records() {
    return (MapMachine) replica().machine();
  }

  /** The roster of the present term, or null if this node isn't serving as the controller. */
  private @Nullable Roster roster() {
    if (!replica().serving()) {
      return null;
    }
    if (roster == null || term != replica().raft.term()) {
      term = replica().raft.term();
      roster = new Roster(node.clockMs());
      editing = false;
    }
    return roster;
  }

  /** The controller's owner, if this node is in its group and knows it; otherwise 0. */
  long owner() {
    return replica().raft.leader();
  }

  /** Every node's last report, if this node is serving as the controller. */
  List<Reply.Heard> reports() {
    Roster current = roster();
    return current == null ? List.of() : current.reports();
  }

  void tick() {
    recorder.tick(replica());
    Roster current = roster();
    if (current != null) {
      current.tick();
    }
    editNext();
  }

  /** Plans if that is due, and otherwise takes the waiting orders, so neither starves the other. */
  private void editNext() {
    Roster current = roster();
    if (current == null || !node.space().fitsControl()) {
      while (!waiting.isEmpty()) {
        waiting.remove().caller.accept(current == null ? Refusals.CHANGING_OWNER : NO_ROOM);
      }
      return;
    }
    if (!editing && node.nowMs() - plannedMs >= (planSoon ? soonMs() : PLAN_MS)) {
      plannedMs = node.nowMs();
      MapEdit edit = Planner.plan(records().map(), current);
      planSoon = !edit.isEmpty();
      if (planSoon) {
        commit(edit, reply -> {});
      }
    }
    while (!editing && !waiting.isEmpty()) {
      takeOrders(current);
    }
  }

  /** Each edit costs every node some work, so a larger cluster makes fewer and larger ones. */
  private long soonMs() {
    return Math.min(PLAN_MS / 4, SOON_MS + records().map().nodes().size() / 2);
  }

  void onReport(NodeReport report) {
    Roster current = roster();
    if (current != null) {
      current.hear(report);
      planSoon |= Planner.isNews(records().map(), report);
    }
  }

  /** Says whether this node is the controller, and so has dealt with the request. */
  boolean onAskToRejoin(PeerMessage.AskToRejoin ask) {
    Roster current = roster();
    if (current != null) {
      current.castOut(ask.node());
      if (current.canDoWithout(records().map(), ask.node())) {
        node.peers().sendNow(ask.node(), ask.address(), false, List.of(new PeerMessage.Rejoin()));
      }
    }
    return current != null;
  }

  /** Handles a request, once a round has confirmed that this node is the controller. */
  void handle(Request.ToController request, Consumer<Reply> caller) {
    Roster current = roster();
    if (current == null) {
      caller.accept(Refusals.CHANGING_OWNER);
      return;
    }
    if (request instanceof Request.Status) {
      caller.accept(new Reply.Reports(node.self(), records().map().version(), current.reports()));
    } else if (request instanceof Request.FetchLatestMap fetch) {
      caller.accept(records().newsSince(fetch.knownVersion()));
    } else if (request instanceof Request.ReportRefusals refusals) {
      recorder.add(refusals.report(), caller);
    } else if (request instanceof Request.Summarise asked) {
      caller.accept(records().summarise(asked.run()));
    } else {
      waiting.add(new Order(request, caller));
      editNext();
    }
  }

  private void takeOrders(Roster current) {
    Orders orders = new Orders(records().map(), current);
    List<Consumer<Reply>> answers = new ArrayList<>();
    while (!waiting.isEmpty()
        && answers.size() < MAX_ORDERS_PER_EDIT
        && MapEdit.CODEC.size(orders.edit()) < MAX_ORDER_BYTES_PER_EDIT) {
      Order order = waiting.remove();
      Reply decided = orders.decide(order.request);
      answers.add(
          outcome -> order.caller.accept(outcome instanceof Reply.Done ? orMap(decided) : outcome));
    }
    Consumer<Reply> answerAll = outcome -> answers.forEach(answer -> answer.accept(outcome));
    if (orders.edit().isEmpty()) {
      answerAll.accept(new Reply.Done());
    } else {
      commit(orders.edit(), answerAll);
    }
  }

  private Reply orMap(@Nullable Reply decided) {
    return decided != null ? decided : new Reply.Map(records().encoded());
  }

  private void commit(MapEdit edit, Consumer<Reply> then) {
    editing = true;
    if (!edit.runs().isEmpty()) {
      recorder.update(replica());
    }
    replica()
        .propose(
            MapEdit.CODEC,
            edit,
            Unpooled.EMPTY_BUFFER,
            outcome -> {
              editing = false;
              then.accept(outcome);
              if (outcome instanceof Reply.Done) {
                spread(edit);
                editNext();
              }
            });
  }

  /** A node that misses an edit sees a newer version in some peer's packet, and asks that peer. */
  private void spread(MapEdit edit) {
    PeerMessage message = new PeerMessage.MapEdits(List.of(MapEdit.CODEC.encode(edit)));
    for (ClusterMap.Node each : records().map().nodes()) {
      if (each.id() != node.self() && node.peers().heardWithin(each.id(), 3 * PLAN_MS)) {
        node.peers().sendBulk(each.id(), message);
      }
    }
  }
}
