package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.key;

import java.util.List;
import org.evbuf.client.Fragment;
import org.evbuf.client.Span;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Test;

/**
 * A spare becomes the owner while it lacks the payloads of half-built events, which no claim makes
 * it fetch.
 */
public class SpareOwnerScenarioTest {
  private static final int EVENTS = 200;
  private static final int VALUE_BYTES = 15_000;

  private final Layout usual = Layout.of(3, 1);
  private final Scenario scenario =
      new Scenario(
          new Simulation(
              1, new Layout(usual.shape(), 1, 200, usual.sizes(), usual.indexBytes()), null),
          RunSettings.of(2).withRangeWidth(4096));

  private SimNode spare;
  private SimNode chosen;

  @Test
  public void lateCopiesAreFetchedThoughLogTimeStepsBack() {
    electSpareAfterIdling();
    scenario.pass(10_000);

    assertThat(holdersOf(EVENTS - 1)).as("the holders").contains(spare, chosen);
    assertThat(scenario.scanAll().value()).hasSize(EVENTS + 1);
  }

  @Test
  void theAgeOfLateCopiesKeepsRisingThoughLogTimeStepsBack() {
    electSpareAfterIdling();
    long ageMs = spare.report().gauges().lateCopyAgeMs();
    scenario.pass(200);

    assertThat(ageMs).isPositive();
    assertThat(spare.report().gauges().lateCopyAgeMs()).isGreaterThan(ageMs);
  }

  @Test
  void aPayloadThatAReadWaitsForIsFetchedFirst() {
    scenario.pass(3_000);
    electSpare();

    Pending<List<Fragment>> read =
        scenario.simulation.await(scenario.worker.get(key(EVENTS - 1, 0)));

    assertThat(read.value()).hasSize(1);
    assertThat(spare.report().gauges().lateCopyBytes()).isGreaterThan(EVENTS * VALUE_BYTES / 2);
  }

  @Test
  void aLateCopyThatCannotBeFetchedInTimeIsNotCalledDamaged() {
    scenario.pass(3_000);
    electSpare();
    CheckedClient hasty = scenario.simulation.newClient(Role.WORKER, 300);
    scenario.simulation.await(hasty.get(key(EVENTS, 0)));
    chosen.disk().stallReads();

    assertThat(scenario.simulation.await(hasty.get(key(EVENTS / 2, 0))).answer())
        .isEqualTo(Answer.NO_MAJORITY);
  }

  @Test
  void aGetDoesNotWaitForAllThatAnEarlierScanLacks() {
    scenario.pass(3_000);
    electSpare();
    scenario.worker.scan(Scenario.RUN, Span.ofEvents(0, -1), Selection.ALL);
    scenario.pass(100);

    Pending<List<Fragment>> read =
        scenario.simulation.await(scenario.worker.get(key(EVENTS - 1, 0)));

    assertThat(read.value()).hasSize(1);
    assertThat(spare.report().gauges().lateCopyBytes()).isGreaterThan(EVENTS * VALUE_BYTES / 2);
  }

  /** An empty group logs no time, so a restarted owner's log time is behind its followers'. */
  private void electSpareAfterIdling() {
    scenario.pass(120_000);
    SimNode first = scenario.ownerOf(0);
    first.kill();
    scenario.pass(1_000);
    first.start();
    scenario.pass(10_000);
    electSpare();
  }

  private void electSpare() {
    SimNode owner = scenario.ownerOf(0);
    for (int event = 0; event < EVENTS; event++) {
      scenario.readout.put(key(event, 0), new byte[VALUE_BYTES]);
      scenario.pass(5);
    }
    scenario.awaitThat(
        "all are saved", () -> scenario.simulation.checker().savedEvents() == EVENTS);
    List<SimNode> followers = scenario.followersOf(0);
    int first = holdersOf(EVENTS - 1).contains(followers.get(0)) ? 0 : 1;
    chosen = followers.get(first);
    spare = followers.get(1 - first);
    scenario.pass(400);
    // The last entry reaches only the spare, so only it can follow the owner.
    scenario.simulation.network().cut((from, to) -> from == owner.host() && to == chosen.host());
    scenario.save(EVENTS);
    owner.kill();
    scenario.simulation.network().lag(chosen.host(), 20);
    scenario.awaitThat(
        "the spare owns",
        () -> scenario.cluster.ownerOf(scenario.groupOf(0)).orElse(null) == spare);
    scenario.pass(100);
    assertThat(holdersOf(EVENTS - 1)).doesNotContain(spare);
  }

  private List<SimNode> holdersOf(long event) {
    return scenario.simulation.majorityRule().holdersOf(key(event, 0));
  }
}
