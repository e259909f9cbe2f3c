package org.evbuf.protocol;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Which cluster a new client or an empty node follows: the one that most of its seeds are in. A
 * machine that was off while the cluster was formed anew still answers for the old one.
 */
public final class SeedVote {
  private SeedVote() {}

  /**
   * The newest map of the cluster that leads, unless the seeds that are awaited could undo its
   * lead.
   *
   * @param maps one from each seed that has answered; a seed in no cluster has no vote
   */
  public static Optional<ClusterMap> winner(Collection<ClusterMap> maps, int awaited) {
    List<List<ClusterMap>> ranked =
        maps.stream()
            .filter(map -> map.clusterId() != 0)
            .collect(Collectors.groupingBy(ClusterMap::clusterId))
            .values()
            .stream()
            .sorted(Comparator.comparingInt(votes -> -votes.size()))
            .toList();
    int rival = ranked.size() > 1 ? ranked.get(1).size() : 0;
    return ranked.isEmpty() || ranked.get(0).size() <= rival + awaited
        ? Optional.empty()
        : ranked.get(0).stream().reduce((one, other) -> other.supersedes(one) ? other : one);
  }
}
