package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.PartialStream;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Test;

class SampleListingTest extends GroupFixture {
  @Test
  void eventsWithinTheirClaimAfterTimeAreListed() {
    configure(SETTINGS.withClaimAfterMs(60_000));
    fill(0, 1);
    pass(100);
    fill(2, 3);
    assertThat(newest()).containsExactly(3L, 2L, 1L);
  }

  @Test
  void anEventWithFreedFragmentsIsNotComplete() {
    configure(SETTINGS.withPartialStreams(List.of(PartialStream.parse("part=0"))));
    fill(9, 1);
    long token = grant(Queue.READY).token();
    propose(new Command.Act(List.of(new Action(Action.Kind.KEEP, RUN, 9, token, "part"))));
    assertThat(newest()).containsExactly(1L);
  }

  private void configure(RunSettings settings) {
    propose(new Command.Configure(new RunConfig(RUN, settings, 1, 0, 2, false, List.of())));
  }

  private List<Long> newest() {
    return machine.queries().listings().list(RUN, HeldEvent.Listing.NEWEST_COMPLETE, 3).stream()
        .map(HeldEvent::event)
        .toList();
  }
}
