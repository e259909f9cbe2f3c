package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;
import static org.evbuf.simulator.Scenario.bytes;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run or block that ends at an event. */
public class EndingScenarioTest {
  private static final Duration WAIT = Duration.ofSeconds(5);
  private static final int BLOCK = 100;

  private Scenario scenario;

  @Test
  public void aLateReadoutFinishesTheEarlierEventsAndThenTheRunCloses() {
    scenario = new Scenario(3, RunSettings.of(2));
    scenario.save(10);
    scenario.save(11);
    assertThat(end(Ending.ofRun(10, WAIT))).isEqualTo(Answer.OK);

    assertThat(put(12, 0)).isEqualTo(Answer.RUN_CLOSED);
    assertThat(put(11, 1)).isEqualTo(Answer.EVENT_CLOSED);
    Claim later = scenario.claimOne();
    assertThat(later.event()).isEqualTo(11);
    assertThat(later.grant().incomplete()).isEqualTo(Incomplete.RUN_CLOSED);
    scenario.pass(4_000);
    assertThat(put(10, 1)).isEqualTo(Answer.SAVED);
    assertThat(put(9, 1)).isEqualTo(Answer.SAVED);

    scenario.pass(3_000);
    assertThat(record().state()).isEqualTo(RunRecord.State.CLOSED);
    assertThat(put(8, 0)).isEqualTo(Answer.RUN_CLOSED);
    scenario.drain();
  }

  @Test
  void aBlockEndsWhileTheNextGoesOnAndWaitsForEarlierOnes() {
    scenario = new Scenario(3, RunSettings.of(2).withBlockSize(BLOCK));
    assertThat(end(Ending.ofBlock(0, 50, WAIT))).isEqualTo(Answer.OK);
    assertThat(end(Ending.ofBlock(1, Ending.ANY_EVENT, Duration.ZERO))).isEqualTo(Answer.OK);
    scenario.pass(3_000);

    assertThat(put(51, 0)).isEqualTo(Answer.EVENT_CLOSED);
    LongStream.of(50, 199, 200).forEach(scenario::save);

    scenario.pass(3_000);
    assertThat(record().settings().blocks().closed()).isEqualTo(2);
    assertThat(record().openEndings()).isEmpty();
    assertThat(put(50, 1)).isEqualTo(Answer.EVENT_CLOSED);
    assertThat(put(200, 1)).isEqualTo(Answer.SAVED);
  }

  @Test
  void aBlocksEndingMayBeRepeatedAfterItsRunHasEndedEarlier() {
    scenario = new Scenario(3, RunSettings.of(2).withBlockSize(BLOCK));
    assertThat(end(Ending.ofBlock(0, 50, WAIT))).isEqualTo(Answer.OK);
    assertThat(end(Ending.ofRun(40, WAIT.multipliedBy(4)))).isEqualTo(Answer.OK);
    scenario.pass(8_000);

    assertThat(end(Ending.ofBlock(0, 50, WAIT))).isEqualTo(Answer.OK);
    assertThat(end(Ending.ofBlock(0, 30, WAIT))).isEqualTo(Answer.INVALID);
  }

  @Test
  void aRepeatMayLengthenTheWaitButNotMoveTheEnd() {
    scenario = new Scenario(3, RunSettings.of(2));
    assertThat(end(Ending.ofRun(10, WAIT))).isEqualTo(Answer.OK);
    assertThat(end(Ending.ofRun(10, WAIT.multipliedBy(2)))).isEqualTo(Answer.OK);
    assertThat(end(Ending.ofRun(10, Duration.ZERO))).isEqualTo(Answer.OK);
    assertThat(end(Ending.ofRun(11, WAIT))).isEqualTo(Answer.INVALID);

    scenario.pass(8_000);
    scenario.save(10);
    assertThat(put(11, 0)).isEqualTo(Answer.RUN_CLOSED);
  }

  /** The gaps between the two orders cover a tick, and the commit of the first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongerWaitHoldsHoweverCloselyItFollows(boolean ofBlocks) {
    scenario = new Scenario(3, RunSettings.of(2));
    CheckedClient other = scenario.simulation.newClient(Role.OPERATOR);
    for (int gapMs = 0; gapMs < 30; gapMs++) {
      long run = RUN + 1 + gapMs;
      scenario.simulation.insist(() -> other.openRun(run, RunSettings.of(2).withBlockSize(BLOCK)));
      Function<Duration, Ending> ending =
          wait -> ofBlocks ? Ending.ofBlock(0, 10, wait) : Ending.ofRun(10, wait);
      Pending<RunRecord> first =
          scenario.simulation.operator().end(run, ending.apply(Duration.ofMillis(300)));
      scenario.pass(gapMs);
      Pending<RunRecord> second = other.end(run, ending.apply(Ending.LONGEST_WAIT));
      assertThat(scenario.simulation.await(first).answer()).isEqualTo(Answer.OK);
      assertThat(scenario.simulation.await(second).answer()).isEqualTo(Answer.OK);
      scenario.pass(507);
      assertThat(scenario.simulation.await(scenario.readout.put(new Key(run, 5, 0), bytes("late"))))
          .extracting(Pending::answer)
          .isEqualTo(Answer.SAVED);
    }
  }

  @Test
  void aRepeatGetsItsWholeWait() {
    scenario = new Scenario(3, RunSettings.of(2));
    assertThat(end(Ending.ofRun(10, WAIT))).isEqualTo(Answer.OK);
    scenario.pass(4_000);
    assertThat(end(Ending.ofRun(10, WAIT))).isEqualTo(Answer.OK);
    scenario.pass(4_000);
    scenario.save(10);

    scenario.pass(3_000);
    assertThat(record().state()).isEqualTo(RunRecord.State.CLOSED);
  }

  @Test
  void onlyAFewBlocksEndAtOnceAndEachAtItsOwnEvent() {
    scenario = new Scenario(3, RunSettings.of(2).withBlockSize(BLOCK));
    assertThat(end(Ending.ofBlock(1, 99, WAIT))).isEqualTo(Answer.INVALID);
    for (long block = 0; block <= Ending.MOST_BLOCKS; block++) {
      assertThat(end(Ending.ofBlock(block, Ending.ANY_EVENT, Ending.LONGEST_WAIT)))
          .isEqualTo(block < Ending.MOST_BLOCKS ? Answer.OK : Answer.INVALID);
    }
    assertThat(end(Ending.ofRun(7, WAIT))).isEqualTo(Answer.OK);
  }

  @Test
  void theCloseOutlivesTheControllersOwner() {
    scenario = new Scenario(5, RunSettings.of(2));
    assertThat(end(Ending.ofRun(10, WAIT))).isEqualTo(Answer.OK);
    scenario.pass(2_000);
    SimNode owner = scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    owner.kill();
    scenario.pass(3_000);
    scenario.save(10);

    scenario.pass(8_000);
    assertThat(record().state()).isEqualTo(RunRecord.State.CLOSED);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 30})
  void theWaitStandsStillInAFullBufferOrShare(int percent) {
    scenario = new Scenario(3, RunSettings.of(1).withMaxFillPercent(percent));
    long event = fill();
    assertThat(end(Ending.ofRun(event, WAIT))).isEqualTo(Answer.OK);
    scenario.pass(15_000);
    assertThat(record().state()).isEqualTo(RunRecord.State.OPEN);

    scenario.drain();
    scenario.pass(15_000);
    assertThat(record().state()).isEqualTo(RunRecord.State.CLOSED);
  }

  @Test
  void itsOwnHalfBuiltEventsHoldNoEndingUp() {
    scenario = new Scenario(3, RunSettings.of(2));
    long event = fill();
    assertThat(end(Ending.ofRun(event, WAIT))).isEqualTo(Answer.OK);
    scenario.pass(30_000);
    assertThat(record().state()).isEqualTo(RunRecord.State.CLOSED);
  }

  @Test
  void norDoItsOwnStoppedGroups() {
    stopTheGroupOf(eventAwayFromTheController(RunSettings.of(2)));
    assertThat(end(Ending.ofRun(1_000_000, WAIT))).isEqualTo(Answer.UNKNOWN);
    scenario.pass(30_000);
    assertThat(record().state()).isEqualTo(RunRecord.State.CLOSING);
  }

  /** A writer offers only its newest fragment, and a patient put is never answered. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itWaitsForAReadoutThatAStoppedGroupHoldsUpThoughTheSignalIsDown(boolean offers) {
    long event = eventAwayFromTheController(RunSettings.of(2).withMaxStoppedPercent(100));
    EvbufClient patient = scenario.simulation.newClient(Role.READOUT, 120_000).unchecked();
    scenario.await(patient.prepare(RUN));
    List<SimNode> dead = stopTheGroupOf(event);
    List<Answer> answers = new ArrayList<>();
    Runnable offer =
        () ->
            patient
                .relay()
                .offer("w", RUN, event, 0, bytes("late"), result -> answers.add(result.answer()));
    if (offers) {
      offer.run();
    } else {
      patient
          .relay()
          .put("w", RUN, event, 0, bytes("late"), result -> answers.add(result.answer()));
    }
    long newest =
        LongStream.range(event + 1, event + 100)
            .filter(later -> scenario.groupOf(later) == scenario.groupOf(event))
            .findFirst()
            .orElseThrow();
    assertThat(end(Ending.ofRun(event, WAIT))).isEqualTo(Answer.UNKNOWN);
    for (int second = 0; second < 40; second++) {
      if (offers) {
        patient.relay().offer("w", RUN, newest, 0, bytes("later"), result -> {});
      }
      scenario.pass(1_000);
    }
    assertThat(record().state()).isEqualTo(RunRecord.State.OPEN);
    assertThat(scenario.cluster.reports()).flatMap(node -> node.flow().heldEndings()).contains(RUN);

    dead.forEach(SimNode::start);
    scenario.pass(8_000);
    offer.run();
    scenario.pass(30_000);
    assertThat(answers).last().isEqualTo(Answer.SAVED);
    assertThat(record().state()).isEqualTo(RunRecord.State.CLOSED);
  }

  /** Returns the first event that found no room. */
  private long fill() {
    long event = 0;
    for (int refusals = 0; refusals < 10; ) {
      if (scenario.put(event, 0, new byte[7_000]) == Answer.SAVED) {
        event++;
      } else {
        refusals++;
        scenario.pass(1_000);
      }
    }
    return event;
  }

  private long eventAwayFromTheController(RunSettings settings) {
    scenario =
        new Scenario(
            new Simulation(1, Layout.of(6, 2).withNodesPerZone(2), null),
            settings.withRangeWidth(1));
    return LongStream.range(0, 100)
        .filter(event -> holdersOutsideTheController(event).size() >= 2)
        .findFirst()
        .orElseThrow();
  }

  private List<SimNode> holdersOutsideTheController(long event) {
    List<SimNode> controller = scenario.cluster.holdersOf(ClusterMap.CONTROLLER);
    return scenario.cluster.holdersOf(scenario.groupOf(event)).stream()
        .filter(node -> !controller.contains(node))
        .toList();
  }

  private List<SimNode> stopTheGroupOf(long event) {
    List<SimNode> dead = holdersOutsideTheController(event);
    dead.forEach(SimNode::kill);
    scenario.pass(5_000);
    return dead;
  }

  @Test
  void aRangeThatNoGroupWasGivenIsShutOutOnlyAfterTheLastEvent() {
    JudgedSlot slot = new JudgedSlot();
    scenario = slot.scenario;
    long last = slot.event(50);
    assertThat(end(Ending.ofRun(last, WAIT))).isEqualTo(Answer.OK);

    assertThat(put(last + 1, 0)).isEqualTo(Answer.RUN_CLOSED);
    assertThat(put(slot.event(90), 0)).isEqualTo(Answer.RUN_CLOSED);
    scenario.save(last);
    assertThat(put(last + 1, 0)).isEqualTo(Answer.RUN_CLOSED);
  }

  private Answer end(Ending ending) {
    return scenario.simulation.await(scenario.simulation.operator().end(RUN, ending)).answer();
  }

  private Answer put(long event, int subdetector) {
    return scenario.put(event, subdetector, bytes("late"));
  }

  private RunRecord record() {
    return scenario.cluster.map().run(RUN).orElseThrow();
  }
}
