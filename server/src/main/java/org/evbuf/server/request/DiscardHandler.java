package org.evbuf.server.request;

import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Reply;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Queries;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.support.Refusals;

/** Begins the discard of a group's share of a run, and says whether it is over. */
final class DiscardHandler {
  private DiscardHandler() {}

  /** Call once a round has confirmed the owner, since it may answer from its state. */
  static void discard(OwnerState owner, long run, Consumer<Reply> caller) {
    Queries state = owner.queries();
    if (state.discarding(run) || !state.active(run)) {
      caller.accept(progress(state, run));
    } else if (!state.closed(run)) {
      caller.accept(Refusals.invalid("run " + run + " is not closed"));
    } else if (!owner.takesCommand()) {
      caller.accept(Refusals.NO_ROOM);
    } else {
      owner.propose(
          new Command.Discard(run),
          outcome -> caller.accept(outcome instanceof Reply.Done ? progress(state, run) : outcome));
    }
  }

  private static Reply progress(Queries state, long run) {
    Ledger ledger = state.ledger(run);
    return ledger.ready() == 0
        ? new Reply.Counted(ledger)
        : new Reply.Busy(
            Answer.UNKNOWN, "the discard of run " + run + " is under way, and will end by itself");
  }
}
