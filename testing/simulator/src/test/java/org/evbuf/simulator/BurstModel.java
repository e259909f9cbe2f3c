package org.evbuf.simulator;

import static org.evbuf.simulator.Models.RUN;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.CpuCost;
import org.evbuf.simulator.world.Timeline;

/** Equal nodes, charged for CPU, with readouts and a quick farm. A test brings the trouble. */
final class BurstModel {
  private static final int STEP_MS = 2;

  final Simulation simulation;
  final Timeline timeline;
  final List<SimNode> nodes;
  private final List<EvbufClient> readouts;
  private final byte[] fragment;
  private double eventsDue;
  private long events;
  private long longestPutMs;
  private long unsavedPuts;

  BurstModel(int nodeCount, RunSettings run, int fragmentBytes, CpuCost cost) {
    simulation = Models.start(1, nodeCount, 4, run);
    timeline = simulation.timeline();
    nodes = simulation.cluster().nodes();
    nodes.forEach(node -> node.setCost(cost));
    fragment = new byte[fragmentBytes];
    readouts =
        Stream.generate(() -> simulation.newClient(Role.READOUT).unchecked())
            .limit(run.subdetectors())
            .toList();
    for (int i = 0; i < nodeCount; i++) {
      simulation
          .newClient(Role.WORKER)
          .unchecked()
          .workAsync(
              WorkOptions.of(Queue.READY, 64),
              claim -> CompletableFuture.completedFuture(Verdict.DELETE));
    }
  }

  /** Of the puts that end meanwhile. */
  record Result(long longestPutMs, long unsavedPuts) {}

  Result trigger(int eventsPerS, int durationMs) {
    longestPutMs = 0;
    unsavedPuts = 0;
    for (int passedMs = 0; passedMs < durationMs; passedMs += STEP_MS) {
      for (eventsDue += eventsPerS * STEP_MS / 1000.0; eventsDue >= 1; eventsDue--) {
        long madeMs = timeline.nowMs();
        for (int i = 0; i < readouts.size(); i++) {
          readouts.get(i).put(RUN, events, i, fragment, result -> onResult(madeMs, result));
        }
        events++;
      }
      timeline.runFor(STEP_MS);
    }
    return new Result(longestPutMs, unsavedPuts);
  }

  boolean ownsAGroup(SimNode node) {
    return Arrays.stream(simulation.cluster().groupsOf(RUN))
        .anyMatch(group -> simulation.cluster().ownerOf(group).orElse(null) == node);
  }

  private void onResult(long madeMs, PutResult result) {
    longestPutMs = Math.max(longestPutMs, timeline.nowMs() - madeMs);
    unsavedPuts += result.saved() ? 0 : 1;
  }
}
