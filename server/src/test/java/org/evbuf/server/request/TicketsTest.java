package org.evbuf.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

class TicketsTest {
  private static final long TERM = 3;
  private static final Request.Order MARK = new Request.MarkIncomplete(1, 1, 0, 99, 1, false);

  private long nowMs;
  private final Tickets tickets = new Tickets(1, () -> nowMs);

  @Test
  void aTicketIsVoidInAnotherTermOrBootOrIfItWasNeverIssued() {
    Request.Ticketed send = send(new Request.Salvage(1, List.of(), List.of()));
    Tickets restarted = new Tickets(2, () -> nowMs);
    restarted.issue(TERM);
    Reply.Ticket madeUp = new Reply.Ticket(1, TERM, Long.MAX_VALUE, 0);

    assertThat(tickets.spend(send, TERM + 1)).isNull();
    assertThat(restarted.spend(send, TERM)).isNull();
    assertThat(tickets.spend(new Request.Ticketed(send.order(), madeUp, 1000), TERM)).isNull();
    assertThat(tickets.spend(send, TERM)).isNotNull();
  }

  @Test
  void aSpentTicketStaysVoidWhenItsSubjectIsForgotten() {
    Request.Ticketed send = send(MARK);
    assertThat(tickets.spend(send, TERM)).isNotNull();
    for (int run = 0; run < 10_000; run++) {
      assertThat(tickets.spend(send(new Request.CloseRun(run)), TERM)).isNotNull();
    }
    assertThat(tickets.spend(send, TERM)).isNull();
  }

  @Test
  void ordersOnOtherSubjectsVoidNothing() {
    Request.Ticketed slow = send(new Request.CloseRun(1));
    Request.Ticketed slowMark = send(MARK);
    tickets.spend(send(new Request.CloseRun(2)), TERM);
    tickets.spend(send(new Request.MarkIncomplete(1, 1, 5, 5, 2, false)), TERM);

    assertThat(tickets.spend(slow, TERM)).isNotNull();
    assertThat(tickets.spend(slowMark, TERM)).isNotNull();
  }

  @Test
  void aLongMarkStopsOnceALaterSendIsAnsweredOrItsDeadlineHasPassed() {
    Tickets.Permit first = tickets.spend(send(MARK), TERM);
    Tickets.Permit second = tickets.spend(send(MARK), TERM);
    Tickets.Permit third = tickets.spend(send(MARK), TERM);
    assertThat(first.lasts()).isTrue();
    second.onAnswered();
    assertThat(first.lasts()).isFalse();
    assertThat(third.lasts()).isTrue();
    nowMs += 1000;
    assertThat(third.lasts()).isFalse();
  }

  private Request.Ticketed send(Request.Order order) {
    return new Request.Ticketed(order, tickets.issue(TERM), 1000);
  }
}
