package org.evbuf.simulator;

import static org.evbuf.simulator.Scenario.RUN;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.events.Duties;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;

/** A scenario whose run has judges, and one slot whose three groups share no node. */
final class JudgedSlot {
  static final int WIDTH = 2;
  static final RunSettings SETTINGS = RunSettings.of(1).withRangeWidth(WIDTH).withStandIns(true);

  final Scenario scenario;
  final int home;
  final int standIn;
  final int referee;
  private final RunConfig config;

  JudgedSlot() {
    this(SETTINGS);
  }

  JudgedSlot(RunSettings settings) {
    this(new Simulation(1, Layout.of(12, 1), null), settings);
  }

  JudgedSlot(Simulation simulation) {
    this(simulation, SETTINGS);
  }

  private JudgedSlot(Simulation simulation, RunSettings settings) {
    scenario = new Scenario(simulation, settings);
    scenario.pass(12_000);
    ClusterMap map = scenario.cluster.map();
    int[] groups = scenario.cluster.groupsOf(RUN);
    config =
        Arrays.stream(groups)
            .mapToObj(group -> RunConfig.of(map, map.run(RUN).orElseThrow(), group))
            .map(Objects::requireNonNull)
            .filter(
                each ->
                    IntStream.of(
                                groups[each.slot()],
                                each.duties().standIn(),
                                each.duties().referee())
                            .boxed()
                            .flatMap(group -> scenario.cluster.holdersOf(group).stream())
                            .distinct()
                            .count()
                        == 9)
            .findFirst()
            .orElseThrow();
    home = groups[config.slot()];
    standIn = config.duties().standIn();
    referee = config.duties().referee();
  }

  /** The first event of the slot's range in that round. */
  long event(long round) {
    return LongStream.iterate(round * eventsPerRound(), event -> event + WIDTH)
        .filter(event -> config.placement().slotOf(event) == config.slot())
        .findFirst()
        .orElseThrow();
  }

  /** The home's. */
  Duties duties() {
    return config.duties();
  }

  long eventsPerRound() {
    return (long) WIDTH * config.slots();
  }

  /** By a new client, which knows nothing of where earlier ranges went. */
  Answer put(long event) {
    Simulation simulation = scenario.simulation;
    return simulation
        .await(simulation.newClient(Role.READOUT).put(Scenario.key(event, 0), new byte[8]))
        .answer();
  }

  /** As {@link #killMajorityOf}, and waits until the survivor knows. */
  Runnable stop(int group) {
    Runnable restart = killMajorityOf(group);
    scenario.pass(1_500);
    return restart;
  }

  /** Returns what starts them again. */
  Runnable killMajorityOf(int group) {
    List<SimNode> victims = scenario.cluster.holdersOf(group).subList(1, 3);
    victims.forEach(SimNode::kill);
    return () -> {
      victims.forEach(SimNode::start);
      scenario.pass(2_000);
    };
  }

  SimNode ownerOf(int group) {
    return scenario.cluster.ownerOf(group).orElseThrow();
  }

  List<SimNode> followersOf(int group) {
    SimNode owner = ownerOf(group);
    return scenario.cluster.holdersOf(group).stream().filter(node -> node != owner).toList();
  }

  /** The most spans of rulings that any replica stores. */
  int mostSpans() {
    return scenario.cluster.upNodes().stream()
        .flatMap(node -> node.replicas().stream())
        .mapToInt(each -> each instanceof EventReplica of ? of.events().rulings().spanCount() : 0)
        .max()
        .orElseThrow();
  }
}
