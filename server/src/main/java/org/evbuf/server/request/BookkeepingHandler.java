package org.evbuf.server.request;

import java.util.Optional;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BlockShare;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.events.Queries;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.support.Refusals;
import org.jspecify.annotations.Nullable;

/** Answers questions about where a group's events are. */
final class BookkeepingHandler {
  private static final Reply BACKWARDS = Refusals.invalid("the span ends before it starts");

  private BookkeepingHandler() {}

  static Reply answer(Queries state, ClusterMap map, Request.Bookkeeping request) {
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
      return countBlock(state, map, count);
    } else if (request instanceof Request.CountTotals) {
      return state.totals(request.run());
    } else if (request instanceof Request.FindClaim find) {
      return new Reply.Listed(state.listings().claimed(find.run(), find.event()));
    }
    return new Reply.Counted(state.ledger(request.run()));
  }

  private static Reply countBlock(Queries state, ClusterMap map, Request.CountBlock count) {
    RunConfig config = state.config(count.run());
    RunSettings settings = config == null ? lostBySalvage(map, count) : config.settings();
    if (settings == null) {
      return new Reply.Busy(
          Answer.NO_MAJORITY, "group " + count.group() + " has yet to take up run " + count.run());
    }
    Optional<String> problem = settings.blocks().problemWith(count.run(), count.block());
    if (problem.isPresent()) {
      return Refusals.invalid(problem.get());
    } else if (config == null) {
      return new Reply.BlockCounted(Optional.of(BlockShare.lost(settings.blocks(), count.block())));
    }
    return new Reply.BlockCounted(
        state
            .blockLedger(count.run(), count.block())
            .map(ledger -> state.listings().withEvents(count.run(), ledger)));
  }

  /** A group that a salvage has begun anew takes up no run that was closed by then. */
  private static @Nullable RunSettings lostBySalvage(ClusterMap map, Request.CountBlock count) {
    return map.run(count.run())
        .filter(run -> run.state() == RunRecord.State.CLOSED)
        .filter(run -> count.group() < map.groups().size())
        .filter(run -> map.groups().get(count.group()).members().generation() != 0)
        .map(RunRecord::settings)
        .orElse(null);
  }
}
