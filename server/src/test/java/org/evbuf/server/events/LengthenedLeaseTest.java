package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.Action;
import org.junit.jupiter.api.Test;

class LengthenedLeaseTest extends GroupFixture {
  @Test
  void aLeaseEndsWithinItsBoundAfterAnotherWorkersLateVerdict() {
    leaseMs = 30_000;
    fill(0);
    for (int worker = 1; worker <= 2; worker++) {
      claim(worker, 1);
      Command late = action(0, Action.Kind.DELETE);
      pass(5 * leaseMs);
      propose(late);
    }
    claim(3, 1);

    assertThat(msUntil(() -> event(0).token == 0)).isBetween(30_000L, 31_000L);
  }
}
