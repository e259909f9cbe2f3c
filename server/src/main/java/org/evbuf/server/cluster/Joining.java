package org.evbuf.server.cluster;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.SeedVote;
import org.evbuf.server.config.NodeSettings;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.support.Cadence;

/** How a node that is in no cluster finds one: it takes the map that most of its seeds have. */
final class Joining {
  private static final int ASKED_AT_ONCE = 3;

  private record Answer(ClusterMap map, long atMs) {}

  private final List<String> givenSeeds;

  /** Those that it asks: the others of its seeds, and whoever has invited it. */
  private final List<String> seeds;

  private final LongSupplier clockMs;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Map<Long, Answer> answers = new LinkedHashMap<>();
  private final Cadence asking = new Cadence(ControllerClient.SEARCH_MS);
  private final Cadence inviting = new Cadence(ControllerClient.REPORT_MS);
  private long patientUntilMs = Long.MAX_VALUE;
  private int nextSeed;

  Joining(
      NodeSettings settings,
      LongSupplier clockMs,
      MapMachine cachedMap,
      PeerTable peers,
      int firstSeed) {
    givenSeeds = settings.seeds().stream().distinct().sorted().toList();
    seeds =
        settings.seeds().stream()
            .distinct()
            .filter(seed -> !seed.equals(settings.address()))
            .collect(Collectors.toCollection(ArrayList::new));
    this.clockMs = clockMs;
    this.cachedMap = cachedMap;
    this.peers = peers;
    nextSeed = firstSeed;
  }

  void tick() {
    if (asking.take(clockMs.getAsLong())) {
      for (int asked = 0; asked < Math.min(ASKED_AT_ONCE, seeds.size()); asked++) {
        String seed = seeds.get(nextSeed++ % seeds.size());
        peers.sendNow(
            0, seed, false, List.of(new PeerMessage.WantMap(0), new PeerMessage.WhoIs(seed)));
      }
      peers.pingAll();
    }
    decide();
  }

  /** For a node that speaks for a majority of the controller. */
  void inviteSeeds() {
    if (inviting.take(clockMs.getAsLong())) {
      for (String seed : seeds) {
        peers.sendNow(0, seed, false, List.of(new PeerMessage.Invitation(givenSeeds)));
      }
    }
  }

  /** With other seeds, the machine has been put to another use. */
  void onInvitation(String from, PeerMessage.Invitation invitation) {
    if (invitation.seeds().equals(givenSeeds) && !seeds.contains(from)) {
      seeds.add(from);
    }
  }

  void onMap(long from, ClusterMap map) {
    if (map.node(peers.selfId()).isPresent()) {
      // It has joined this cluster before, and lost power before it had saved the map.
      adopt(map);
      return;
    }
    answers.put(from, new Answer(map, clockMs.getAsLong()));
    if (map.clusterId() != 0) {
      patientUntilMs = Math.min(patientUntilMs, clockMs.getAsLong() + patienceMs());
    }
    decide();
  }

  /** How long a silent seed is waited for, or keeps its vote. */
  private long patienceMs() {
    return ControllerClient.SEARCH_MS * (seeds.size() / ASKED_AT_ONCE) + PeerTable.LISTEN_MS;
  }

  private void decide() {
    answers.values().removeIf(answer -> clockMs.getAsLong() - answer.atMs > patienceMs());
    int awaited =
        clockMs.getAsLong() < patientUntilMs ? Math.max(0, seeds.size() - answers.size()) : 0;
    SeedVote.winner(answers.values().stream().map(Answer::map).toList(), awaited)
        .ifPresent(this::adopt);
  }

  private void adopt(ClusterMap map) {
    cachedMap.adopt(map);
    answers.clear();
  }
}
