package org.evbuf.bench.load;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evbuf.bench.workload.Trigger.micros;

import org.junit.jupiter.api.Test;

class LagLimitTest {
  private final LagLimit limit = new LagLimit(2_000);

  @Test
  void aPacerThatStaysBehindIsStopped() {
    limit.check(micros(3), micros(6));
    limit.check(micros(7), micros(14));

    assertThatThrownBy(() -> limit.check(micros(9), micros(18)))
        .hasMessageContaining("the load generator is the limit: it has fallen 9 s behind");
  }

  @Test
  void aPacerThatCatchesUpAfterEachFreezeGoesOn() {
    limit.check(micros(1), micros(20));
    limit.check(micros(24), micros(25));

    assertThatNoException().isThrownBy(() -> limit.check(micros(26), micros(45)));
  }
}
