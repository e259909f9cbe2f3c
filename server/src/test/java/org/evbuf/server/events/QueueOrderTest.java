package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import org.evbuf.protocol.Action;
import org.junit.jupiter.api.Test;

/** An event that comes back takes the place that its age gives it. */
class QueueOrderTest extends GroupFixture {
  @Test
  void claimsGetTheOldestInWhateverOrderEventsAreGivenBack() {
    Random random = new Random(1);
    NavigableSet<Long> waiting = new TreeSet<>();
    List<Long> held = new ArrayList<>();
    for (long event = 0; event < 300; event++) {
      fill(event);
      waiting.add(event);
      for (long claimed : claim(1, 1 + random.nextInt(8))) {
        assertThat(claimed).isEqualTo(waiting.pollFirst());
        held.add(claimed);
      }
      Collections.shuffle(held, random);
      for (int left = Math.min(held.size(), random.nextInt(10)); left > 0; left--) {
        act(held.get(0), Action.Kind.GIVE_BACK);
        waiting.add(held.remove(0));
      }
    }
  }

  @Test
  void expiredClaimsComeBackOldestFirst() {
    fill(0, 1, 2, 3);
    claim(1, 3);
    msUntil(() -> ledger().claimed() == 0);
    assertThat(claim(2, 1)).containsExactly(0L);
  }
}
