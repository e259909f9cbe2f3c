package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.protocol.Action.Kind.DELETE;
import static org.evbuf.protocol.Action.Kind.RELEASE;
import static org.evbuf.simulator.Scenario.options;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.params.LongRangeSource;

/** Claims that end without a verdict, and the time that they take to. */
@Tag("slow")
class FailedClaimScenarioTest {
  private static final int EVENTS = 40;
  private static final ClaimOptions BATCH = options(Queue.READY).withMax(16);

  private final Scenario scenario = new Scenario(3, RunSettings.of(1));

  @Test
  void deadWorkersLongLeaseEndsThoughItsOwnerKeepsChanging() {
    scenario.save(0);
    scenario.claim(options(Queue.READY).withLease(Duration.ofSeconds(60)));

    for (int changes = 0; scenario.claim(options(Queue.READY)).isEmpty(); changes++) {
      assertThat(changes).as("changes of owner, 5 s apart").isLessThan(25);
      SimNode owner = scenario.ownerOf(0);
      owner.kill();
      scenario.pass(500);
      owner.start();
    }
  }

  @Test
  void restartDoesNotMakeAnOldEventLookNew() {
    scenario.save(0);
    scenario.pass(90_000);

    scenario.cluster.nodes().forEach(SimNode::cutPower);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.save(0);

    assertThat(scenario.claimOne().grant().ageMs()).isBetween(59_000L, 110_000L);
  }

  @Test
  void eventThatIsAlwaysReleasedStarvesNoOtherAndEndsInQuarantine() {
    LongStream.range(0, EVENTS).forEach(scenario::save);

    for (int turn = 0; turn < 2 * EVENTS; turn++) {
      for (Claim claim : scenario.claim(options(Queue.READY).withWorker(1 + turn % 4))) {
        scenario.act(claim, claim.event() == 0 ? RELEASE : DELETE);
      }
    }

    assertThat(scenario.simulation.checker().unfinished()).hasSize(1);
    assertThat(quarantined()).containsExactly(0L);
  }

  @Test
  void deadlyEventGoesToQuarantineWithoutItsBatch() {
    LongStream.range(0, EVENTS).forEach(scenario::save);

    long[] workers = {1, 2, 3, 4};
    for (int turn = 0; turn < 2 * EVENTS; turn++) {
      List<Claim> claims = scenario.claim(BATCH.withWorker(workers[turn % 4]));
      if (claims.stream().anyMatch(claim -> claim.event() == 5)) {
        workers[turn % 4] += 4;
      } else {
        claims.forEach(claim -> assertThat(scenario.act(claim, DELETE)).isEqualTo(Answer.OK));
      }
    }

    assertThat(quarantined()).containsExactly(5L);
    assertThat(scenario.simulation.checker().unfinished()).hasSize(1);
  }

  @Test
  void deadlyEventOfALoneWorkerGoesToQuarantine() {
    LongStream.range(0, EVENTS).forEach(scenario::save);

    long worker = 1;
    for (int turn = 0; turn < 4 * EVENTS; turn++) {
      for (Claim claim : scenario.claim(options(Queue.READY).withWorker(worker))) {
        if (claim.event() == EVENTS - 1) {
          worker++;
        } else {
          scenario.act(claim, DELETE);
        }
      }
    }

    assertThat(quarantined()).containsExactly(EVENTS - 1L);
  }

  @Test
  void olderHandlersOfABrokenFarmQuarantineNothingThoughOnlyOtherGroupsGetNewEvents() {
    Map<Boolean, List<Long>> inFirstGroup =
        LongStream.range(0, 1_000)
            .boxed()
            .collect(
                Collectors.partitioningBy(event -> scenario.groupOf(event) == scenario.groupOf(0)));
    inFirstGroup.get(true).subList(0, 2).forEach(scenario::save);
    List<Claim> held = scenario.claim(BATCH.withWorker(1));
    scenario.act(held.get(1), RELEASE);
    scenario.act(held.get(0), DELETE);
    inFirstGroup.get(false).subList(0, 3).forEach(scenario::save);

    for (int turn = 0; turn < 100; turn++) {
      scenario.claim(BATCH.withWorker(1 + turn % 3)).forEach(claim -> scenario.act(claim, RELEASE));
    }

    assertThat(quarantined()).isEmpty();
  }

  @Test
  void brokenWorkerThatKeepsReconnectingQuarantinesNothing() {
    LongStream.range(0, 4).forEach(scenario::save);

    for (long worker = 1; worker < 100; worker++) {
      scenario.claim(BATCH.withWorker(worker));
    }

    assertThat(quarantined()).isEmpty();
    scenario.pass(31_000);
    scenario.drain();
  }

  @Test
  void deadlyEventGoesToQuarantineThoughItsLoneWorkerFinishesOnlyOtherGroupsEvents() {
    scenario.save(0);

    long worker = 1;
    PrimitiveIterator.OfLong elsewhere =
        LongStream.iterate(0, event -> event + 1)
            .filter(event -> scenario.groupOf(event) != scenario.groupOf(0))
            .iterator();
    for (int turn = 0; turn < 4 * EVENTS; turn++) {
      scenario.save(elsewhere.nextLong());
      scenario.pass(2_000);
      for (int claims = 0; claims < 2; claims++) {
        for (Claim claim : scenario.claim(options(Queue.READY).withWorker(worker))) {
          if (claim.event() == 0) {
            worker++;
          } else {
            scenario.act(claim, DELETE);
          }
        }
      }
    }

    assertThat(quarantined()).containsExactly(0L);
  }

  @ParameterizedTest
  @LongRangeSource(from = 1, to = 20, closed = true)
  void workerThatBreaksWithTwoEventsLeftQuarantinesNeither(long seed) {
    assertThat(sparesTwoEventsLeft(seed, true)).isTrue();
    assertThat(sparesTwoEventsLeft(seed, false)).isTrue();
  }

  /** The events that are left lie in groups that share no node. */
  private static boolean sparesTwoEventsLeft(long seed, boolean releases) {
    Scenario wide =
        new Scenario(
            new Simulation(seed, Layout.of(8, 1), null),
            RunSettings.of(1).withRangeWidth(1).withQuarantineAfter(3));
    LongStream.range(1_000, 1_000 + 4 * EVENTS).forEach(wide::save);
    for (int event = 0; event < 4 * EVENTS; event++) {
      wide.act(wide.claim(options(Queue.READY).withWorker(1)).get(0), DELETE);
    }
    wide.save(0);
    wide.save(wide.eventHeldAwayFrom(wide.cluster.holdersOf(wide.groupOf(0))));

    for (int turn = 0; turn < 4 * EVENTS; turn++) {
      for (Claim claim : wide.claim(options(Queue.READY).withWorker(releases ? 1 : 1 + turn))) {
        if (releases) {
          wide.act(claim, RELEASE);
        }
      }
    }

    return wide.claim(options(Queue.KEPT)).isEmpty();
  }

  @Test
  void aNodeThatCatchesUpOnOldFinishesProvesNoBrokenWorker() {
    Scenario wide =
        new Scenario(
            new Simulation(1, Layout.of(3, 4), null),
            RunSettings.of(1).withRangeWidth(1).withQuarantineAfter(3));
    SimNode late = wide.ownerOf(0);
    long finished =
        LongStream.range(0, 12)
            .filter(event -> wide.ownerOf(event) != late)
            .findFirst()
            .orElseThrow();
    SimNode far = wide.ownerOf(finished);
    List<Long> left =
        LongStream.range(0, 12).filter(event -> wide.ownerOf(event) == late).boxed().toList();
    wide.save(finished);
    Runnable heal =
        wide.simulation.network().cut((from, to) -> from == far.host() && to == late.host());
    wide.act(wide.claim(options(Queue.READY).withWorker(1)).get(0), DELETE);
    left.forEach(wide::save);
    Map<Long, Integer> failures = new HashMap<>();
    while (left.stream().anyMatch(event -> failures.getOrDefault(event, 0) < 9)) {
      for (Claim claim : wide.claim(options(Queue.READY).withWorker(1))) {
        failures.merge(claim.event(), 1, Integer::sum);
        wide.act(claim, RELEASE);
      }
    }
    heal.run();
    wide.pass(30_000);

    ClaimOptions patient = options(Queue.READY).withWorker(2).withLease(Duration.ofMinutes(1));
    List<Claim> held = left.stream().map(event -> wide.claim(patient).get(0)).toList();
    held.forEach(claim -> wide.act(claim, RELEASE));

    assertThat(wide.claim(options(Queue.KEPT))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 20})
  void suspectsKeepNoHealthyEventFromALoopsFreeSlots(int suspects) {
    LongStream.range(0, suspects).forEach(scenario::save);
    for (int death = 1; death <= 2; death++) {
      assertThat(scenario.claim(BATCH.withMax(suspects).withWorker(death))).hasSize(suspects);
      scenario.pass(5_000);
    }
    LongStream.range(suspects, suspects + EVENTS).forEach(scenario::save);

    List<Long> begun = new ArrayList<>();
    scenario
        .simulation
        .newClient(Role.WORKER)
        .unchecked()
        .workAsync(
            WorkOptions.of(Queue.READY, 2 * EVENTS),
            claim -> {
              begun.add(claim.event());
              return new CompletableFuture<>();
            });
    scenario.pass(3_000);

    assertThat(begun).filteredOn(event -> event >= suspects).hasSize(EVENTS);
    assertThat(begun).filteredOn(event -> event < suspects).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/suspects-drain-one-at-a-time.md",
      withExceptions = AssertionError.class)
  void aWorkerThatSurvivesItsSuspectsTakesSeveralAtOnce() {
    LongStream.range(0, EVENTS).forEach(scenario::save);
    for (int death = 1; death <= 2; death++) {
      for (int held = 0, tries = 0; held < EVENTS && tries < EVENTS; tries++) {
        held += scenario.claim(BATCH.withMax(EVENTS).withWorker(death)).size();
      }
      scenario.pass(5_000);
    }

    List<CompletableFuture<Verdict>> begun = new ArrayList<>();
    scenario
        .simulation
        .newClient(Role.WORKER)
        .unchecked()
        .workAsync(
            WorkOptions.of(Queue.READY, EVENTS),
            claim -> {
              CompletableFuture<Verdict> verdict = new CompletableFuture<>();
              begun.add(verdict);
              return verdict;
            });
    for (int second = 0; second < EVENTS / 4; second++) {
      scenario.pass(1_000);
      List.copyOf(begun).forEach(verdict -> verdict.complete(Verdict.keep("passed")));
    }

    assertThat(begun.size()).isEqualTo(EVENTS);
  }

  private List<Long> quarantined() {
    return scenario.claim(options(Queue.KEPT).withMax(EVENTS)).stream().map(Claim::event).toList();
  }
}
