package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;
import static org.evbuf.simulator.Scenario.bytes;
import static org.evbuf.simulator.Scenario.key;

import java.time.Duration;
import java.util.List;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Sample;
import org.evbuf.client.Span;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.SpanLedger;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Test;

/** Every call finds an event that its slot's stand-in holds. */
public class GuestsScenarioTest {
  private final Scenario scenario =
      new Scenario(12, RunSettings.of(2).withRangeWidth(4).withStandIns(true));
  private final Simulation simulation = scenario.simulation;
  private final Cluster cluster = scenario.cluster;
  private final CheckedClient operator = simulation.operator();
  private final int home = cluster.homeOf(RUN, 0);

  /** Events 0 and 1 go to the stand-in, and only the first is complete. */
  public GuestsScenarioTest() {
    scenario.pass(1_000);
    stop(home);
    scenario.save(0);
    scenario.save(1);
    assertThat(scenario.put(0, 1, bytes("second"))).isEqualTo(Answer.SAVED);
    assertThat(scenario.groupOf(0)).isNotEqualTo(home);
  }

  @Test
  void callsOnAGuestRangeNeedNoHome() {
    assertThat(simulation.await(scenario.worker.get(key(0, 1))).value()).hasSize(1);
    assertThat(simulation.await(scenario.worker.get(key(2, 0))).value()).isEmpty();
    assertThat(
            simulation.await(scenario.worker.scan(RUN, Span.ofEvents(0, 3), Selection.ALL)).value())
        .hasSize(3);
    assertThat(simulation.await(operator.markIncomplete(RUN, 1, 3)).value()).isEqualTo(1);

    assertThat(claimByKey().value()).hasSize(1);
    assertThat(simulation.await(operator.takeBack(RUN, 0)).value()).isPresent();
    Claim claim = claimByKey().value().get(0);
    assertThat(
            scenario
                .await(
                    scenario.worker.unchecked().readPage(RUN, 0, claim.token(), Selection.ALL, 0))
                .fragments())
        .hasSize(2);
    assertThat(simulation.await(scenario.worker.actGathered(claim, Action.Kind.DELETE)).answer())
        .isEqualTo(Answer.OK);

    SpanLedger ledger = simulation.await(operator.ledger(RUN, 0, 3)).value();
    assertThat(List.of(ledger.finished(), ledger.ready())).containsExactly(1L, 1L);
  }

  @Test
  void wholeRunCallsCountGuestsOnceAfterAllNodesRestart() {
    cluster.upNodes().forEach(SimNode::kill);
    startAll();

    assertThat(scenario.scanAll().value()).hasSize(3);
    assertThat(scenario.await(operator.unchecked().sample(RUN, 5, Selection.ALL)))
        .extracting(Sample::event)
        .containsExactly(0L);
    simulation.insist(() -> operator.closeRun(RUN));
    assertThat(scenario.put(0, 1, bytes("second"))).isEqualTo(Answer.SAVED);
    assertThat(scenario.put(2, 0, bytes("late"))).isEqualTo(Answer.RUN_CLOSED);
    scenario.drain();
    assertThat(simulation.await(operator.ledger(RUN, 0, -1)).value().finished()).isEqualTo(2);
  }

  @Test
  public void theHomesNoEndsNoCall() {
    int standIn = scenario.groupOf(0);
    startAll();
    simulation.insist(() -> operator.closeRun(RUN));
    stop(standIn);

    EvbufClient fresh = simulation.newClient(Role.OPERATOR).unchecked();
    var read = fresh.get(RUN, 0, 1);
    var retry = fresh.put(RUN, 0, 1, bytes("second"));
    var claim = fresh.claim(RUN, 0, Scenario.options(Queue.READY));
    var ledger = fresh.admin().ledger(RUN, 0, 0);
    scenario.pass(20_000);

    assertThat(read).as("the read").isCompletedExceptionally();
    assertThat(retry.join().answer()).as("the retry").isIn(Answer.NO_MAJORITY, Answer.UNKNOWN);
    assertThat(claim).as("the claim").isCompletedExceptionally();
    assertThat(ledger).as("the ledger").isCompletedExceptionally();
  }

  private Pending<List<Claim>> claimByKey() {
    return simulation.await(
        scenario.worker.claim(
            RUN, 0, Scenario.options(Queue.READY).withLease(Duration.ofMinutes(1))));
  }

  private void stop(int group) {
    cluster.holdersOf(group).stream().limit(2).toList().forEach(SimNode::kill);
  }

  private void startAll() {
    cluster.nodes().stream().filter(node -> !node.up()).forEach(SimNode::start);
    simulation.awaitFullCopies();
  }
}
