package org.evbuf.server.request;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.events.Command;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.support.Refusals;

/** Carries out the orders that leave a receipt in their group: marks and take-backs. */
public final class MarkHandler {
  private final int stepEvents;

  /** One entry marks no more than {@code stepEvents}. */
  public MarkHandler(int stepEvents) {
    this.stepEvents = stepEvents;
  }

  void mark(
      OwnerState owner,
      Request.MarkIncomplete mark,
      BooleanSupplier stillWanted,
      Consumer<Reply> caller) {
    if (Long.compareUnsigned(mark.firstEvent(), mark.lastEvent()) > 0) {
      caller.accept(Refusals.invalid("the span ends before it starts"));
    } else if (!owner.takesCommand()) {
      caller.accept(Refusals.NO_ROOM);
    } else {
      Command.Mark order =
          new Command.Mark(
              new Command.MarkSpan(mark.run(), mark.firstEvent(), mark.lastEvent()),
              mark.orderId(),
              mark.replayed() ? Incomplete.REPLAYED : Incomplete.MARKED);
      mark(owner, order, 0, stillWanted, caller);
    }
  }

  /** Marks a span, in several entries if it holds many events, and answers with the receipt. */
  private void mark(
      OwnerState owner,
      Command.Mark order,
      long markedBefore,
      BooleanSupplier stillWanted,
      Consumer<Reply> caller) {
    Command.MarkSpan span = order.span();
    long lastEvent = owner.queries().endOfStep(span, stepEvents);
    owner.propose(
        order.part(span.firstEvent(), lastEvent),
        outcome -> {
          if (outcome instanceof Reply.Count marked && lastEvent == span.lastEvent()) {
            caller.accept(receipt(owner, order.orderId(), markedBefore + marked.count()));
          } else if (outcome instanceof Reply.Count marked
              && owner.lasts()
              && owner.takesCommand()
              && stillWanted.getAsBoolean()) {
            mark(
                owner,
                order.part(lastEvent + 1, span.lastEvent()),
                markedBefore + marked.count(),
                stillWanted,
                caller);
          } else {
            caller.accept(new Reply.InDoubt());
          }
        });
  }

  static void takeBack(OwnerState owner, Request.TakeBack order, Consumer<Reply> caller) {
    if (!owner.takesCommand()) {
      caller.accept(Refusals.NO_ROOM);
      return;
    }
    owner.propose(
        new Command.TakeBack(order.run(), order.event(), order.token(), order.orderId()),
        outcome ->
            caller.accept(
                outcome instanceof Reply.Count ended
                    ? receipt(owner, order.orderId(), ended.count())
                    : outcome));
  }

  /** What this send has changed counts even if the group has forgotten it meanwhile. */
  private static Reply receipt(OwnerState owner, long orderId, long ownEvents) {
    Reply.Receipt kept = owner.queries().receiptOf(orderId);
    return new Reply.Receipt(Math.max(kept.events(), ownEvents), kept.forgotten());
  }
}
