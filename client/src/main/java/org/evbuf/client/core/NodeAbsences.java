package org.evbuf.client.core;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.ClusterStatus.Cause;
import org.evbuf.client.ClusterStatus.Unheard;
import org.evbuf.client.EvbufException;
import org.evbuf.client.core.routing.Router;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.ConnectionPool;
import org.evbuf.client.core.rpc.DeadlineTimer;
import org.evbuf.client.core.rpc.Futures;
import org.evbuf.client.core.rpc.NodeCall;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.client.core.rpc.SingleCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.GroupLogs;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/** The steps of declaring nodes lost, and of taking a zone out, that go past the controller. */
final class NodeAbsences {
  private static final int RETRY_MS = 100;

  /** Nodes report once a second. */
  private static final int SILENT_MS = 2_000;

  /** A status is held up this long by a machine that doesn't answer. */
  private static final int PROBE_MS = 300;

  /** Nodes report once a second. */
  private static final long FRESH_MS = 3_000;

  private final ClientContext context;
  private final ConnectionPool connections;
  private final Router router;

  NodeAbsences(ClientContext context, ConnectionPool connections, Router router) {
    this.context = context;
    this.connections = connections;
    this.router = router;
  }

  /** The controller hears no node that is starting, cut off from it, or of another release. */
  CompletableFuture<List<Void>> requireGone(ClusterMap map, List<Long> nodes, long deadlineMs) {
    return Futures.all(
        nodes.stream()
            .flatMap(id -> map.node(id).stream())
            .filter(node -> !node.lost())
            .map(
                node ->
                    Presence.at(node.address(), map.clusterId(), context, connections, deadlineMs)
                        .thenAccept(presence -> requireGone(node, presence))));
  }

  private static void requireGone(ClusterMap.Node node, Presence presence) {
    if (presence instanceof Presence.Refusing refusing) {
      throw new EvbufException(
          Answer.INVALID,
          "a node that answers is not lost. Stop it first (%s)".formatted(refusing.words()));
    } else if (presence instanceof Presence.Described found
        && found.description().report().id() == node.id()) {
      throw new EvbufException(
          Answer.INVALID, node.address() + " still reports. Drain it instead, or stop it");
    }
  }

  /**
   * Has a silent controller stop waiting for the nodes, so that it can put their loss in the map.
   */
  CompletableFuture<ClusterMap> endingControllersWait(
      ClusterMap known, List<Long> nodes, CompletableFuture<ClusterMap> recorded) {
    // Not awaited, as some may be dead: the controller's answer shows whether enough were reached.
    // It goes to all, since a map that no controller confirms may name the wrong members.
    known.nodes().stream()
        .filter(node -> !nodes.contains(node.id()) && !node.retired())
        .forEach(member -> tell(member, new Request.EndControllersWait(nodes), recorded, () -> {}));
    return Futures.after("the controller may have stopped waiting for the nodes", recorded);
  }

  /** Ends once a majority of each of the nodes' groups has the loss on its disk. */
  CompletableFuture<Void> confirm(
      ClusterMap map, ClusterStatus status, List<Long> nodes, long deadlineMs) {
    GroupLogs logs =
        new GroupLogs(
            status.nodes().stream()
                .filter(heard -> heard.ageMs() <= FRESH_MS && !nodes.contains(heard.report().id()))
                .map(Reply.Heard::report)
                .toList());
    List<ClusterMap.Group> groups =
        map.groups().stream()
            .filter(group -> logs.members(group).voters().stream().anyMatch(nodes::contains))
            .toList();
    Set<Long> confirmed = new HashSet<>();
    CompletableFuture<Void> result = new CompletableFuture<>();
    Runnable count =
        () -> {
          if (groups.stream()
              .allMatch(group -> logs.hasMajority(group.id(), confirmed::contains))) {
            result.complete(null);
          }
        };
    count.run();
    groups.stream()
        .flatMap(group -> logs.of(group.id()).stream())
        .map(log -> log.node().id())
        .distinct()
        .flatMap(voter -> map.node(voter).stream())
        .forEach(
            voter ->
                tell(
                    voter,
                    new Request.ConfirmLost(nodes),
                    result,
                    () -> {
                      confirmed.add(voter.id());
                      count.run();
                    }));
    context.deadlines.add(new Deadline(deadlineMs, result));
    return result;
  }

  private record Deadline(long atMs, CompletableFuture<Void> result) implements DeadlineTimer.Task {
    @Override
    public boolean sweep(long nowMs) {
      if (nowMs >= atMs) {
        close();
      }
      return !result.isDone();
    }

    @Override
    public void close() {
      result.completeExceptionally(
          new EvbufException(
              Answer.UNKNOWN,
              "the controller has recorded the loss, but too few nodes have saved it"));
    }
  }

  /** A link to a node that has just restarted may be stale, so it tries until {@code step} ends. */
  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are handled here.
  private void tell(
      ClusterMap.Node node, Request request, CompletableFuture<?> step, Runnable onDone) {
    if (step.isDone() || context.closed()) {
      return;
    }
    Function<Reply, Reply.Done> reader = reply -> RetryingCall.expect(Reply.Done.class, reply);
    SingleCall<Reply.Done> call =
        request instanceof Request.Order order
            ? SingleCall.order(context, order, context.deadlineMs(), reader)
            : SingleCall.query(request, context.deadlineMs(), reader);
    NodeCall.start(context, connections.at(node.address()), call)
        .whenComplete(
            (done, failure) -> {
              if (failure == null) {
                onDone.run();
              } else {
                context.loop.schedule(RETRY_MS, () -> tell(node, request, step, onDone));
              }
            });
  }

  /**
   * A node may run and not report, so each silent one is asked. After a salvage, so are those that
   * were drained or declared lost, as they may have the only copies of events.
   */
  CompletableFuture<ClusterStatus> withUnheard(ClusterStatus status, long deadlineMs) {
    long untilMs =
        Math.min(deadlineMs, context.nowMs() + Math.min(PROBE_MS, context.timeoutMs() / 8));
    Set<String> reporting =
        status.nodes().stream()
            .filter(heard -> heard.ageMs() < SILENT_MS)
            .map(heard -> heard.report().address())
            .collect(Collectors.toSet());
    boolean salvaged =
        status.map().groups().stream().anyMatch(group -> group.members().generation() != 0);
    return Futures.all(
            status.map().nodes().stream()
                .filter(node -> salvaged || !node.retired())
                .filter(node -> !reporting.contains(node.address()))
                .map(ClusterMap.Node::address)
                .distinct()
                .map(address -> probe(address, status, untilMs)))
        .thenApply(
            found ->
                new ClusterStatus(
                    status.map(),
                    status.controller(),
                    status.nodes(),
                    found.stream().flatMap(Optional::stream).toList()));
  }

  private CompletableFuture<Optional<Unheard>> probe(
      String address, ClusterStatus status, long deadlineMs) {
    SingleCall<NodeReport> call =
        SingleCall.query(
            new Request.Describe(),
            deadlineMs,
            reply -> RetryingCall.expect(Reply.Description.class, reply).report());
    return NodeCall.start(context, connections.at(address), call)
        .handle(
            (report, failure) -> {
              if (failure == null) {
                boolean cutOff =
                    status.controller() != 0 && status.map().node(report.id()).isPresent();
                return cutOff
                    ? Optional.of(new Unheard(address, Cause.CUT_OFF, ""))
                    : Optional.empty();
              } else if (EvbufException.of(failure).answer() == Answer.DAMAGED) {
                return Optional.of(
                    new Unheard(
                        address,
                        Cause.UNTRUSTED,
                        String.valueOf(EvbufException.of(failure).getMessage())));
              }
              return connections
                  .denialAt(address)
                  .map(reason -> new Unheard(address, Cause.INCOMPATIBLE, reason));
            });
  }

  /** Asks the owner of each group that has a member in the zone. */
  CompletableFuture<List<Integer>> groupsNeeding(ClusterMap map, String zone, long deadlineMs) {
    Set<Long> out =
        map.nodes().stream()
            .filter(node -> node.out() && node.zone().equals(zone))
            .map(ClusterMap.Node::id)
            .collect(Collectors.toSet());
    if (out.isEmpty()) {
      throw new EvbufException(
          Answer.INVALID,
          "zone '" + zone + "' is not out. Its time may have run out, or another node has failed");
    }
    return Futures.all(
            map.groups().stream()
                .filter(group -> group.candidates().stream().anyMatch(out::contains))
                .map(group -> ifNeeding(group.id(), map.version(), deadlineMs)))
        .thenApply(groups -> groups.stream().flatMap(List::stream).toList());
  }

  private CompletableFuture<List<Integer>> ifNeeding(int group, long mapVersion, long deadlineMs) {
    return router.ask(
        group,
        SingleCall.query(
            new Request.AskIfOutNeeded(group, mapVersion),
            deadlineMs,
            reply ->
                RetryingCall.expect(Reply.Count.class, reply).count() > 0
                    ? List.of(group)
                    : List.of()));
  }
}
