package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.OrderOrigin;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunChange;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RecentOrdersTest {
  private static final long TERM_BEGAN_MS = 100;
  private static final long NOW_MS = 1_000;

  private final RecentOrders recent = new RecentOrders(TERM_BEGAN_MS);

  @Test
  void onlyAnOrderOnTheSameSettingSinceTheConnectionOpenedOvertakes() {
    Request.Order timeout = new Request.ChangeRun(1, RunChange.NONE.withIncompleteAfterMs(0));
    Request.Order claims = new Request.ChangeRun(1, RunChange.NONE.withQuarantineAfter(9));
    recent.onCarriedOut(dated(expect(1, 7), 500));
    recent.onCarriedOut(dated(timeout, 500));

    assertThat(recent.mayHaveOvertaken(bare(expect(1, 7), 500))).isTrue();
    assertThat(recent.mayHaveOvertaken(bare(timeout, 500))).isTrue();
    assertThat(recent.mayHaveOvertaken(bare(expect(1, 7), 501))).isFalse();
    assertThat(recent.mayHaveOvertaken(bare(expect(1, 8), 500))).isFalse();
    assertThat(recent.mayHaveOvertaken(bare(expect(2, 7), 500))).isFalse();
    assertThat(recent.mayHaveOvertaken(bare(claims, 500))).isFalse();
    assertThat(recent.mayHaveOvertaken(dated(expect(1, 7), 400))).isFalse();
  }

  @Test
  void aConnectionDoesNotOvertakeItself() {
    recent.onCarriedOut(bare(expect(1, 7), 500));
    assertThat(recent.mayHaveOvertaken(bare(expect(1, 7), 500))).isFalse();
    assertThat(recent.mayHaveOvertaken(bare(expect(1, 7), 600))).isTrue();
  }

  @Test
  void anEarlierOwnerMayHaveTakenAnyOrderOnARunThatWasOpenThen() {
    recent.onOpened(2, 200);
    assertThat(recent.mayHaveOvertaken(bare(expect(1, 7), TERM_BEGAN_MS - 1))).isTrue();
    assertThat(recent.mayHaveOvertaken(bare(expect(2, 7), TERM_BEGAN_MS - 1))).isFalse();
  }

  @Test
  void anOrderThatIsForgottenStillOvertakes() {
    recent.onOpened(1, 200);
    for (int run = 1; run <= RecentOrders.MAX_SETTINGS + 1; run++) {
      recent.onCarriedOut(dated(expect(run, 7), 500));
    }
    assertThat(recent.mayHaveOvertaken(bare(expect(1, 7), 400))).isTrue();
    assertThat(recent.mayHaveOvertaken(bare(expect(1, 7), 501))).isFalse();
  }

  @Test
  void aConnectionsOwnMarksDoNotOvertakeItOnceForgotten() {
    RecentOrders group = RecentOrders.ofEvents(TERM_BEGAN_MS);
    for (int event = 0; event < 1000; event++) {
      Request.Order mark = new Request.MarkIncomplete(1, 1, event, event, event, false);
      assertThat(group.mayHaveOvertaken(bare(mark, 500))).isFalse();
      group.onCarriedOut(bare(mark, 500));
    }
    Request.Order first = new Request.MarkIncomplete(1, 1, 0, 0, 0, false);
    assertThat(group.mayHaveOvertaken(bare(first, 600))).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/sound-bare-orders-are-refused.md",
      withExceptions = AssertionError.class)
  void norDoAnotherConnectionsMarksOfOtherEvents() {
    RecentOrders group = RecentOrders.ofEvents(TERM_BEGAN_MS);
    for (int event = 1; event < 1000; event++) {
      group.onCarriedOut(bare(new Request.MarkIncomplete(1, 1, event, event, event, false), 500));
    }
    Request.Order fresh = new Request.MarkIncomplete(1, 1, 0, 0, 0, false);
    assertThat(group.mayHaveOvertaken(bare(fresh, 600))).isFalse();
  }

  private static Request.Order expect(long run, int subdetector) {
    return new Request.Expect(run, List.of(subdetector), 0, false);
  }

  private static Request.Ticketed dated(Request.Order order, long atMs) {
    return new Request.Ticketed(order, new Reply.Ticket(1, 1, 1, atMs), 1);
  }

  /** The connection is named after the time of its opening. */
  private static Request.Ticketed bare(Request.Order order, long openedMs) {
    OrderOrigin origin = new OrderOrigin(openedMs, NOW_MS - openedMs);
    return new Request.Ticketed(order, new Reply.Ticket(1, 1, 1, NOW_MS), 1, Optional.of(origin));
  }
}
