package org.evbuf.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RefusedEventsTest {
  private static final long RUN = 1;
  private static final long EVENT = -5;

  private long nowMs;
  private final RefusedEvents refused = new RefusedEvents(() -> nowMs);

  @Test
  void anEventWithoutRoomIsBarredToOthersUntilItsReadoutSendsAgain() {
    refused.onNoRoom(RUN, EVENT, 0);
    refused.onNoRoom(RUN, EVENT, 1);
    assertThat(refused.lacksAnother(RUN, EVENT, 1)).isTrue();
    assertThat(refused.lacksAnother(RUN, EVENT, 0)).isFalse();
    assertThat(refused.lacksAnother(RUN, EVENT + 1, 1)).isFalse();
    assertThat(refused.lacksAnother(RUN + 1, EVENT, 1)).isFalse();

    refused.onNoRoom(RUN, EVENT, 0);
    assertThat(refused.lacksAnother(RUN, EVENT, 1)).isFalse();
  }

  @Test
  void theOthersResendsDoNotProlongTheBar() {
    refused.onNoRoom(RUN, EVENT, 0);
    nowMs = RefusedEvents.REMEMBERED_MS - 1;
    refused.onNoRoom(RUN, EVENT, 1);
    refused.tick(true);
    assertThat(refused.lacksAnother(RUN, EVENT, 1)).isTrue();

    nowMs++;
    refused.tick(true);
    assertThat(refused.lacksAnother(RUN, EVENT, 1)).isFalse();
  }
}
