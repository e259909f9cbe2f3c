package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.protocol.Action.Kind.DELETE;
import static org.evbuf.protocol.Action.Kind.KEEP;
import static org.evbuf.protocol.Action.Kind.RENEW;
import static org.evbuf.simulator.Scenario.LEASE_MS;
import static org.evbuf.simulator.Scenario.RUN;
import static org.evbuf.simulator.Scenario.bytes;
import static org.evbuf.simulator.Scenario.options;

import java.time.Duration;
import java.util.List;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Test;

/** The races in an event's life. The checker watches each scenario too. */
class ClaimScenarioTest {
  @Test
  void workerPausedAcrossAnOwnerChangeIsRejectedInEveryWay() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    scenario.save(0);
    Claim paused = scenario.claimOne();

    scenario.ownerOf(0).kill();
    Claim current = scenario.claimOne();

    assertThat(current.token()).isGreaterThan(paused.token());
    assertThat(current.grant().attempt()).isEqualTo(2);
    Pending<?> read = scenario.simulation.await(scenario.worker.read(paused, Selection.ALL));
    assertThat(read.answer()).isEqualTo(Answer.STALE_TOKEN);
    assertThat(Action.Kind.values())
        .allMatch(kind -> scenario.act(paused, kind) == Answer.STALE_TOKEN);
    assertThat(scenario.act(current, DELETE)).isEqualTo(Answer.OK);
  }

  @Test
  void leaseOutlivesItsOwner() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    scenario.save(0);
    Claim claim = scenario.claimOne();
    scenario.pass(LEASE_MS * 3 / 4);

    scenario.ownerOf(0).cutPower();
    scenario.pass(LEASE_MS * 3 / 4);

    assertThat(scenario.act(claim, RENEW)).isEqualTo(Answer.OK);
    assertThat(scenario.act(claim, DELETE)).isEqualTo(Answer.OK);
  }

  @Test
  void retryAfterDeleteIsComparedThenForgottenAndNeverBringsTheEventBack() {
    Scenario scenario = new Scenario(3, new RunSettings(1, 64, 0, 0, 20_000, 10));
    assertThat(scenario.put(0, 0, bytes("first"))).isEqualTo(Answer.SAVED);
    Claim claim = scenario.claimOne();
    assertThat(scenario.act(claim, DELETE)).isEqualTo(Answer.OK);
    scenario.cluster.nodes().forEach(SimNode::cutPower);
    scenario.cluster.nodes().forEach(SimNode::start);

    assertThat(scenario.put(0, 0, bytes("first"))).isEqualTo(Answer.SAVED);
    assertThat(scenario.put(0, 0, bytes("other"))).isEqualTo(Answer.CONFLICT);
    assertThat(scenario.act(claim, DELETE)).isEqualTo(Answer.OK);

    scenario.pass(60_000);
    assertThat(scenario.put(0, 0, bytes("first"))).isEqualTo(Answer.FINISHED);
    assertThat(scenario.claim(options(Queue.READY))).isEmpty();
  }

  @Test
  void keepCanBeRepeatedWhileAnArchiverHoldsTheEvent() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    scenario.save(0);
    Claim filter = scenario.claimOne();
    assertThat(scenario.act(filter, KEEP)).isEqualTo(Answer.OK);
    Claim archiver = scenario.claim(options(Queue.KEPT)).get(0);

    assertThat(scenario.act(filter, KEEP)).isEqualTo(Answer.OK);
    assertThat(scenario.act(filter, DELETE)).isEqualTo(Answer.STALE_TOKEN);
    assertThat(scenario.act(archiver, DELETE)).isEqualTo(Answer.OK);
  }

  @Test
  void quarantineNeedsThreeWorkers() {
    Scenario scenario =
        new Scenario(3, new RunSettings(1, 64, 0, 0, 300_000, 3).withRetryWindowGivingWay(true));
    scenario.save(0);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(scenario.claim(options(Queue.READY).withWorker(1))).hasSize(1);
    }
    scenario.save(1);
    Claim healthy = scenario.claim(options(Queue.READY).withWorker(1)).get(0);
    assertThat(scenario.act(healthy, DELETE)).isEqualTo(Answer.OK);
    for (long worker : new long[] {1, 2, 3}) {
      assertThat(scenario.claim(options(Queue.READY).withWorker(worker))).hasSize(1);
    }

    Grant grant = scenario.claim(options(Queue.KEPT)).get(0).grant();

    assertThat(grant.quarantined()).isTrue();
    assertThat(grant.filterAttempts()).isEqualTo(5);
    assertThat(scenario.claim(options(Queue.READY))).isEmpty();
  }

  @Test
  void fragmentThatLosesTheRaceWithAMarkIsRefused() {
    Scenario scenario = new Scenario(3, RunSettings.of(2));
    scenario.save(0);
    assertThat(scenario.claim(options(Queue.READY))).isEmpty();

    scenario.simulation.insist(() -> scenario.simulation.operator().markIncomplete(RUN, 0, 9));

    assertThat(scenario.put(0, 1, bytes("late"))).isEqualTo(Answer.EVENT_CLOSED);
    Grant grant = scenario.claimOne().grant();
    assertThat(grant.incomplete()).isEqualTo(Incomplete.MARKED);
    assertThat(grant.missing()).containsExactly(1);
  }

  @Test
  void bufferFullOfHalfBuiltEventsDrainsWithFullAfter() {
    Scenario scenario = new Scenario(3, RunSettings.of(2).withFullAfterMs(30_000));
    long refused = 0;
    while (scenario.put(refused, 0, new byte[15_000]) == Answer.SAVED) {
      refused++;
    }
    assertThat(scenario.put(refused, 0, new byte[15_000])).isEqualTo(Answer.FULL);
    assertThat(scenario.put(0, 0, new byte[15_000])).as("a retry").isEqualTo(Answer.SAVED);
    assertThat(scenario.put(refused - 1, 1, new byte[15_000]))
        .as("a begun event")
        .isEqualTo(Answer.SAVED);
    assertThat(scenario.act(scenario.claimOne(), DELETE)).isEqualTo(Answer.OK);

    int marked = 0;
    for (long event = refused, endMs = scenario.simulation.timeline().nowMs() + 300_000;
        event < refused + 20; ) {
      assertThat(scenario.simulation.timeline().nowMs()).isLessThan(endMs);
      event += scenario.put(event, 0, new byte[15_000]) == Answer.SAVED ? 1 : 0;
      List<Claim> claims =
          scenario.claim(options(Queue.READY).withMax(4).withWait(Duration.ofMillis(100)));
      for (Claim claim : claims) {
        assertThat(claim.grant().incomplete()).isEqualTo(Incomplete.SPACE);
        scenario.act(claim, DELETE);
        marked++;
      }
    }
    assertThat(marked).isPositive();
  }
}
