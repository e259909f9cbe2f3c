package org.evbuf.simulator;

import static org.evbuf.simulator.Models.RUN;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.CpuCost;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Timeline;

/**
 * Six real nodes in the simulator, charged for CPU, of which one freezes in a burst. Ranges and
 * byte limits are a sixteenth of their real size. To print a row for each seed: {@code
 * FailoverModel EVENTS_PER_S FIRST_SEED COUNT}.
 */
final class FailoverModel {

  private static final int NODES = 6;
  private static final int READOUTS = 40;
  private static final int WORKERS = 6;
  private static final byte[] FRAGMENT = new byte[125];
  private static final CpuCost COST = new CpuCost(50, 0.15);
  private static final int STEP_MS = 5;

  /** A worker keeps one event in so many for longer than a failover takes. */
  private static final int SLOW_EVENT_EVERY = 50;

  /**
   * @param electedAfterMs from the freeze until each of the node's groups had a new owner
   * @param falseElections terms that other groups began, other than by a planned handover
   * @param rejections of the new owners' appends
   * @param bytesToLostNode of entries that new owners sent to the frozen node
   * @param repeatedPuts fragments that went to one living node more than once
   * @param lostLeases events that workers were given twice
   */
  record Result(
      long electedAfterMs,
      long longestPutMs,
      long unsavedPuts,
      long falseElections,
      long rejections,
      long bytesToLostNode,
      long repeatedPuts,
      long lostLeases) {}

  private record Term(int group, long term) {}

  private record Delivery(Host readout, Host node, long event) {}

  private final Simulation simulation;
  private final Timeline timeline;
  private final Cluster cluster;
  private final SimNode frozen;
  private final List<EvbufClient> readouts = new ArrayList<>();
  private final Set<Integer> lostGroups = new HashSet<>();
  private final Map<Integer, Long> electedAtMs = new HashMap<>();
  private final Set<Term> elections = new HashSet<>();
  private final Set<Term> handovers = new HashSet<>();
  private final Set<Delivery> deliveries = new HashSet<>();
  private final Set<Long> claimed = new HashSet<>();
  private long events;
  private long savedPuts;
  private long longestPutMs;
  private long rejections;
  private long bytesToLostNode;
  private long repeatedPuts;
  private long lostLeases;

  private FailoverModel(long seed) {
    simulation = Models.start(seed, NODES, 2, RunSettings.of(READOUTS).withRangeWidth(128));
    timeline = simulation.timeline();
    cluster = simulation.cluster();
    frozen = cluster.nodes().get((int) (seed % NODES));
    cluster.nodes().forEach(node -> node.setCost(COST));
    for (int i = 0; i < READOUTS; i++) {
      readouts.add(simulation.newClient(Role.READOUT).unchecked());
    }
    for (int i = 0; i < WORKERS; i++) {
      simulation
          .newClient(Role.WORKER)
          .unchecked()
          .workAsync(WorkOptions.of(Queue.READY, 64), this::filter);
    }
  }

  public static void main(String[] arguments) {
    for (int i = 0; i < Integer.parseInt(arguments[2]); i++) {
      System.out.println(run(Long.parseLong(arguments[1]) + i, Integer.parseInt(arguments[0])));
    }
  }

  static Result run(long seed, int eventsPerS) {
    return new FailoverModel(seed).play(eventsPerS);
  }

  private Result play(int eventsPerS) {
    trigger(400, 4_000);
    simulation.network().tap(this::record);
    longestPutMs = 0;
    trigger(eventsPerS, 1_000 + simulation.random().between(0, 100) * STEP_MS);
    Arrays.stream(cluster.groupsOf(RUN))
        .filter(group -> cluster.ownerOf(group).orElse(null) == frozen)
        .forEach(lostGroups::add);
    frozen.host().program().pause();
    long frozenAtMs = timeline.nowMs();
    trigger(eventsPerS, 2_500);
    trigger(400, 2_500);
    timeline.runFor(3_000);
    elections.removeAll(handovers);
    return new Result(
        lostGroups.stream()
                .mapToLong(group -> electedAtMs.getOrDefault(group, timeline.nowMs()))
                .max()
                .orElseThrow()
            - frozenAtMs,
        longestPutMs,
        events * READOUTS - savedPuts,
        elections.stream()
            .filter(term -> term.group != ClusterMap.CONTROLLER && !lostGroups.contains(term.group))
            .count(),
        rejections,
        bytesToLostNode,
        repeatedPuts,
        lostLeases);
  }

  private void trigger(int eventsPerS, int durationMs) {
    long first = events;
    for (int passedMs = STEP_MS; passedMs <= durationMs; passedMs += STEP_MS) {
      for (; events < first + (long) eventsPerS * passedMs / 1000; events++) {
        putEvent();
      }
      timeline.runFor(STEP_MS);
      for (int group : lostGroups) {
        if (!electedAtMs.containsKey(group) && cluster.ownerOf(group).orElse(frozen) != frozen) {
          electedAtMs.put(group, timeline.nowMs());
        }
      }
    }
  }

  private void putEvent() {
    long madeMs = timeline.nowMs();
    for (int i = 0; i < READOUTS; i++) {
      readouts
          .get(i)
          .put(
              RUN,
              events,
              i,
              FRAGMENT,
              result -> {
                longestPutMs = Math.max(longestPutMs, timeline.nowMs() - madeMs);
                savedPuts += result.saved() ? 1 : 0;
              });
    }
  }

  private CompletableFuture<Verdict> filter(Claim claim) {
    lostLeases += claimed.add(claim.event()) ? 0 : 1;
    CompletableFuture<Verdict> verdict = new CompletableFuture<>();
    long filterUs = claim.event() % SLOW_EVENT_EVERY == 0 ? 2_000_000 : 0;
    timeline.afterUs(filterUs, () -> verdict.complete(Verdict.DELETE));
    return verdict;
  }

  private void record(Host from, Host to, Object message) {
    if (message instanceof Packet packet) {
      packet.messages().forEach(each -> recordBetweenPeers(to, each));
    } else if (message instanceof Call call
        && call.request() instanceof Request.Put put
        && lostGroups.contains(put.group())
        && to != frozen.host()) {
      var rows = put.fragments().rows();
      for (int row = 0; row < rows.count(); row++) {
        repeatedPuts += deliveries.add(new Delivery(from, to, rows.event(row))) ? 0 : 1;
      }
    }
  }

  private void recordBetweenPeers(Host to, PeerMessage message) {
    if (message instanceof PeerMessage.Entries entries
        && to == frozen.host()
        && lostGroups.contains(entries.group())) {
      bytesToLostNode += entries.spans().stream().mapToLong(span -> span.readableBytes()).sum();
    } else if (message instanceof PeerMessage.Raft raft) {
      if (raft.message() instanceof RaftMessage.VoteRequest request && !request.pre()) {
        elections.add(new Term(raft.group(), raft.term()));
      } else if (raft.message() instanceof RaftMessage.TimeoutNow) {
        handovers.add(new Term(raft.group(), raft.term() + 1));
      } else if (raft.message() instanceof RaftMessage.Reject reject
          && reject.attempt() >= 0
          && lostGroups.contains(raft.group())) {
        // Without an attempt it only tells a former owner of the new term, and nothing is sent
        // again.
        rejections++;
      }
    }
  }
}
