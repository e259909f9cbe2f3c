package org.evbuf.client.core.rpc;

import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.SlowPut;
import org.evbuf.protocol.wire.MalformedException;

/**
 * A request that is resent until it is answered or its deadline passes. Once any send of a change
 * is in doubt, the call ends only with a committed answer or with {@code UNKNOWN}. So a refusal
 * always means that nothing was changed.
 */
public abstract class RetryingCall {
  /** About one commit, after which a brief refusal is usually over. */
  private static final int MIN_BACKOFF_MS = 2;

  /** Well within a failover, and long enough that a refused payload is not sent in a loop. */
  private static final int MAX_BACKOFF_MS = 128;

  /** It may move only while no sender has the call. */
  public long deadlineMs;

  /** Whether its node has answered a list of {@link HeldBatches} that had it. */
  public boolean named;

  private final boolean changesState;
  private boolean inDoubt;
  private boolean begun;
  private Answer answerAtDeadline = Answer.NO_MAJORITY;
  private String delayReason = "";
  private int backoffMs = MIN_BACKOFF_MS;

  public RetryingCall(long deadlineMs, boolean changesState) {
    this.deadlineMs = deadlineMs;
    this.changesState = changesState;
  }

  public abstract Request request();

  /**
   * Handles the request's own kind of reply, whose buffers are valid only until this returns.
   *
   * @return false if some of it must be asked again
   */
  public abstract boolean accept(Reply reply);

  /** Ends the call with a refusal or {@code UNKNOWN} in place of a result. */
  public abstract void end(Answer answer, String message);

  /** The payload that counts against its node's credit. */
  public int bytes() {
    return 0;
  }

  /** Whether the request only asks who the owner is. */
  public boolean seeksOwner() {
    return false;
  }

  /** Whether it acts only by a claim's token, which is void outside the cluster that gave it. */
  public boolean carriesToken() {
    return false;
  }

  /** Hears what happens to each send. */
  public void onStep(SlowPut.Kind kind, String node) {}

  /** Whether its caller would rather have it back than have it wait while there is no owner. */
  public boolean isOffer() {
    return false;
  }

  /** Its group has no owner, or is silent. It may hear this more than once. */
  public void onHeldUp() {}

  /** Whether another group may be about to take it over, so that even an offer should wait. */
  public boolean mayMove() {
    return false;
  }

  /** Whether all its callers have had their answers by other ways. */
  public boolean isNeedless() {
    return false;
  }

  /** Handles any reply but a redirect, and returns whether the call has ended. */
  public final boolean onReply(Reply reply) {
    if (reply instanceof Reply.Busy busy) {
      if (busy.ifItLasts() == Answer.UNKNOWN) {
        begun = true;
        doubt();
      }
      delayedBy(busy.ifItLasts(), busy.message());
      return false;
    } else if (reply instanceof Reply.Fetching) {
      delayedBy(Answer.NO_MAJORITY, Reply.Fetching.MESSAGE);
      return false;
    } else if (reply instanceof Reply.InDoubt) {
      doubt();
      return false;
    } else if (reply instanceof Reply.Refused refused) {
      return refuse(refused.answer(), refused.message());
    }
    return accept(reply);
  }

  /** Ends the call and returns true, unless an earlier send may still take effect. */
  public final boolean refuse(Answer answer, String message) {
    delayedBy(answer, message);
    if (!inDoubt) {
      end(answer, message);
    }
    return !inDoubt;
  }

  /** A send may have arrived, and its outcome won't be heard. */
  public final void doubt() {
    inDoubt = changesState;
  }

  public final boolean inDoubt() {
    return inDoubt;
  }

  /** Whether a node has said that the change has begun, and will end by itself. */
  final boolean begun() {
    return begun;
  }

  /** Whether one more unanswered send would turn a clean refusal into {@code UNKNOWN}. */
  public final boolean risksDoubt() {
    return changesState && !inDoubt;
  }

  /** Notes what to tell the caller if nothing better comes by the deadline. */
  public final void delayedBy(Answer answer, String message) {
    answerAtDeadline = answer;
    delayReason = message;
  }

  /** See {@link Reply.Answers#UNVERIFIED}. */
  protected final void delayedByUnverifiedRepeat() {
    delayedBy(
        Answer.NO_MAJORITY,
        "the owner has yet to see an intact copy of a fragment that was sent again, or to find"
            + " room to store it anew");
  }

  /** Ends the call at its deadline. {@code otherwise} is the message if no node gave one. */
  public final void giveUp(String otherwise) {
    end(
        inDoubt ? Answer.UNKNOWN : answerAtDeadline,
        delayReason.isEmpty() ? otherwise : delayReason);
  }

  /** How long to wait before the next send: longer each time. */
  public int nextBackoffMs() {
    int ms = backoffMs;
    backoffMs = Math.min(2 * ms, MAX_BACKOFF_MS);
    return ms;
  }

  public static <R extends Reply> R expect(Class<R> type, Reply reply) {
    if (!type.isInstance(reply)) {
      throw new MalformedException(
          "expected " + type.getSimpleName() + ", not " + reply.getClass().getSimpleName());
    }
    return type.cast(reply);
  }
}
