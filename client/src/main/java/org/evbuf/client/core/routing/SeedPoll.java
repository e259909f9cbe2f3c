package org.evbuf.client.core.routing;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.core.rpc.NodeConnection;
import org.evbuf.client.core.rpc.QueryHandler;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.SeedVote;

/** Asks all seeds for their maps, to find a client's first. */
final class SeedPoll {
  private final List<NodeConnection> seeds;
  private final MapCache cache;
  private final Runnable onMap;
  private final BiConsumer<Answer, String> onNoMap;
  private final Map<NodeConnection, MapIndex> maps = new LinkedHashMap<>();
  private final Set<NodeConnection> asked = new HashSet<>();

  SeedPoll(
      List<NodeConnection> seeds,
      MapCache cache,
      Runnable onMap,
      BiConsumer<Answer, String> onNoMap) {
    this.seeds = seeds;
    this.cache = cache;
    this.onMap = onMap;
    this.onNoMap = onNoMap;
  }

  /** Asks each seed that has no vote yet, or all again while they disagree. */
  void ask() {
    boolean again = disagreement().isPresent();
    for (NodeConnection seed : seeds) {
      if ((again || !maps.containsKey(seed)) && seed.mayTry() && asked.add(seed)) {
        seed.send(new Request.FetchMap(0), new Fetch(seed));
      }
    }
  }

  /** One frozen seed could at most bring about a tie, and is waited for only briefly. */
  Optional<MapIndex> winner() {
    List<NodeConnection> open =
        asked.stream().filter(seed -> !maps.containsKey(seed) && seed.awaited()).toList();
    boolean frozen = open.stream().anyMatch(NodeConnection::seemsFrozen);
    int awaited = open.size() - (frozen ? 1 : 0);
    return SeedVote.winner(maps.values().stream().map(index -> index.map).toList(), awaited)
        .flatMap(map -> maps.values().stream().filter(index -> index.map.equals(map)).findFirst());
  }

  /** Whether a seed has yet to answer, and may still do so soon. */
  boolean awaitsAny() {
    return asked.stream()
        .anyMatch(seed -> !maps.containsKey(seed) && seed.awaited() && !seed.seemsFrozen());
  }

  Collection<MapIndex> answers() {
    return maps.values();
  }

  /** Any call of a later lineage stops a node from serving its own. */
  void warnThoseBefore(ClusterMap adopted) {
    maps.forEach(
        (seed, index) -> {
          if (index.map.clusterId() == adopted.clusterId()
              && index.map.lineage().id() < adopted.lineage().id()) {
            seed.probe();
          }
        });
  }

  List<NodeConnection> votersFor(long clusterId) {
    return maps.entrySet().stream()
        .filter(vote -> vote.getValue().map.clusterId() == clusterId)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Why there is no winner, if the seeds disagree. */
  Optional<String> disagreement() {
    List<String> votes =
        maps.entrySet().stream()
            .map(
                vote ->
                    vote.getKey().address
                        + " is in "
                        + ClusterMap.nameOf(vote.getValue().map.clusterId()))
            .toList();
    long clusters =
        maps.values().stream()
            .map(index -> index.map)
            .map(ClusterMap::clusterId)
            .distinct()
            .count();
    return clusters > 1 ? Optional.of(String.join(", ", votes)) : Optional.empty();
  }

  /** Lets go of the maps. */
  void end() {
    maps.clear();
  }

  private final class Fetch extends QueryHandler {
    Fetch(NodeConnection seed) {
      super(seed);
    }

    @Override
    public void onAnswer(Reply reply) {
      if (reply instanceof Reply.Done) {
        onFailure(Answer.NO_MAJORITY, connection.address + " " + ClusterStatus.NOT_JOINED);
      } else {
        MapIndex index = cache.decode(RetryingCall.expect(Reply.Map.class, reply).encoded());
        asked.remove(connection);
        maps.put(connection, index);
        onMap.run();
      }
    }

    @Override
    public void onFailure(Answer answer, String why) {
      asked.remove(connection);
      maps.remove(connection);
      onNoMap.accept(answer, why);
    }
  }
}
