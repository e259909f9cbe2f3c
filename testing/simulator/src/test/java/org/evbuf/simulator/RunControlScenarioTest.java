package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.evbuf.client.Claim;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changing an open run, and discarding a closed one. */
@Tag("slow")
class RunControlScenarioTest {
  private static final long RUN = Scenario.RUN;
  private static final RunSettings NARROW = RunSettings.of(1).withRangeWidth(1);

  private Scenario scenario;

  @Test
  void ordersThatAddToTheRecordsOfRunsLeaveAFullBufferItsRoomForClaims() {
    scenario = new Scenario(new Simulation(1, Layout.of(3, 4), null), NARROW);
    for (long event = 0; scenario.put(event, 0, new byte[10_000]) == Answer.SAVED; ) {
      event++;
    }
    List<Integer> leftOut = IntStream.range(0, 100).boxed().toList();
    long run = RUN + 1;
    while (run <= RUN + 25) {
      assertThat(openAndLeaveOut(run++, 200, leftOut)).isTrue();
    }
    Random random = new Random(1);
    List<Integer> scattered;
    do {
      assertThat(run).as("the orders that a full buffer takes").isLessThan(RUN + 100);
      scattered = random.ints(0, 4096).distinct().limit(1024).boxed().toList();
    } while (openAndLeaveOut(run++, 4096, scattered));

    scenario.drain();
    assertThat(openAndLeaveOut(run - 1, 4096, scattered)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/closed-runs-fill-a-node.md",
      withExceptions = AssertionError.class)
  void runsThatAreLongOverLeaveRoomForNewOnes() {
    Layout usual = Layout.of(3, 1);
    Layout smallIndex = new Layout(usual.shape(), 1, usual.segments(), usual.sizes(), 60 << 10);
    scenario = new Scenario(new Simulation(1, smallIndex, null), NARROW);
    for (long run = RUN + 1; run < RUN + 1_000; run++) {
      assertThat(scenario.simulation.await(operator().openRun(run, NARROW)).answer())
          .as("run %d", run)
          .isEqualTo(Answer.OK);
      scenario.simulation.await(operator().closeRun(run));
    }
  }

  private boolean openAndLeaveOut(long run, int subdetectors, List<Integer> leftOut) {
    Simulation simulation = scenario.simulation;
    return simulation.await(operator().openRun(run, RunSettings.of(subdetectors))).answer()
            == Answer.OK
        && simulation
                .await(operator().admin("leave out", admin -> admin.expect(run, leftOut, 0, false)))
                .answer()
            == Answer.OK;
  }

  @Test
  void aNewFillingTimeHoldsForBegunEventsAndOutlivesARestart() {
    scenario = new Scenario(3, RunSettings.of(2).withIncompleteAfterMs(20_000));
    scenario.save(1);
    change(RunChange.NONE.withIncompleteAfterMs(0));
    restartAll();
    scenario.pass(75_000);
    assertThat(ledger().filling()).isEqualTo(1);

    change(RunChange.NONE.withIncompleteAfterMs(1_000));
    assertThat(scenario.claimOne().grant().incomplete()).isEqualTo(Incomplete.TIMED_OUT);
    close();
    assertThat(scenario.simulation.await(operator().changeRun(RUN, RunChange.NONE)).answer())
        .isEqualTo(Answer.RUN_CLOSED);
  }

  @Test
  void aLowerCountQuarantinesAtTheNextFailure() {
    scenario = new Scenario(3, RunSettings.of(1).withQuarantineAfter(1_000));
    scenario.save(0);
    for (long good = 1; good <= 5; good++) {
      assertThat(ledger().quarantined()).isZero();
      if (good == 5) {
        change(RunChange.NONE.withQuarantineAfter(3));
      }
      scenario.save(good);
      CheckedClient worker = scenario.simulation.newClient(Role.WORKER);
      claimAndAct(worker, good, Action.Kind.DELETE);
      claimAndAct(worker, 0, Action.Kind.RELEASE);
    }
    assertThat(ledger().quarantined()).isEqualTo(1);

    close();
    assertThat(discard().discarded()).isZero();
    assertThat(scenario.claim(Scenario.options(Queue.KEPT)))
        .singleElement()
        .matches(claim -> claim.grant().quarantined());
  }

  @Test
  void aDiscardEmptiesAFullBufferButForWhatIsKept() {
    scenario = new Scenario(3, NARROW);
    long events = 0;
    while (scenario.put(events, 0, new byte[2_000]) == Answer.SAVED) {
      events++;
    }
    Claim kept = scenario.claimOne();
    assertThat(scenario.act(kept, Action.Kind.KEEP)).isEqualTo(Answer.OK);
    Claim held =
        scenario.claim(Scenario.options(Queue.READY).withLease(Duration.ofHours(1))).get(0);
    close();
    assertThat(scenario.await(scenario.readout.unchecked().busy()).busy()).isTrue();

    Ledger after = new Ledger(events, 0, 0, 0, 1, 0, 0, 0, 0, events - 1);
    assertThat(discard()).isEqualTo(after);
    assertThat(scenario.act(held, Action.Kind.KEEP)).isEqualTo(Answer.STALE_TOKEN);
    assertThat(
            scenario
                .await(scenario.readout.unchecked().awaitBusy(false, Duration.ofSeconds(5)))
                .busy())
        .isFalse();

    restartAll();
    scenario.pass(15_000);
    assertThat(scenario.put(held.event(), 0, new byte[2_000])).isEqualTo(Answer.SAVED);
    assertThat(scenario.scanAll().value())
        .extracting(Fragment::event)
        .containsExactly(kept.event());
    assertThat(scenario.claim(Scenario.options(Queue.READY))).isEmpty();
    assertThat(discard()).isEqualTo(after);
    scenario.simulation.insist(() -> operator().openRun(RUN + 1, NARROW));
    for (long event = 0; event < events / 2; event++) {
      Key key = new Key(RUN + 1, event, 0);
      assertThat(scenario.simulation.await(scenario.readout.put(key, new byte[2_000])).answer())
          .isEqualTo(Answer.SAVED);
    }
  }

  @Test
  void aRunThatSomeGroupHasYetToCloseLosesNothing() {
    scenario = new Scenario(12, NARROW);
    for (long event = 0; event < 24; event++) {
      scenario.save(event);
    }
    assertThat(uncheckedDiscard()).isEqualTo(Answer.INVALID);
    long away = scenario.eventHeldAwayFrom(scenario.cluster.holdersOf(0).subList(0, 2));
    List<SimNode> lost = scenario.cluster.holdersOf(scenario.groupOf(away)).subList(0, 2);
    lost.forEach(SimNode::kill);
    assertThat(scenario.simulation.await(operator().closeRun(RUN)).answer())
        .isEqualTo(Answer.UNKNOWN);
    assertThat(uncheckedDiscard()).isEqualTo(Answer.INVALID);

    lost.forEach(SimNode::start);
    close();
    assertThat(ledger().ready()).isEqualTo(24);
    lost.forEach(SimNode::kill);
    assertThat(scenario.simulation.await(operator().discardRun(RUN)).answer())
        .isEqualTo(Answer.UNKNOWN);
    lost.forEach(SimNode::start);
    assertThat(discard().discarded()).isEqualTo(24);
  }

  private Answer uncheckedDiscard() {
    return scenario
        .simulation
        .await(operator().admin("discard", admin -> admin.discardRun(RUN)))
        .answer();
  }

  private void claimAndAct(CheckedClient worker, long event, Action.Kind kind) {
    Claim claim =
        scenario
            .simulation
            .await(worker.claim(RUN, event, Scenario.options(Queue.READY)))
            .value()
            .get(0);
    assertThat(scenario.simulation.await(worker.act(claim, kind)).answer()).isEqualTo(Answer.OK);
  }

  private void change(RunChange change) {
    scenario.simulation.insist(() -> operator().changeRun(RUN, change));
    scenario.pass(500);
  }

  private void close() {
    scenario.simulation.insist(() -> operator().closeRun(RUN));
  }

  private Ledger discard() {
    return scenario.simulation.insist(() -> operator().discardRun(RUN)).value();
  }

  private Ledger ledger() {
    return scenario.await(operator().unchecked().admin().ledger(RUN));
  }

  private void restartAll() {
    scenario.cluster.nodes().forEach(SimNode::cutPower);
    scenario.cluster.nodes().forEach(SimNode::start);
  }

  private CheckedClient operator() {
    return scenario.simulation.operator();
  }
}
