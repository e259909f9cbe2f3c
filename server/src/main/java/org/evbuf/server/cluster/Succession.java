package org.evbuf.server.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.maintenance.Checkpointer;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.support.Cadence;
import org.evbuf.server.support.Refusals;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes this node the heir of a group that has lost its majority, on an operator's order.
 *
 * <p>Heirs may know nothing of each other, so something else must order them. The controller's heir
 * begins a {@link org.evbuf.protocol.Lineage}. Any other is first named in the map, with a
 * generation above that of each earlier heir.
 */
public final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

  /** How long an order waits for the controller to name the heir. */
  private static final long PATIENCE_MS = 3_000;

  /** And then to be recorded. Only the caller's own deadline should end that sooner. */
  private static final long RECORDING_MS = 120_000;

  private static final Reply NO_CONTROLLER =
      new Reply.Busy(
          Answer.NO_MAJORITY,
          "the controller doesn't answer this node, and must record the salvage. Give it a majority,"
              + " or salvage it first");

  private final LongSupplier clockMs;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Replicas replicas;
  private final Checkpointer checkpointer;
  private final ControllerClient controller;
  private final LineageSeals seals;
  private final long startMs;
  private final Map<Integer, Long> askingSinceMs = new HashMap<>();
  private final Map<Integer, Order> orders = new TreeMap<>();
  private final Cadence resends = new Cadence(Cadence.RESEND_MS);

  /** A salvage under way. */
  private final class Order {
    final ClusterMap.Heir heir;
    final List<Long> survivors;
    long untilMs = clockMs.getAsLong() + PATIENCE_MS;

    /** For the controller: the other survivors that have yet to save the new map. */
    final List<ClusterMap.Node> unsaved = new ArrayList<>();

    @Nullable Consumer<Reply> caller;
    boolean begun;
    boolean durable;

    Order(long generation, List<Long> survivors, Consumer<Reply> caller) {
      heir = new ClusterMap.Heir(peers.selfId(), generation);
      this.survivors = survivors;
      this.caller = caller;
    }

    void answer(Reply reply) {
      if (caller != null) {
        caller.accept(reply);
        caller = null;
      }
    }
  }

  public Succession(
      LongSupplier clockMs,
      MapMachine cachedMap,
      PeerTable peers,
      Replicas replicas,
      Checkpointer checkpointer,
      ControllerClient controller,
      LineageSeals seals) {
    this.clockMs = clockMs;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.replicas = replicas;
    this.checkpointer = checkpointer;
    this.controller = controller;
    this.seals = seals;
    startMs = clockMs.getAsLong();
  }

  public void salvageController(Request.SalvageController request, Consumer<Reply> caller) {
    ClusterMap newest;
    try {
      newest = ClusterMap.CODEC.decode(request.newestMap());
    } catch (MalformedException e) {
      caller.accept(Refusals.invalid("the order's map can't be read: " + e.getMessage()));
      return;
    }
    // An older client's map may lack runs, and parts of the other records.
    Reply refusal =
        Codec.levelOf(request.newestMap()[0]) < newest.level()
            ? Refusals.invalid("this client lacks level " + newest.level() + ". Upgrade it")
            : refusalToSalvageWith(newest, request.voteless());
    if (refusal != null) {
      caller.accept(refusal);
    } else {
      cachedMap.adopt(newest);
      Order order = new Order(nextGeneration(ClusterMap.CONTROLLER), List.of(), caller);
      request.survivors().stream()
          .filter(node -> node.id() != peers.selfId() && !cachedMap.isLost(node.id()))
          .forEach(order.unsaved::add);
      replace(ClusterMap.CONTROLLER, order);
      replicas
          .controller()
          .beginLineage(
              order.heir.generation(),
              request.survivors(),
              seals.nextId(cachedMap.map(), request.timeOfDayMs()));
      onBegun(ClusterMap.CONTROLLER, order);
    }
  }

  private @Nullable Reply refusalToSalvageWith(ClusterMap newest, List<Long> voteless) {
    if (newest.clusterId() != cachedMap.map().clusterId()) {
      return Refusals.invalid("the order's map is of another cluster");
    }
    return newest.lineage().id() > cachedMap.map().lineage().id()
        ? Refusals.FORMER_LINEAGE
        : refusalToSalvage(ClusterMap.CONTROLLER, voteless);
  }

  public void salvage(Request.Salvage request, Consumer<Reply> caller) {
    int group = request.group();
    Reply refusal =
        group == ClusterMap.CONTROLLER
            ? Refusals.invalid("the controller's group holds no events")
            : refusalToSalvage(group, request.voteless());
    if (refusal != null || !controller.confirmed()) {
      caller.accept(refusal != null ? refusal : NO_CONTROLLER);
    } else {
      List<Long> survivors =
          Stream.concat(Stream.of(peers.selfId()), request.holders().stream()).distinct().toList();
      replace(group, new Order(nextGeneration(group), survivors, caller));
      resends.hasten();
    }
  }

  private void replace(int group, Order order) {
    Order earlier = orders.put(group, order);
    if (earlier != null) {
      earlier.answer(new Reply.InDoubt());
    }
  }

  private @Nullable Reply refusalToSalvage(int group, List<Long> voteless) {
    ClusterMap.Group record = group < 0 ? null : cachedMap.group(group);
    if (record == null) {
      return Refusals.invalid("the cluster has no group " + group);
    }
    Replica replica = replicas.getOrBlank(group);
    Membership members = replica.blank() ? record.members() : replica.members();
    LongPredicate votes =
        voter ->
            (voter == peers.selfId() || peers.live(voter))
                && !voteless.contains(voter)
                && !replica.rollbackGuard().diverged(voter);
    boolean electable = members.voters().contains(peers.selfId()) && members.isQuorum(votes);
    boolean diverged = replica.rollbackGuard().trust() == NodeReport.Trust.DIVERGED;
    if (replica.installing() || clockMs.getAsLong() - startMs < PeerTable.LISTEN_MS) {
      return Refusals.STARTING;
    } else if (replica.blank()
        && members.voters().stream().filter(peers::live).anyMatch(votes::test)) {
      return Refusals.invalid(
          "this node has nothing of group " + group + ", and a node that may have answers");
    } else if (replica.blank() && !askedLongEnough(group, members)) {
      return new Reply.Busy(Answer.NO_MAJORITY, "the node is looking for the group's replicas");
    } else if (replica.leader() != 0 || (!replica.blank() && !diverged && electable)) {
      return Refusals.invalid("group " + group + " has a majority, so there is nothing to give up");
    } else if (nextGeneration(group) > Generation.LAST) {
      return Refusals.invalid(
          "group "
              + group
              + " has been salvaged too often: dump its nodes, and form a new cluster");
    }
    return null;
  }

  /**
   * A node outside a group isn't in touch with its voters, so their silence means nothing until it
   * has asked.
   */
  private boolean askedLongEnough(int group, Membership members) {
    long nowMs = clockMs.getAsLong();
    members
        .voters()
        .forEach(voter -> peers.send(voter, new PeerMessage.WantMap(cachedMap.map().version())));
    askingSinceMs.values().removeIf(sinceMs -> nowMs - sinceMs > PeerTable.LISTEN_MS);
    return nowMs - askingSinceMs.computeIfAbsent(group, first -> nowMs) >= PeerTable.LIVE_MS;
  }

  private long nextGeneration(int group) {
    ClusterMap map = cachedMap.map();
    ClusterMap.Group record = map.groups().get(group);
    return Generation.ofSalvage(
        Math.max(Generation.ofTerm(replicas.getOrBlank(group).term()), record.lastGeneration()),
        peers.selfId(),
        record.members().all(),
        map.nodes().stream().map(ClusterMap.Node::id).toList());
  }

  private void onBegun(int group, Order order) {
    LOG.warn("giving up the lost replicas of group {}, on an operator's order", group);
    replicas.relist();
    order.begun = true;
    order.untilMs = clockMs.getAsLong() + RECORDING_MS;
    checkpointer.request(() -> order.durable = true);
  }

  public void tick() {
    boolean resend = !orders.isEmpty() && resends.take(clockMs.getAsLong());
    orders.entrySet().removeIf(each -> advance(each.getKey(), each.getValue(), resend));
  }

  /** Says whether the order is over. */
  private boolean advance(int group, Order order, boolean resend) {
    ClusterMap.Group record = cachedMap.map().groups().get(group);
    boolean late = clockMs.getAsLong() >= order.untilMs;
    if (!order.begun) {
      return awaitNaming(record, order, resend, late);
    } else if (!order.durable) {
      return false;
    } else if (record.members().generation() >= order.heir.generation()
        && order.unsaved.isEmpty()) {
      order.answer(
          new Reply.Gaps(
              replicas.get(group) instanceof EventReplica heir
                  ? heir.events().lastSalvage().listedGaps(cachedMap.map())
                  : List.of()));
      return true;
    } else if (late) {
      String laggard = order.unsaved.isEmpty() ? "the controller" : order.unsaved.get(0).address();
      order.answer(
          new Reply.Refused(
              Answer.UNKNOWN, "the heir has begun, but " + laggard + " has yet to record that"));
    } else if (resend) {
      order.unsaved.forEach(
          node ->
              peers.sendNow(node.id(), node.address(), false, List.of(new PeerMessage.SaveMap())));
    }
    return late;
  }

  /** The naming ends the group's earlier generations, so the heir follows it however late it is. */
  private boolean awaitNaming(ClusterMap.Group record, Order order, boolean resend, boolean late) {
    Replica replica = replicas.getOrBlank(record.id());
    if (record.heir().filter(order.heir::equals).isPresent()
        && Generation.ofTerm(replica.term()) <= order.heir.generation()) {
      if (!replica.installing()) {
        replica.salvage(order.heir.generation(), order.survivors);
        onBegun(record.id(), order);
      }
    } else if (record.lastGeneration() >= order.heir.generation()) {
      order.answer(new Reply.Busy(Answer.NO_MAJORITY, "the map has named another heir meanwhile"));
      return true;
    } else if (late) {
      order.answer(new Reply.InDoubt());
    } else if (resend) {
      controller.tell(new PeerMessage.NameHeir(record.id(), order.heir));
    }
    return false;
  }

  /** The message has passed the fence, so this node has the heir's lineage. */
  public void onSaveMap(long heir) {
    checkpointer.request(() -> peers.send(heir, new PeerMessage.MapSaved()));
  }

  public void onMapSaved(long survivor) {
    Order order = orders.get(ClusterMap.CONTROLLER);
    if (order != null) {
      order.unsaved.removeIf(node -> node.id() == survivor);
    }
  }
}
