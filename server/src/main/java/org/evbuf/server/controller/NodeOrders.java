package org.evbuf.server.controller;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.protocol.ClusterMap.Node;
import org.evbuf.protocol.GroupLogs;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.support.Refusals;
import org.jspecify.annotations.Nullable;

/** Decides on operators' orders to drain nodes, declare them lost, or take their zone out. */
final class NodeOrders {
  /** The date of a time out's end is only for people to read. */
  private static final int DATE_ERROR_MS = 10_000;

  private final ClusterMap map;
  private final NodeLiveness liveness;
  private final boolean forming;
  private final List<Node> changed;

  /** An order adds the records that it changes to {@code changed}, and a refused one adds none. */
  NodeOrders(ClusterMap map, NodeLiveness liveness, boolean forming, List<Node> changed) {
    this.map = map;
    this.liveness = liveness;
    this.forming = forming;
    this.changed = changed;
  }

  /** Returns the refusal, or null. */
  @Nullable Reply decide(Request.ToController request) {
    if (request instanceof Request.TakeOut out) {
      return takeOut(out.zone(), out.forMs());
    }
    List<Long> ids =
        request instanceof Request.Drain drain
            ? drain.nodes()
            : ((Request.DeclareLost) request).nodes();
    List<Node> nodes = nodes(node -> ids.contains(node.id()));
    if (nodes.isEmpty() || nodes.size() < Set.copyOf(ids).size()) {
      return Refusals.invalid("the cluster has no such node");
    }
    return request instanceof Request.Drain drain
        ? drain(nodes, drain.draining())
        : declareLost(nodes);
  }

  private @Nullable Reply drain(List<Node> nodes, boolean draining) {
    if (draining && forming) {
      return Refusals.invalid("the cluster is still forming, and needs all its nodes for that");
    } else if (!draining && nodes.stream().anyMatch(Node::lost)) {
      return Refusals.invalid("a node that was declared lost never holds replicas again");
    }
    List<Node> left =
        nodes(other -> !nodes.contains(other) && !other.draining() && liveness.present(other));
    long zonesLeft = zonesOf(left.stream());
    if (draining && zonesLeft < map.shape().replicas()) {
      return Refusals.invalid(
          "%d replicas need as many zones, and without %s there would be %d with a node up. Add a node first"
              .formatted(map.shape().replicas(), addressesOf(nodes), zonesLeft));
    } else if (draining && zonesOf(left.stream().filter(this::reports)) < map.shape().replicas()) {
      return listeningFor(left.stream().filter(node -> !reports(node)).toList());
    }
    return draining ? change(nodes, node -> node.drained(map.version())) : undoDrain(nodes);
  }

  /** It undoes the last drain of these nodes. One that an earlier drain took away may be gone. */
  private @Nullable Reply undoDrain(List<Node> nodes) {
    long last = nodes.stream().mapToLong(Node::drainedIn).max().orElseThrow();
    return change(nodes, node -> node.undrained(node.drainedIn() == last));
  }

  private static long zonesOf(Stream<Node> nodes) {
    return nodes.map(Node::zone).distinct().count();
  }

  private static Reply listeningFor(List<Node> unheard) {
    return new Reply.Busy(
        Answer.NO_MAJORITY, "the controller is new, and is listening for " + addressesOf(unheard));
  }

  /**
   * A majority of each of the nodes' groups must be up to hear of it. Those that haven't heard can
   * then never make a majority with the lost. Reports come a little late, so the client asks again.
   */
  private @Nullable Reply declareLost(List<Node> nodes) {
    List<Node> up = nodes.stream().filter(this::reports).toList();
    if (!up.isEmpty()) {
      return new Reply.Busy(
          Answer.INVALID, addressesOf(up) + " still reports to the controller. Drain it instead");
    }
    List<Node> unheard = nodes.stream().filter(liveness::present).toList();
    if (!unheard.isEmpty()) {
      return listeningFor(unheard);
    }
    Optional<Group> stopped = groupStoppedWithout(nodes);
    if (stopped.isPresent()) {
      return new Reply.Busy(
          Answer.INVALID,
          "%s has no majority up without %s. Start its other nodes, or salvage it"
              .formatted(nameOf(stopped.get()), addressesOf(nodes)));
    }
    return change(nodes, Node::declaredLost);
  }

  private @Nullable Reply takeOut(String zone, long forMs) {
    List<Node> nodes = nodes(node -> node.zone().equals(zone) && !node.retired());
    if (nodes.isEmpty()) {
      return Refusals.invalid("the cluster has no zone '" + zone + "'");
    } else if (forMs == 0) {
      nodes.stream().filter(Node::out).forEach(node -> liveness.onBroughtBack(node.id()));
      return change(nodes, Node::broughtBack);
    } else if (forming) {
      return Refusals.invalid("the cluster is still forming, and needs all its nodes for that");
    }
    Optional<Group> stopped = groupStoppedWithout(nodes).or(() -> moveStoppedWithout(nodes));
    if (stopped.isPresent()) {
      return new Reply.Busy(
          Answer.INVALID,
          "%s would lose its majority without zone %s%s"
              .formatted(
                  nameOf(stopped.get()),
                  zone,
                  stopped.get().settled() ? "" : " while its replicas are moving"));
    }
    List<Node> failed = failures(map, liveness, zone).toList();
    if (!failed.isEmpty()) {
      return Refusals.invalid(
          addressesOf(failed) + " is down, and its copies have yet to be rebuilt elsewhere");
    }
    long untilMs = liveness.nowMs() + forMs;
    long untilUptimeMs = liveness.uptimeMs() + forMs;
    return change(nodes, node -> node.takenOut(untilMs, untilUptimeMs));
  }

  /**
   * The records of the nodes whose time out has ended, at its deadline or by another failure, and
   * of those whose end has come to fall on another time of day.
   */
  static List<Node> followOutages(ClusterMap map, NodeLiveness liveness) {
    List<Node> out = map.nodes().stream().filter(Node::out).toList();
    Set<String> cutShort =
        out.stream()
            .map(Node::zone)
            .distinct()
            .filter(zone -> failures(map, liveness, zone).findAny().isPresent())
            .collect(Collectors.toSet());
    long nowMs = liveness.nowMs();
    long uptimeMs = liveness.uptimeMs();
    List<Node> changed = new ArrayList<>();
    for (Node node : out) {
      boolean counted = node.outUntilUptimeMs() != 0;
      long leftMs = counted ? node.outUntilUptimeMs() - uptimeMs : node.outUntilMs() - nowMs;
      if (cutShort.contains(node.zone()) || leftMs <= 0) {
        changed.add(node.broughtBack());
      } else if (!counted || Math.abs(nowMs + leftMs - node.outUntilMs()) > DATE_ERROR_MS) {
        changed.add(node.takenOut(nowMs + leftMs, uptimeMs + leftMs));
      }
    }
    return changed;
  }

  /** The dead nodes of other zones that still have a vote. */
  private static Stream<Node> failures(ClusterMap map, NodeLiveness liveness, String zone) {
    return map.nodes().stream()
        .filter(node -> !node.zone().equals(zone) && liveness.dead(node))
        .filter(
            node ->
                map.groups().stream()
                    .anyMatch(group -> group.members().voters().contains(node.id())));
  }

  /** The first group of the absent nodes in which the others' logs make no majority. */
  private Optional<Group> groupStoppedWithout(List<Node> absent) {
    Set<Long> absentIds = idsOf(absent);
    Set<Long> left = leftWithout(absentIds);
    GroupLogs logs = new GroupLogs(liveness.freshReports());
    return map.groups().stream()
        .filter(group -> logs.members(group).voters().stream().anyMatch(absentIds::contains))
        .filter(group -> !logs.hasMajority(group.id(), left::contains))
        .findFirst();
  }

  /** A group that is moving passes through memberships with both its old and its new voters. */
  private Optional<Group> moveStoppedWithout(List<Node> absent) {
    Set<Long> absentIds = idsOf(absent);
    Set<Long> left = leftWithout(absentIds);
    return map.groups().stream()
        .filter(
            group -> {
              List<Long> members = group.candidates();
              return members.stream().anyMatch(absentIds::contains)
                  && members.stream().filter(left::contains).count() <= members.size() / 2;
            })
        .findFirst();
  }

  private Set<Long> leftWithout(Set<Long> absent) {
    return idsOf(nodes(node -> !absent.contains(node.id()) && !node.out() && reports(node)));
  }

  private boolean reports(Node node) {
    return liveness.present(node) && liveness.fresh(node.id()) != null;
  }

  private @Nullable Reply change(List<Node> nodes, UnaryOperator<Node> how) {
    nodes.stream().filter(node -> !how.apply(node).equals(node)).map(how).forEach(changed::add);
    return null;
  }

  private List<Node> nodes(Predicate<Node> which) {
    return map.nodes().stream().filter(which).toList();
  }

  private static Set<Long> idsOf(List<Node> nodes) {
    return nodes.stream().map(Node::id).collect(Collectors.toSet());
  }

  private static String addressesOf(List<Node> nodes) {
    return nodes.get(0).address()
        + (nodes.size() > 1 ? " and " + (nodes.size() - 1) + " more" : "");
  }

  private static String nameOf(Group group) {
    return group.id() == ClusterMap.CONTROLLER ? "the controller" : "group " + group.id();
  }
}
