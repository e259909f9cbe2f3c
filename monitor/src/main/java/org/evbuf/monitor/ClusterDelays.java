package org.evbuf.monitor;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Delays;
import org.evbuf.protocol.ElectionStages;
import org.evbuf.protocol.PutStages;
import org.evbuf.protocol.SlowPut;

/**
 * What has lately been slow in a cluster, as its nodes recall it.
 *
 * @param puts the slowest first
 * @param elections the newest first
 * @param silentNodes the addresses of those that didn't answer
 */
public record ClusterDelays(
    List<Put> puts, List<Election> elections, TurnTimes turnCpuMs, List<String> silentNodes) {
  /**
   * A {@link SlowPut} as its owner, {@code node}, saw it. It was sent {@code sentMs} after it was
   * made.
   */
  public record Put(
      String sentence,
      String node,
      long madeMs,
      int tookMs,
      long run,
      int group,
      int fragments,
      String client,
      int sentMs,
      PutStages stages) {
    static Put of(SlowPut put, String node, ClusterMap map) {
      return new Put(
          ClusterDelays.sentence(put, map),
          node,
          put.madeMs(),
          put.tookMs(),
          put.run(),
          put.group(),
          put.fragments(),
          put.client(),
          put.steps().get(0).atMs(),
          put.stages().orElseThrow());
    }
  }

  public record Election(String sentence, String node, ElectionStages stages) {}

  /** Asks every node at once, and keeps at most so many puts and elections. */
  public static ClusterDelays ask(Admin admin, int most) {
    ClusterMap map = admin.map().join();
    Map<String, CompletableFuture<Delays>> calls = new LinkedHashMap<>();
    map.nodes().forEach(node -> calls.computeIfAbsent(node.address(), admin::delays));
    Map<String, Delays> answers = new LinkedHashMap<>();
    List<String> silent = new ArrayList<>();
    calls.forEach(
        (address, call) -> {
          try {
            answers.put(address, call.join());
          } catch (CompletionException unanswered) {
            if (EvbufException.of(unanswered).answer() == Answer.DENIED) {
              throw unanswered;
            }
            silent.add(address);
          }
        });
    return of(map, answers, silent, most);
  }

  static ClusterDelays of(
      ClusterMap map, Map<String, Delays> byNode, List<String> silent, int most) {
    List<Put> puts = new ArrayList<>();
    List<Election> elections = new ArrayList<>();
    byNode.forEach(
        (node, delays) -> {
          delays.puts().forEach(put -> puts.add(Put.of(put, node, map)));
          delays
              .elections()
              .forEach(won -> elections.add(new Election(sentence(won, node), node, won)));
        });
    puts.sort(Comparator.comparingInt(each -> -each.tookMs));
    elections.sort(Comparator.comparingLong(each -> -each.stages.beganMs()));
    return new ClusterDelays(
        puts.stream().limit(most).toList(),
        elections.stream().limit(most).toList(),
        TurnTimes.of(byNode.values().stream().map(Delays::turnsByCpuMs).toList()),
        silent);
  }

  private static String sentence(SlowPut put, ClusterMap map) {
    return "%s: %s of run %d from %s to group %d took %d ms: %s."
        .formatted(
            Instant.ofEpochMilli(put.madeMs()),
            Words.count(put.fragments(), "fragment"),
            put.run(),
            Words.plain(put.client()),
            put.group(),
            put.tookMs(),
            DelayText.stages(
                put, 0, id -> map.node(id).map(ClusterMap.Node::address).orElse(Words.id(id))));
  }

  private static String sentence(ElectionStages election, String node) {
    return "%s: for group %d, %s %s."
        .formatted(
            Instant.ofEpochMilli(election.beganMs()),
            election.group(),
            Words.plain(node),
            DelayText.stages(election, 0));
  }

  /** For a terminal. */
  public String text() {
    List<String> lines = new ArrayList<>();
    lines.add(
        puts.isEmpty()
            ? "No node has answered a put of "
                + SlowPut.LEAST_MS
                + " ms or more in the last 5 minutes."
            : "The slowest puts, with times in ms from when each was made:");
    puts.forEach(put -> lines.add("  " + put.sentence));
    if (!elections.isEmpty()) {
      lines.add("The latest elections, with times in ms:");
    }
    elections.forEach(election -> lines.add("  " + election.sentence));
    lines.add(turnCpuMs.sentence());
    if (!silentNodes.isEmpty()) {
      lines.add("No answer came from " + Words.named("node", silentNodes) + ".");
    }
    return String.join("\n", lines);
  }
}
