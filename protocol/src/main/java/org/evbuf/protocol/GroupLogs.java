package org.evbuf.protocol;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * What the logs of some nodes say of their groups. The map hears of a group's members only from its
 * owner, so it is wrong about them just when a group has stopped in the middle of a change.
 */
public final class GroupLogs {
  /** In Raft's order, the newest last. */
  public static final Comparator<Log> BY_END =
      Comparator.<Log>comparingLong(log -> log.replica.term())
          .thenComparingLong(log -> log.replica.lastIndex());

  public record Log(NodeReport node, NodeReport.Replica replica) {}

  private final Map<Integer, List<Log>> byGroup = new HashMap<>();

  public GroupLogs(Collection<NodeReport> reports) {
    for (NodeReport report : reports) {
      for (NodeReport.Replica replica : report.replicas()) {
        byGroup
            .computeIfAbsent(replica.group(), group -> new ArrayList<>())
            .add(new Log(report, replica));
      }
    }
  }

  /** Without the blank ones, which only vote. */
  public List<Log> of(int group) {
    return withBlank(group).filter(log -> log.replica.lastIndex() > 0).toList();
  }

  /** With those that a salvage has outdated, which have events but no log. */
  public List<Log> holding(int group) {
    return withBlank(group)
        .filter(log -> log.replica.lastIndex() > 0 || log.replica.salvage().outdated())
        .toList();
  }

  private Stream<Log> withBlank(int group) {
    return byGroup.getOrDefault(group, List.of()).stream();
  }

  /** Those of the newest log, unless the map knows of later ones. */
  public Membership members(ClusterMap.Group group) {
    return of(group.id()).stream()
        .max(BY_END)
        .map(log -> log.replica.members())
        .filter(members -> members.index() >= group.members().index())
        .orElse(group.members());
  }

  /** Whether these nodes can elect an owner among themselves. */
  public boolean hasMajority(int group) {
    return hasMajority(group, node -> true);
  }

  /** The same for some of them. A candidate goes by its own log, and loses to any newer one. */
  public boolean hasMajority(int group, LongPredicate among) {
    List<Log> voting =
        withBlank(group)
            .filter(log -> among.test(log.node.id()))
            .filter(log -> log.replica.trust() != NodeReport.Trust.DIVERGED)
            .toList();
    return voting.stream().anyMatch(candidate -> wins(candidate, voting));
  }

  private static boolean wins(Log candidate, List<Log> voting) {
    Membership members = candidate.replica.members();
    return members.voters().contains(candidate.node.id())
        && members.isQuorum(
            voter ->
                voting.stream()
                    .anyMatch(
                        log -> log.node.id() == voter && BY_END.compare(log, candidate) <= 0));
  }
}
