package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Fitness.Reason;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.replica.Replica;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.world.Program;
import org.evbuf.simulator.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Of three nodes one is dead, and another stalls again and again. It can't measure its processor,
 * so only its peers can tell that it is slow.
 */
@Tag("slow")
class StallingMemberScenarioTest {
  private static final int EVENTS = 40;
  private static final String OPEN_BUG =
      "journal/bugs/events-go-unclaimed-beside-a-stalling-node.md";

  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(4096));
  private final Timeline timeline = scenario.simulation.timeline();
  private final SimNode owner;
  private final SimNode follower;
  private final SimNode spare;
  private boolean stalling = true;

  /** One group takes every event, and its spare has yet to fetch their payloads. */
  StallingMemberScenarioTest() {
    scenario.cluster.nodes().forEach(node -> node.host().processor().hideAccounts());
    scenario.pass(12_000);
    for (int event = 0; event < EVENTS; event++) {
      scenario.save(event);
    }
    owner = scenario.ownerOf(0);
    List<SimNode> holders =
        scenario.simulation.majorityRule().holdersOf(Scenario.key(EVENTS - 1, 0));
    List<SimNode> followers = scenario.followersOf(0);
    int first = holders.contains(followers.get(0)) ? 0 : 1;
    follower = followers.get(first);
    spare = followers.get(1 - first);
  }

  /** A run of 10 ms is a turn or two. */
  @Test
  @ExpectedToFail(value = OPEN_BUG, withExceptions = AssertionError.class)
  void theSoundNodeFinishesItsEventsBesideAFollowerThatBarelyRuns() {
    assertThatEventsAreFinished(follower, spare::kill, 2600, 10);
  }

  /** A run of 300 ms is enough to seem sound. */
  @Test
  @ExpectedToFail(value = OPEN_BUG, withExceptions = AssertionError.class)
  void soItDoesAfterTheOwnersDeath() {
    assertThatEventsAreFinished(follower, owner::kill, 2600, 300);
  }

  @Test
  @ExpectedToFail(value = OPEN_BUG, withExceptions = AssertionError.class)
  void soItDoesBesideAnOwnerThatStalls() {
    assertThatEventsAreFinished(owner, spare::kill, 2600, 300);
  }

  /** A frozen node refuses no link, so whoever asks it must wait. */
  @Test
  @ExpectedToFail(value = OPEN_BUG, withExceptions = AssertionError.class)
  void soItDoesBesideAFrozenNode() {
    assertThatEventsAreFinished(follower, spare.host().program()::pause, 2600, 300);
  }

  private void assertThatEventsAreFinished(
      SimNode stalled, Runnable fault, int stoppedMs, int runsMs) {
    CheckedClient worker = scenario.simulation.newClient(Role.WORKER, 5_000 + 2 * stoppedMs);
    scenario.simulation.await(worker.get(Scenario.key(0, 0)));
    stall(stalled, stoppedMs, runsMs);
    fault.run();
    scenario.pass(10 * (stoppedMs + runsMs));
    long elections = scenario.electionsWon();
    SimNode sound =
        scenario.cluster.upNodes().stream()
            .filter(node -> node != stalled && node.host().program().running())
            .findAny()
            .orElseThrow();
    assertThat(sound.replicas()).allMatch(Replica::leads);

    long startMs = timeline.nowMs();
    finishEvents(worker);
    assertThat(timeline.nowMs() - startMs).isLessThan(10L * (stoppedMs + runsMs));
    scenario.pass(30_000);
    assertThat(scenario.electionsWon()).isEqualTo(elections);
  }

  /** An election is two round trips, so three runs leave one to spare. */
  @Test
  void everyGroupHasAnOwnerWithinThreeShortRuns() {
    stall(follower, 2600, 30);
    owner.kill();
    long startMs = timeline.nowMs();
    scenario.passUntil(
        () ->
            spare.replicas().stream()
                .allMatch(replica -> scenario.cluster.ownerOf(replica.group).isPresent()));

    assertThat(timeline.nowMs() - startMs).isLessThanOrEqualTo(3 * (2600 + 30));
  }

  @Test
  @ExpectedToFail(value = OPEN_BUG, withExceptions = AssertionError.class)
  void itTakesItsGroupsBackOnceItRunsSteadily() {
    stall(owner, 2600, 300);
    scenario.pass(15_000);
    assertThat(owner.report().gauges().fitness().reason()).isEqualTo(Reason.STARVED);
    assertThat(owner.replicas()).noneMatch(Replica::leads);

    stalling = false;
    scenario.passUntil(() -> ownerOfEvents().equals(Optional.of(owner)));
  }

  @Test
  void aFailoverIsNoSlowerForTheOwnersEarlierStalls() {
    spare.kill();
    stall(follower, 2600, 300);
    scenario.pass(15_000);
    stalling = false;
    spare.start();
    scenario.pass(4_000);
    assertThat(scenario.ownerOf(0)).isSameAs(owner);

    owner.host().program().pause();
    long startMs = timeline.nowMs();
    scenario.save(EVENTS);
    assertThat(timeline.nowMs() - startMs).isLessThan(2_000);
  }

  @Test
  void anOwnerThatLosesAMemberWhichHasRecoveredStepsDownAsSoonAsEver() {
    spare.kill();
    stall(follower, 2600, 300);
    scenario.pass(15_000);
    stalling = false;
    scenario.pass(7_000);
    scenario.save(EVENTS);

    follower.host().program().pause();
    scenario.pass(1_200);
    assertThat(ownerOfEvents()).isEmpty();
  }

  @Test
  void nodesThatAreCutFromEachOtherAgainAndAgainStayFit() {
    for (int cuts = 0; cuts < 5; cuts++) {
      Runnable heal = scenario.simulation.network().isolate(List.of(spare.host()));
      scenario.pass(1_400);
      heal.run();
      for (int waitedMs = 0; waitedMs < 2_000; waitedMs += 50) {
        scenario.pass(50);
        assertThat(scenario.cluster.reports())
            .noneMatch(report -> report.gauges().fitness().reason() == Reason.STARVED);
      }
    }
  }

  private Optional<SimNode> ownerOfEvents() {
    return scenario.cluster.ownerOf(scenario.groupOf(0));
  }

  private void finishEvents(CheckedClient worker) {
    ClaimOptions options =
        Scenario.options(Queue.READY)
            .withMax(EVENTS)
            .withLease(Duration.ofMinutes(1))
            .withWait(Duration.ofSeconds(20));
    while (!scenario.simulation.checker().unfinished().isEmpty()) {
      List<Claim> claims = scenario.simulation.await(worker.claim(options)).value();
      assertThat(claims.stream().map(claim -> worker.act(claim, Action.Kind.DELETE)).toList())
          .isNotEmpty()
          .allMatch(delete -> scenario.simulation.await(delete).answer() == Answer.OK);
    }
  }

  private void stall(SimNode node, int stoppedMs, int runsMs) {
    if (stalling) {
      Program program = node.host().program();
      program.pause();
      timeline.afterUs(1000L * stoppedMs, program::resume);
      timeline.afterUs(1000L * (stoppedMs + runsMs), () -> stall(node, stoppedMs, runsMs));
    }
  }
}
