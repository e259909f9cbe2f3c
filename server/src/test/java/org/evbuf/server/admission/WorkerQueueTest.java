package org.evbuf.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.evbuf.protocol.Reply;
import org.evbuf.server.scheduler.Load;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.Refusals;
import org.evbuf.server.support.Ticks;
import org.junit.jupiter.api.Test;

class WorkerQueueTest {
  private static final int WINDOW_BYTES = ByteLimits.DEFAULT.workerWindow();
  private static final int EVENT_BYTES = 80_000;

  private int askedPerTick = 30;
  private long nowMs;
  private long putsWaitMs;
  private final Load load = new Load(ByteLimits.DEFAULT, () -> 0, () -> putsWaitMs);
  private final WorkerQueue queue = new WorkerQueue(ByteLimits.DEFAULT, load, () -> nowMs);
  private final ClientSession session = new ClientSession(null, null);
  private final List<Consumer<Reply>> delivering = new ArrayList<>();
  private final List<Reply> refusals = new ArrayList<>();

  @Test
  void aCallPastTheWindowWaitsForADeliveryToEnd() {
    claim(WINDOW_BYTES);
    claim(EVENT_BYTES);
    assertThat(delivering).hasSize(1);

    delivering.get(0).accept(Refusals.NO_ROOM);
    queue.admit();
    assertThat(delivering).hasSize(2);
  }

  @Test
  void onASaturatedNodeAWorkerIsSoonToldToAskAgain() {
    putsWaitMs = Load.FULL_MS;
    claim(EVENT_BYTES);
    pass(200);
    assertThat(refusals).isEmpty();

    pass(100);
    assertThat(refusals).containsExactly(Refusals.OVERLOADED);
    assertThat(delivering).isEmpty();
  }

  @Test
  void workersYieldToABurstButOutpaceALastingLoad() {
    putsWaitMs = Load.FULL_MS;
    assertThat(eventsClaimedOfOneATick(4)).isZero();

    assertThat(eventsClaimedOfOneATick(16)).isBetween(20 * Ticks.PER_SECOND, 26 * Ticks.PER_SECOND);
  }

  @Test
  void aSaturatedNodeLetsABurstsLastPutsPassAndWorkersCatchUpWithinTenSeconds() {
    putsWaitMs = 5 * Load.FULL_MS;
    assertThat(eventsClaimedOfOneATick(6)).isZero();

    assertThat(eventsClaimedOfOneATick(4)).isGreaterThanOrEqualTo(10 * Ticks.PER_SECOND);
  }

  @Test
  void workersThatHaveCaughtUpYieldAgainOnlyToANewBurst() {
    putsWaitMs = 5 * Load.FULL_MS;
    eventsClaimedOfOneATick(10);
    passWithoutClaims(2_000);
    assertThat(eventsClaimedOfOneATick(4)).isGreaterThanOrEqualTo(4 * Ticks.PER_SECOND);

    putsWaitMs = 0;
    passWithoutClaims(2_000);
    putsWaitMs = 5 * Load.FULL_MS;
    assertThat(eventsClaimedOfOneATick(4)).isZero();
  }

  @Test
  void aFarmThatNeverHasToWaitForItsShareKeepsIt() {
    putsWaitMs = Load.FULL_MS;
    askedPerTick = 3;

    assertThat(eventsClaimedOfOneATick(20)).isGreaterThan(20 * Ticks.PER_SECOND);
  }

  @Test
  void workersDoNotYieldToMoreThanABurstBrings() {
    putsWaitMs = Load.FULL_MS;
    queue.onPut((int) ByteLimits.DEFAULT.yieldedPuts());

    assertThat(eventsClaimedOfOneATick(2)).isGreaterThan(2 * Ticks.PER_SECOND);
  }

  @Test
  void aGroupThatCannotCommitHoldsUpOtherClaimsOnlyBriefly() {
    claim(WINDOW_BYTES);
    assertThat(queue.hasRoom()).isFalse();

    pass(500);
    assertThat(queue.hasRoom()).isTrue();
  }

  @Test
  void nothingIsClaimedForAWorkerThatHasLeft() {
    putsWaitMs = Load.FULL_MS;
    claim(EVENT_BYTES);
    session.close();
    putsWaitMs = 0;
    queue.admit();

    assertThat(delivering).isEmpty();
  }

  @Test
  void commitsHoldUpOnlyAFarmThatWaitsLongerForItsClaimsThanItsHandlersTake() {
    putsWaitMs = Load.FULL_MS;
    queue.onPut(2 * (int) ByteLimits.DEFAULT.yieldedPuts());
    pass(2_000);
    assertThat(queue.heldUpByCommits()).as("a farm that is away").isFalse();

    queue.onPut(2 * (int) ByteLimits.DEFAULT.yieldedPuts());
    claimFor100Ms(250);
    assertThat(queue.heldUpByCommits()).as("a slow farm").isFalse();
    claimFor100Ms(20);
    assertThat(queue.heldUpByCommits()).as("a quick farm").isTrue();
    pass(2_000);
    assertThat(queue.heldUpByCommits()).as("a farm that has gone").isFalse();
  }

  private void claimFor100Ms(int handlerMs) {
    Consumer<Reply> worker = queue.deliver(EVENT_BYTES, handlerMs, reply -> {});
    pass(100);
    worker.accept(new Reply.Done());
  }

  /** Readouts bring one event a tick, and workers ask for more. */
  private int eventsClaimedOfOneATick(int seconds) {
    int claimed = 0;
    for (int tick = 0; tick < seconds * Ticks.PER_SECOND; tick++) {
      queue.onPut(EVENT_BYTES);
      for (int worker = 0; worker < askedPerTick; worker++) {
        claim(EVENT_BYTES);
      }
      tick();
      claimed += delivering.size();
      delivering.forEach(delivery -> delivery.accept(Refusals.NO_ROOM));
      delivering.clear();
    }
    return claimed;
  }

  private void claim(int bytes) {
    queue.submit(session, () -> delivering.add(queue.deliver(bytes, reply -> {})), refusals::add);
  }

  /** The claims that were still waiting end, and count no more. */
  private void passWithoutClaims(int durationMs) {
    pass(durationMs);
    delivering.forEach(delivery -> delivery.accept(Refusals.NO_ROOM));
    delivering.clear();
  }

  private void pass(int durationMs) {
    for (int ms = 0; ms < durationMs; ms += Ticks.TICK_MS) {
      tick();
    }
  }

  private void tick() {
    nowMs += Ticks.TICK_MS;
    queue.tick(false);
    queue.admit();
  }
}
