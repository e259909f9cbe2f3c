package org.evbuf.client.core.claim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Outcome;
import org.evbuf.client.RemoteLoop;
import org.evbuf.client.WorkOptions;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times here are the fake loop's. */
class RemoteLoopTest implements RemoteLoop.Relay {
  private static final int LEASE_MS = 30_000;
  private static final int STEP_MS = 50;

  private final FakeCluster cluster = new FakeCluster(5);
  private final List<Claim> begun = new ArrayList<>();
  private boolean queues;
  private boolean recalled;
  private final RemoteLoop loop =
      cluster
          .client()
          .workRemotely(
              WorkOptions.of(Queue.READY, 4).withLease(Duration.ofMillis(LEASE_MS)),
              7,
              "",
              Duration.ofSeconds(15),
              this);

  @Override
  public void onClaims(List<Claim> claims) {
    begun.addAll(claims);
  }

  @Override
  public void onOutcome(long token, Outcome outcome) {}

  @Override
  public void onClaimFailure(EvbufException failure) {}

  @Override
  public void onSilence() {}

  @Override
  public boolean queues() {
    return queues;
  }

  @Override
  public void onRecall() {
    recalled = true;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAWorkerThatQueuesGetsEventsAheadAndTheyAreRecalled(boolean queues) {
    this.queues = queues;
    cluster.node(1).oldestAgeMs = 1_000;
    LongStream.range(0, 100).forEach(cluster.node(1)::offer);
    loop.heard();
    cluster.loop.pass(20);
    begun.forEach(claim -> loop.done(claim.token()));
    begun.clear();
    cluster.loop.pass(50);
    assertThat(recalled).isFalse();
    cluster.loop.pass(100);
    assertThat(begun).hasSize(queues ? 8 : 4);
    assertThat(recalled).isEqualTo(queues);
    assertThat(cluster.actions).as("only the worker knows which have begun").isEmpty();
  }

  @Test
  void fourFifthsOfALeaseAreLeftWheneverTheRelayDies() {
    int renewals = 0;
    long renewedMs = 0;
    for (long nowMs = 0; nowMs < 2 * LEASE_MS; nowMs += STEP_MS) {
      if (nowMs % loop.heartbeat().toMillis() == 0) {
        loop.heard();
      }
      if (nowMs == 2_000) { // Too late for the next heartbeat to renew it.
        cluster.node(1).offer(0);
        renewedMs = nowMs;
      }
      cluster.loop.pass(STEP_MS);
      if (cluster.received(Request.Act.class).size() > renewals) {
        renewals++;
        renewedMs = nowMs;
      }
      assertThat(nowMs - renewedMs).isLessThan(LEASE_MS / 5);
    }
    assertThat(begun).hasSize(1);
  }

  @Test
  void aStoppedLoopEndsOnceItHasGivenBackAClaimThatWasOnItsWay() {
    cluster.nodes.forEach(node -> node.commitMs = 20);
    cluster.node(1).offer(0);
    loop.heard();
    while (cluster.node(1).received(Request.Claim.class).isEmpty()) {
      cluster.loop.pass(1);
    }
    loop.stop();
    cluster.loop.pass(1_000);
    assertThat(begun).isEmpty();
    assertThat(cluster.actions).extracting(Action::kind).containsExactly(Action.Kind.GIVE_BACK);
    assertThat(loop.ended()).isCompleted();
  }

  @Test
  void anAdoptedClaimIsRenewedOnlyForTheRestOfItsLongestHold() {
    Duration age = WorkOptions.of(Queue.READY, 4).longestHold().minusSeconds(1);
    cluster.loop.await(loop.adopt(FakeCluster.RUN, 0, 99, age, false));
    heardFor(1_500);
    assertThat(cluster.actions).extracting(Action::kind).containsOnly(Action.Kind.RENEW);
    cluster.actions.clear();
    heardFor(2 * LEASE_MS);
    assertThat(cluster.actions).isEmpty();
  }

  private void heardFor(int ms) {
    for (int passed = 0; passed < ms; passed += STEP_MS) {
      loop.heard();
      cluster.loop.pass(STEP_MS);
    }
  }

  @Test
  void aSuspectWaitsUntilTheAdoptedClaimsHaveEnded() {
    cluster.suspects.add(1L);
    cluster.loop.await(loop.adopt(FakeCluster.RUN, 0, 99, Duration.ZERO, false));
    loop.heard();
    cluster.node(1).offer(1);
    cluster.loop.pass(3_000);
    assertThat(begun).isEmpty();
    loop.done(99);
    cluster.node(1).offer(1);
    cluster.loop.pass(3_000);
    assertThat(begun).extracting(Claim::event).containsExactly(1L);
  }
}
