package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.evbuf.protocol.net.MemoryBudget.Use;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final int BYTES = 192;

  private final MemoryBudget budget = new MemoryBudget(BYTES);

  @Test
  void usesThatKeepToTheirLimitsNeverPassTheBudgetAndEachKeepsItsReserve() {
    SplittableRandom random = new SplittableRandom(1);
    long mostBytes = 0;
    for (int step = 0; step < 10_000; step++) {
      Use use = Use.values()[random.nextInt(Use.values().length)];
      long wantedBytes = random.nextInt(3) == 0 ? random.nextInt(BYTES / 3) : BYTES;
      budget.add(use, Math.min(wantedBytes, budget.limitOf(use)) - budget.heldBy(use));

      mostBytes = Math.max(mostBytes, Arrays.stream(Use.values()).mapToLong(budget::heldBy).sum());
      assertThat(budget.limitOf(use)).isBetween(BYTES / 12L, BYTES / 3L);
      assertThat(budget.isOverdrawn(use)).isFalse();
    }
    assertThat(mostBytes).isBetween(BYTES * 9L / 10, (long) BYTES);
  }

  @Test
  void whatFrozenClientsHoldBeyondTheirLimitIsTakenBackForPuts() {
    budget.add(Use.REPLIES, 112);
    assertThat(budget.isOverdrawn(Use.REPLIES)).isFalse();
    assertThat(budget.limitOf(Use.PUTS)).isEqualTo(40);

    budget.add(Use.PUTS, 40);
    assertThat(budget.isOverdrawn(Use.REPLIES)).isTrue();
  }

  @Test
  void peersCannotCostClientsTheirReserve() {
    budget.add(Use.PACKETS, 10 * BYTES);
    budget.add(Use.CLIENTS_FRAMES, BYTES / 12);
    assertThat(budget.isOverdrawn(Use.CLIENTS_FRAMES)).isFalse();
  }

  @Test
  void aUseCannotGiveBackWhatAnotherHolds() {
    budget.add(Use.PUTS, 5);
    assertThatIllegalStateException().isThrownBy(() -> budget.add(Use.READS, -1));
  }
}
