package org.evbuf.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.server.admission.WorkerQueue.Rung.DISK;
import static org.evbuf.server.admission.WorkerQueue.Rung.MEMORY;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.evbuf.protocol.Reply;
import org.evbuf.server.admission.WorkerQueue.Rung;
import org.evbuf.server.scheduler.Load;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.Refusals;
import org.evbuf.server.support.Ticks;
import org.junit.jupiter.api.Test;

class WorkerQueueTest {
  private static final int WINDOW_BYTES = ByteLimits.DEFAULT.workerWindow();
  private static final int EVENT_BYTES = 80_000;
  private static final int SATURATED_MS = 5 * Load.FULL_MS;

  private boolean full;
  private long nowMs;
  private long putsWaitMs;
  private final Load load = new Load(ByteLimits.DEFAULT, () -> 0, () -> putsWaitMs);
  private final WorkerQueue queue = new WorkerQueue(() -> WINDOW_BYTES, load, () -> nowMs);
  private final ClientSession session = new ClientSession(null, null);
  private final List<Consumer<Reply>> delivering = new ArrayList<>();
  private final List<Reply> refusals = new ArrayList<>();

  @Test
  void aCallPastTheWindowWaitsForADeliveryToEnd() {
    claim(MEMORY, WINDOW_BYTES);
    claim(MEMORY, EVENT_BYTES);
    assertThat(delivering).hasSize(1);

    delivering.get(0).accept(Refusals.NO_ROOM);
    queue.admit();
    assertThat(delivering).hasSize(2);
  }

  @Test
  void onASaturatedNodeAWorkerIsSoonToldToAskAgain() {
    putsWaitMs = SATURATED_MS;
    claim(MEMORY, EVENT_BYTES);
    pass(200);
    assertThat(refusals).isEmpty();

    pass(100);
    assertThat(refusals).containsExactly(Refusals.OVERLOADED);
    assertThat(delivering).isEmpty();
  }

  @Test
  void claimsFromTheDiskYieldBeforeThoseFromMemory() {
    putsWaitMs = 2 * Load.FULL_MS;
    claim(DISK, EVENT_BYTES);
    assertThat(delivering).isEmpty();

    claim(MEMORY, EVENT_BYTES);
    assertThat(delivering).hasSize(1);
  }

  @Test
  void aWaitingClaimStepsDownWhenOthersHaveTakenWhatWasInMemory() {
    putsWaitMs = SATURATED_MS;
    AtomicReference<Rung> rung = new AtomicReference<>(MEMORY);
    queue.submit(session, rung::get, () -> delivering.add(reply -> {}), refusals::add);
    rung.set(DISK);
    putsWaitMs = 2 * Load.FULL_MS;
    queue.admit();
    assertThat(delivering).isEmpty();

    putsWaitMs = 0;
    queue.admit();
    assertThat(delivering).hasSize(1);
  }

  @Test
  void howeverLongPutsSaturateANodeItGivesWorkersOneCallASecond() {
    putsWaitMs = SATURATED_MS;

    assertThat(claimsServedIn(60)).isBetween(55, 60);
  }

  @Test
  void aNodeWithRoomServesOldestFirstWhileItHasTimeToSpare() {
    pass(1_000);
    assertThat(queue.servesOldestFirst()).isTrue();

    putsWaitMs = SATURATED_MS;
    pass(1_000);
    assertThat(queue.servesOldestFirst()).isFalse();

    putsWaitMs = 0;
    pass(1_000);
    assertThat(queue.servesOldestFirst()).isTrue();
  }

  @Test
  void workersDoNotYieldInAFullBuffer() {
    putsWaitMs = SATURATED_MS;
    full = true;
    tick();
    claim(DISK, EVENT_BYTES);

    assertThat(delivering).hasSize(1);
    assertThat(queue.servesOldestFirst()).isTrue();
  }

  @Test
  void aGroupThatCannotCommitHoldsUpOtherClaimsOnlyBriefly() {
    claim(MEMORY, WINDOW_BYTES);
    assertThat(queue.hasRoom(MEMORY)).isFalse();

    pass(500);
    assertThat(queue.hasRoom(MEMORY)).isTrue();
  }

  @Test
  void nothingIsClaimedForAWorkerThatHasLeft() {
    putsWaitMs = SATURATED_MS;
    claim(MEMORY, EVENT_BYTES);
    session.close();
    putsWaitMs = 0;
    queue.admit();

    assertThat(delivering).isEmpty();
  }

  private int claimsServedIn(int seconds) {
    int served = 0;
    for (int tick = 0; tick < seconds * Ticks.PER_SECOND; tick++) {
      claim(MEMORY, EVENT_BYTES);
      tick();
      served += delivering.size();
      delivering.forEach(delivery -> delivery.accept(Refusals.NO_ROOM));
      delivering.clear();
    }
    return served;
  }

  private void claim(Rung rung, int bytes) {
    queue.submit(
        session,
        () -> rung,
        () -> delivering.add(queue.deliver(rung, bytes, reply -> {})),
        refusals::add);
  }

  private void pass(int durationMs) {
    for (int ms = 0; ms < durationMs; ms += Ticks.TICK_MS) {
      tick();
    }
  }

  private void tick() {
    nowMs += Ticks.TICK_MS;
    queue.tick(full);
    queue.admit();
  }
}
