package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.LongStream;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.Queue;
import org.junit.jupiter.api.Test;

class ClaimTrailTest {
  private final ClaimTrail trail = new ClaimTrail(7);

  private void see(long nowMs, String worker, Queue queue, int attempt, long ageMs) {
    var holder = Optional.of(new HeldEvent.Holder(1, worker, queue, nowMs, attempt, 0, 500));
    trail.add(
        LongStream.range(0, 12)
            .mapToObj(event -> new HeldEvent(event, ageMs, new int[0], new int[0], holder, ""))
            .toList(),
        nowMs);
  }

  @Test
  void theFormerHolderIsNamedForAWhileAndNotTheOneWhoClearsUp() {
    see(1_000, "greedy", Queue.READY, 1, 1_000);
    see(2_000, "greedy", Queue.READY, 1, 2_000);
    assertThat(trail.hoarders()).isEmpty();

    see(3_000, "sound", Queue.READY, 2, 3_000);
    see(4_000, "sound", Queue.READY, 2, 4_000);
    assertThat(trail.hoarders()).containsExactly(new Hoarder(7, "greedy", 12));

    see(33_000, "sound", Queue.READY, 2, 33_000);
    assertThat(trail.hoarders()).isEmpty();
  }

  @Test
  void aFilterThatHandedItsEventsOnIsNotNamed() {
    see(5_000, "first stage", Queue.READY, 1, 5_000);
    see(6_000, "second stage", Queue.READY, 2, 500);
    see(9_000, "archiver", Queue.KEPT, 3, 2_000);
    assertThat(trail.hoarders()).isEmpty();
  }
}
