package org.evbuf.server.request;

import java.util.Optional;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.events.Queries;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.support.Refusals;

/** Answers questions about where a group's events are. */
final class BookkeepingHandler {
  private static final Reply BACKWARDS = Refusals.invalid("the span ends before it starts");

  private BookkeepingHandler() {}

  static Reply answer(Queries state, Request.Bookkeeping request) {
    if (request instanceof Request.CountSpan span) {
      return Long.compareUnsigned(span.firstEvent(), span.lastEvent()) > 0
          ? BACKWARDS
          : new Reply.SpanCounted(state.ledger(span.run(), span.firstEvent(), span.lastEvent()));
    } else if (request instanceof Request.ListEvents list) {
      return list.max() < 1 || list.max() > Limits.MAX_BATCH_EVENTS
          ? Refusals.invalid(
              "a list has 1 to " + Limits.MAX_BATCH_EVENTS + " events, not " + list.max())
          : new Reply.Listed(state.listings().list(list.run(), list.listing(), list.max()));
    } else if (request instanceof Request.FindGaps find) {
      return Long.compareUnsigned(find.firstEvent(), find.lastEvent()) > 0
          ? BACKWARDS
          : new Reply.Gaps(state.gaps(find.run(), find.firstEvent(), find.lastEvent()));
    } else if (request instanceof Request.CountBlock count) {
      return countBlock(state, count);
    } else if (request instanceof Request.CountTotals) {
      return state.totals(request.run());
    } else if (request instanceof Request.FindClaim find) {
      return new Reply.Listed(state.listings().claimed(find.run(), find.event()));
    }
    return new Reply.Counted(state.ledger(request.run()));
  }

  private static Reply countBlock(Queries state, Request.CountBlock count) {
    RunConfig config = state.config(count.run());
    if (config == null) {
      return new Reply.Busy(
          Answer.NO_MAJORITY, "group " + count.group() + " has yet to take up run " + count.run());
    }
    Optional<String> problem = config.settings().blocks().problemWith(count.run(), count.block());
    if (problem.isPresent()) {
      return Refusals.invalid(problem.get());
    }
    return new Reply.BlockCounted(
        state
            .blockLedger(count.run(), count.block())
            .map(ledger -> state.listings().withEvents(count.run(), ledger)));
  }
}
