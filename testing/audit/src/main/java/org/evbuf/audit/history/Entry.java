package org.evbuf.audit.history;

import java.util.List;
import java.util.OptionalLong;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;

/** One call and its answer, or something that the audit did to the cluster. */
public sealed interface Entry {
  Interval when();

  record Put(Interval when, Value value, Answer answer) implements Entry {
    /** A put in doubt may land at any later time, and FINISHED and TOO_LATE leave it open. */
    public boolean mayHaveStored() {
      return switch (answer) {
        case SAVED, UNKNOWN, FINISHED, TOO_LATE -> true;
        default -> false;
      };
    }
  }

  /** A get or a range read that reached its end. */
  record Read(Interval when, Key first, Key last, List<Value> values) implements Entry {}

  record Claim(Interval when, Queue queue, int leaseMs, Offer offer) implements Entry {
    public long token() {
      return offer.token();
    }
  }

  record TokenRead(Interval when, Event event, long token, Answer answer, List<Value> values)
      implements Entry {}

  record Act(Interval when, Kind kind, Event event, long token, String stream, Answer answer)
      implements Entry {
    public boolean did(Kind what) {
      return kind == what && answer == Answer.OK;
    }

    public boolean mayHaveDone(Kind what) {
      return kind == what && (answer == Answer.OK || answer == Answer.UNKNOWN);
    }
  }

  record Open(Interval when, long run, RunSettings settings) implements Entry {}

  record Mark(Interval when, Event first, Event last, Answer answer) implements Entry {}

  record Close(Interval when, long run, Answer answer) implements Entry {}

  record Discard(Interval when, long run, Answer answer) implements Entry {}

  /** An operator's call to end an event's claim, with the token that it says it has ended. */
  record TakeBack(Interval when, Event event, Answer answer, OptionalLong token) implements Entry {
    public boolean ended(Claim claim) {
      return token.equals(OptionalLong.of(claim.token()));
    }

    /** A call in doubt can end only a claim that had begun before it gave up. */
    public boolean mayHaveEnded(Claim claim) {
      return ended(claim) || (answer == Answer.UNKNOWN && claim.when().mayAffect(when));
    }
  }

  /** A run's ledger, after the workers were given time to empty the buffer. */
  record Count(Interval when, long run, Ledger ledger) implements Entry {}

  /** No more than a minority of any group ran. */
  record Outage(Interval when) implements Entry {}

  /**
   * A minority was at fault and then came back, which may hold puts up for so long at a time.
   *
   * @param ampleRoom whether the buffer was so empty that {@code FULL} is a stall too
   */
  record MinorityFault(Interval when, String name, int maxStallMs, boolean ampleRoom)
      implements Entry {}

  /** Clients put and deleted so fast that a retry window may shrink. */
  record Overload(Interval when) implements Entry {}

  /** Something that the cluster should have done unaided didn't happen, or a process stopped. */
  record Stall(Interval when, String what) implements Entry {}
}
