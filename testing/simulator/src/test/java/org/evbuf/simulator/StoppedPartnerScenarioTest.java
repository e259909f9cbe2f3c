package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.events.RunConfig;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A slot must do without any one of its three groups. Each case has a control. */
@Tag("slow")
class StoppedPartnerScenarioTest {
  @Test
  void aStandInTakesOverAfterABatchOfNearNumbers() {
    assertThat(answerOfStoppedHomeAfterBatch(0)).isEqualTo(Answer.SAVED);
  }

  @Test
  void aStandInTakesOverAfterABatchOfFarApartNumbers() {
    assertThat(answerOfStoppedHomeAfterBatch(1L << 40)).isEqualTo(Answer.SAVED);
  }

  private static Answer answerOfStoppedHomeAfterBatch(long roundsApart) {
    JudgedSlot slot = new JudgedSlot();
    LongStream.range(0, 20)
        .map(nth -> slot.event(nth * roundsApart))
        .mapToObj(event -> slot.scenario.readout.put(Scenario.key(event, 0), new byte[8]))
        .toList()
        .forEach(slot.scenario.simulation::await);
    slot.put(slot.event(10));
    slot.stop(slot.home);
    return slot.put(slot.event(1_000));
  }

  @Test
  void aStandInTakesOverEachOfManySeries() {
    JudgedSlot slot = new JudgedSlot();
    List<Answer> answers = List.of();
    for (long round = 0; round < 40; round++) {
      if (round == 20) {
        slot.stop(slot.home);
      }
      long each = round;
      answers = putAll(slot, LongStream.range(0, 16).map(series -> (series << 40) + each));
      slot.scenario.pass(round < 20 ? 200 : 0);
      round += round == 20 ? 15 : 0;
    }
    assertThat(answers).containsOnly(Answer.SAVED);
  }

  @Test
  void aStandInTakesOverAfterAHundredHashedNumbers() {
    assertThat(answersOfStoppedHomeAfterHashed(100, 2_000)).containsOnly(Answer.SAVED);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/hashed-numbers-wear-out-stand-ins.md",
      withExceptions = AssertionError.class)
  void aStandInTakesOverAfterAFloodOfHashedNumbers() {
    assertThat(answersOfStoppedHomeAfterHashed(200, 0)).containsOnly(Answer.SAVED);
  }

  private static List<Answer> answersOfStoppedHomeAfterHashed(int events, int pauseMs) {
    JudgedSlot slot = new JudgedSlot();
    Random random = new Random(1);
    for (int put = 0; put < events; put += 20) {
      putAll(slot, random.longs(20, 0, 1L << 56));
      slot.scenario.pass(pauseMs);
    }
    slot.stop(slot.home);
    return putAll(slot, random.longs(20, 0, 1L << 56));
  }

  private static List<Answer> putAll(JudgedSlot slot, LongStream rounds) {
    Scenario scenario = slot.scenario;
    return rounds
        .mapToObj(round -> scenario.readout.put(Scenario.key(slot.event(round), 0), new byte[8]))
        .toList()
        .stream()
        .map(put -> scenario.simulation.await(put).answer())
        .toList();
  }

  @Test
  void aStandInTakesAnyNumberOfHashedRanges() {
    JudgedSlot slot = new JudgedSlot();
    slot.stop(slot.home);
    Random random = new Random(1);
    for (int batch = 0; batch < 50; batch++) {
      assertThat(putAll(slot, random.longs(20, 0, 1L << 56))).containsOnly(Answer.SAVED);
    }
  }

  @Test
  void aStandInTakesAnyNumberOfConsecutiveRanges() {
    assertThat(firstRefusalOfStoppedHome(1)).isEqualTo(Answer.SAVED);
  }

  @Test
  void aStandInTakesAnyNumberOfFarApartRanges() {
    assertThat(firstRefusalOfStoppedHome(1_000_000)).isEqualTo(Answer.SAVED);
  }

  private static Answer firstRefusalOfStoppedHome(long roundsApart) {
    JudgedSlot slot = new JudgedSlot();
    slot.stop(slot.home);
    return LongStream.range(10, 1_000)
        .mapToObj(nth -> slot.scenario.put(slot.event(nth * roundsApart), 0, new byte[8]))
        .filter(answer -> answer != Answer.SAVED)
        .findFirst()
        .orElse(Answer.SAVED);
  }

  @Test
  void aHomeCountsOneRangeWithoutItsStandIn() {
    assertThat(ledgerWithoutStandIn(1)).isEqualTo(Answer.OK);
  }

  @Test
  void homesCountTwoRangesWithoutAStandIn() {
    assertThat(ledgerWithoutStandIn(2)).isEqualTo(Answer.OK);
  }

  @Test
  void aHomeCountsARangeThatHasNotBegunWithoutItsStandIn() {
    JudgedSlot slot = new JudgedSlot();
    slot.stop(slot.standIn);
    assertThat(ledgerAndMark(slot, 10)).containsOnly(Answer.OK);
  }

  @Test
  void soDoesAStandInWithoutItsHome() {
    JudgedSlot slot = new JudgedSlot();
    slot.stop(slot.home);
    assertThat(ledgerAndMark(slot, 10)).containsOnly(Answer.OK);
  }

  @Test
  void aStoppedStandInIsNeededForTheRangesThatItHolds() {
    JudgedSlot slot = new JudgedSlot();
    Runnable restart = slot.stop(slot.home);
    assertThat(slot.put(slot.event(10))).isEqualTo(Answer.SAVED);
    restart.run();
    slot.stop(slot.standIn);

    assertThat(ledgerAndMark(slot, 10)).doesNotContain(Answer.OK);
    assertThat(ledgerAndMark(slot, 1_000)).containsOnly(Answer.OK);
  }

  @Test
  void soIsAStoppedHome() {
    JudgedSlot slot = new JudgedSlot();
    assertThat(slot.put(slot.event(10))).isEqualTo(Answer.SAVED);
    slot.stop(slot.home);

    assertThat(ledgerAndMark(slot, 10)).doesNotContain(Answer.OK);
  }

  @Test
  void aRefereeThatHasClosedTheRunDoesNotSpeakForTheStandIn() {
    JudgedSlot slot = new JudgedSlot();
    Runnable restart = slot.stop(slot.home);
    assertThat(slot.put(slot.event(10))).isEqualTo(Answer.SAVED);
    restart.run();
    close(slot);
    slot.stop(slot.standIn);

    assertThat(ledgerAndMark(slot, 10)).doesNotContain(Answer.OK);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/stopped-stand-in-hides-skipped-ranges.md",
      withExceptions = AssertionError.class)
  void aHomeCountsARangeThatAClosedRunSkippedWithoutItsStandIn() {
    JudgedSlot slot = new JudgedSlot();
    close(slot);
    slot.stop(slot.standIn);
    assertThat(ledgerAndMark(slot, 10)).containsOnly(Answer.OK);
  }

  private static void close(JudgedSlot slot) {
    Simulation simulation = slot.scenario.simulation;
    simulation.insist(() -> simulation.operator().closeRun(RUN));
  }

  /** Of the slot's range in that round. */
  private static List<Answer> ledgerAndMark(JudgedSlot slot, long round) {
    Simulation simulation = slot.scenario.simulation;
    long first = slot.event(round);
    return List.of(
        simulation.await(simulation.operator().ledger(RUN, first, first + 1)).answer(),
        simulation.await(simulation.operator().markIncomplete(RUN, first, first + 1)).answer());
  }

  private static Answer ledgerWithoutStandIn(int ranges) {
    JudgedSlot slot = new JudgedSlot();
    Scenario scenario = slot.scenario;
    List<SimNode> ofStandIn = scenario.cluster.holdersOf(slot.standIn);
    long first =
        LongStream.iterate(0, round -> round + 1)
            .map(slot::event)
            .filter(
                event ->
                    scenario.cluster.holdersOf(scenario.groupOf(event + JudgedSlot.WIDTH)).stream()
                        .noneMatch(ofStandIn::contains))
            .findFirst()
            .orElseThrow();
    long last = first + (long) ranges * JudgedSlot.WIDTH - 1;
    LongStream.rangeClosed(first, last).forEach(slot::put);
    slot.stop(slot.standIn);
    Simulation simulation = scenario.simulation;
    return simulation.await(simulation.operator().ledger(RUN, first, last)).answer();
  }

  @Test
  void anOfferToAStoppedHomeAndStandInEndsSoon() {
    JudgedSlot slot = new JudgedSlot();
    assertThat(offerMsWithout(slot, slot.home, slot.standIn)).isLessThan(400);
  }

  /** A gateway answers in order, so its writer's other fragments wait as long. */
  @Test
  void anOfferToAHomeWhoseJudgesAreStoppedEndsSoon() {
    JudgedSlot slot = new JudgedSlot();
    assertThat(offerMsWithout(slot, slot.referee, slot.standIn)).isLessThan(400);
  }

  /** Of the last of several, by when the client knows of the outage. */
  private static long offerMsWithout(JudgedSlot slot, int group, int otherGroup) {
    slot.stop(group);
    slot.stop(otherGroup);
    Scenario scenario = slot.scenario;
    long tookMs = 0;
    for (long round = 10; round < 15; round++) {
      long startMs = scenario.simulation.timeline().nowMs();
      CompletableFuture<PutResult> result = new CompletableFuture<>();
      scenario
          .readout
          .unchecked()
          .relay()
          .offer("tracker", RUN, slot.event(round), 0, new byte[8], result::complete);
      scenario.passUntil(result::isDone);
      tookMs = scenario.simulation.timeline().nowMs() - startMs;
    }
    return tookMs;
  }

  @Test
  void noTwoNodesStopTwoOfASlotsGroups() {
    assertThat(slotsThatTwoNodesStop(sevenNodes())).isEqualTo(0);
  }

  @Test
  void norDoTheyOnceEachNodeHasBeenAwayInTurn() {
    Scenario scenario = sevenNodes();
    long exposed = 0;
    for (SimNode node : scenario.cluster.nodes()) {
      node.kill();
      scenario.pass(30_000);
      node.start();
      scenario.pass(60_000);
      exposed += slotsThatTwoNodesStop(scenario);
    }

    assertThat(exposed).isEqualTo(0);
  }

  private static Scenario sevenNodes() {
    return new Scenario(new Simulation(1, Layout.of(7, 4), null), JudgedSlot.SETTINGS);
  }

  private static long slotsThatTwoNodesStop(Scenario scenario) {
    ClusterMap map = scenario.cluster.map();
    return Arrays.stream(scenario.cluster.groupsOf(RUN))
        .filter(
            home -> {
              RunConfig config =
                  Objects.requireNonNull(RunConfig.of(map, map.run(RUN).orElseThrow(), home));
              int standIn = config.duties().standIn();
              int referee = config.duties().referee();
              return shareTwoNodes(map, home, standIn)
                  || shareTwoNodes(map, home, referee)
                  || shareTwoNodes(map, standIn, referee);
            })
        .count();
  }

  private static boolean shareTwoNodes(ClusterMap map, int one, int other) {
    List<Long> voters = map.groups().get(other).members().voters();
    return map.groups().get(one).members().voters().stream().filter(voters::contains).count() >= 2;
  }
}
