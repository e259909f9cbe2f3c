package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A worker that renews keeps its claim, whatever befalls the owner. One that doesn't, loses it. */
@Tag("slow")
class LeaseScenarioTest {
  private static final int OUTAGE_MS = 8_000;

  enum Fault {
    KILL,
    FREEZE,
    FREEZE_WITH_NO_SUCCESSOR,
    FREEZE_THAT_LOSES_RENEWALS,
    LONG_FREEZE_OF_ALL,
    RESTART_OF_ALL,
    SUCCESSOR_SLOW_TO_ACCEPT,
    HANDOVER,
    CUT_FROM_PEERS,
    DEAF,
    NETWORK_DOWN,
    DISKS_STALLED
  }

  private static final int SEEDS = Integer.getInteger("leaseSeeds", 4);

  private Scenario scenario;

  static Stream<Arguments> faultsAndLeases() {
    return Stream.of(Fault.values())
        .flatMap(fault -> Stream.of(600, 5_000).map(leaseMs -> Arguments.of(fault, leaseMs)));
  }

  @ParameterizedTest
  @MethodSource("faultsAndLeases")
  void aRenewedLeaseOutlasts(Fault fault, int leaseMs) {
    for (int seed = 1; seed <= SEEDS; seed++) {
      Claim claim = claim(seed, ClaimOptions.of(Queue.READY).withLease(Duration.ofMillis(leaseMs)));
      scenario.pass(scenario.simulation.random().between(0, leaseMs));
      inflict(fault, leaseMs);
      scenario.pass(12_000);
      assertThat(scenario.act(claim, Action.Kind.DELETE))
          .as("%s, lease %d, seed %d", fault, leaseMs, seed)
          .isEqualTo(Answer.OK);
    }
  }

  @ParameterizedTest
  @EnumSource
  void anUnrenewedLeaseEndsAfter(Fault fault) {
    Claim claim = claim(1, Scenario.options(Queue.READY));
    inflict(fault, Scenario.LEASE_MS);
    scenario.pass(15_000);
    assertThat(scenario.act(claim, Action.Kind.DELETE)).isEqualTo(Answer.STALE_TOKEN);
  }

  private Claim claim(long seed, ClaimOptions options) {
    scenario = new Scenario(new Simulation(seed, Layout.of(4, 1), null), RunSettings.of(1));
    scenario.save(0);
    return scenario.claim(options).get(0);
  }

  private void inflict(Fault fault, int leaseMs) {
    SimNode owner = scenario.ownerOf(0);
    List<SimNode> all = scenario.cluster.nodes();
    Host worker = scenario.worker.host();
    switch (fault) {
      case KILL -> owner.kill();
      case FREEZE -> freeze(List.of(owner), OUTAGE_MS);
      case FREEZE_WITH_NO_SUCCESSOR ->
          freeze(List.of(owner, scenario.followersOf(0).get(0)), OUTAGE_MS);
      case FREEZE_THAT_LOSES_RENEWALS -> {
        Runnable heal = scenario.simulation.network().cut((from, to) -> from == worker);
        freeze(all, OUTAGE_MS);
        heal.run();
      }
      case LONG_FREEZE_OF_ALL -> freeze(all, 40_000);
      case RESTART_OF_ALL -> {
        all.forEach(SimNode::kill);
        scenario.pass(OUTAGE_MS);
        all.forEach(SimNode::start);
      }
      case SUCCESSOR_SLOW_TO_ACCEPT -> {
        owner.kill();
        cut((from, to) -> from == worker || to == worker, leaseMs + leaseMs / 2);
      }
      case HANDOVER -> {
        long id = owner.report().id();
        scenario.simulation.insist(
            () -> scenario.simulation.operator().admin("drain", admin -> admin.drain(id, true)));
        scenario.awaitThat(
            "a handover",
            () -> scenario.cluster.ownerOf(scenario.groupOf(0)).orElse(owner) != owner);
      }
      case CUT_FROM_PEERS ->
          cut(
              (from, to) ->
                  (from == owner.host() && to != worker) || (to == owner.host() && from != worker),
              OUTAGE_MS);
      case DEAF -> cut((from, to) -> to == owner.host(), OUTAGE_MS);
      case NETWORK_DOWN -> cut((from, to) -> true, OUTAGE_MS);
      case DISKS_STALLED -> {
        List<Runnable> resumes = all.stream().map(node -> node.disk().stall()).toList();
        scenario.pass(OUTAGE_MS);
        resumes.forEach(Runnable::run);
      }
    }
  }

  private void freeze(List<SimNode> nodes, int durationMs) {
    nodes.forEach(node -> node.host().program().pause());
    scenario.pass(durationMs);
    nodes.forEach(node -> node.host().program().resume());
  }

  private void cut(BiPredicate<Host, Host> pairs, int durationMs) {
    Runnable heal = scenario.simulation.network().cut(pairs);
    scenario.pass(durationMs);
    heal.run();
  }
}
