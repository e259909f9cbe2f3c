package org.evbuf.simulator;

import static org.evbuf.simulator.world.Violation.Rule.INTERNAL;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.evbuf.client.Span;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.Workload;
import org.evbuf.simulator.world.SeededRandom;
import org.evbuf.simulator.world.Timeline;

/**
 * What must happen once the faults have ended, while the trigger goes on. A cluster that catches up
 * only when the load stops would pass every demand that is made later.
 */
final class ProgressUnderLoad {
  private static final long RUN = 998;

  private final Simulation simulation;
  private final Timeline timeline;
  private final Cluster cluster;
  private final SeededRandom random;
  private final Workload workload;
  private final CheckedClient readout;
  private long nextEvent;
  private boolean over;

  ProgressUnderLoad(Simulation simulation, SeededRandom random, Workload workload) {
    this.simulation = simulation;
    timeline = simulation.timeline();
    cluster = simulation.cluster();
    this.random = random;
    this.workload = workload;
    readout = simulation.newClient(Role.READOUT);
  }

  void demand() {
    long faultsEndedUs = timeline.nowUs();
    workload.behave();
    RunRecord run =
        simulation
            .insist(() -> simulation.operator().openRun(RUN, RunSettings.of(1).withRangeWidth(1)))
            .value();
    List<Integer> groups = IntStream.of(cluster.groupsOf(run.run())).boxed().toList();
    Runnable endLag = windowCoversALag() ? lagAnOutsiderOf(random.pick(groups)) : () -> {};

    for (int group : groups) {
      Key key = nextKeyOf(group);
      simulation.insist(() -> readout.put(key, new byte[100]));
    }
    CopyDeadline.demand(simulation, faultsEndedUs, timeline.nowMs());
    for (long each : workload.runs()) {
      simulation.insist(
          () -> simulation.operator().scan(each, Span.ofEvents(0, -1), Selection.ALL));
    }
    simulation.awaitCompleteEvents(faultsEndedUs, key -> true);
    simulation.demand(
        () -> tooFewNodes() || unsettledGroups().isEmpty(),
        INTERNAL,
        () -> "under load, groups never get all their members: " + unsettledGroups());
    over = true;
    endLag.run();
  }

  /** With a smaller window, a distant follower couldn't take the load, and so never catch up. */
  private boolean windowCoversALag() {
    return cluster.layout().limits().followerWindow()
        >= 2 * cluster.layout().sizes().segmentBytes();
  }

  /**
   * Moves a node that the group may take on further away, and has the group commit more often than
   * that node can answer.
   */
  private Runnable lagAnOutsiderOf(int group) {
    List<SimNode> outsiders = new ArrayList<>(cluster.upNodes());
    outsiders.removeAll(cluster.holdersOf(group));
    if (outsiders.isEmpty()) {
      return () -> {};
    }
    int lagMs = random.between(30, 60);
    putSteadily(group, lagMs);
    Runnable endLag = simulation.network().lag(random.pick(outsiders).host(), lagMs);
    Runnable endDistance = simulation.checker().refusals().distance.lastsUntil(endLag);
    // An order takes several round trips to that node, which the shortest deadline doesn't hold.
    Runnable endPatience = workload.holdAndResumeBy(simulation.operator());
    return () -> {
      endDistance.run();
      endPatience.run();
    };
  }

  private void putSteadily(int group, int gapMs) {
    if (!over) {
      readout.put(nextKeyOf(group), new byte[0]);
      timeline.afterMs(gapMs, () -> putSteadily(group, gapMs));
    }
  }

  private Key nextKeyOf(int group) {
    while (cluster.groupOf(RUN, nextEvent) != group) {
      nextEvent++;
    }
    return new Key(RUN, nextEvent++, 0);
  }

  private boolean tooFewNodes() {
    long draining = cluster.map().nodes().stream().filter(ClusterMap.Node::draining).count();
    return cluster.upNodes().size() - draining < Math.max(3, cluster.layout().shape().replicas());
  }

  /** Those that are degraded, or whose voters are not yet the ones that the controller wants. */
  private List<Integer> unsettledGroups() {
    List<Integer> moving =
        cluster.map().groups().stream()
            .filter(
                group -> !Set.copyOf(group.target()).equals(Set.copyOf(group.members().voters())))
            .map(ClusterMap.Group::id)
            .toList();
    return moving.isEmpty() ? cluster.degradedGroups() : moving;
  }
}
