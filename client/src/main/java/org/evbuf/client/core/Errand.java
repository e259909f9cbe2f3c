package org.evbuf.client.core;

import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.wire.MalformedException;

/**
 * A request that is sent again until it is answered or its deadline passes. It holds the rule that
 * refusals rest on: once any send of a change is in doubt, the errand ends in a committed answer or
 * in {@code UNKNOWN}.
 */
abstract class Errand {
  private static final int MIN_BACKOFF_MS = 2;
  private static final int MAX_BACKOFF_MS = 16;

  /** Sending a payload again costs far more than asking again. */
  private static final int MAX_PAYLOAD_BACKOFF_MS = 128;

  final long deadlineMs;
  private final boolean changesState;
  private boolean inDoubt;
  private Answer ifItLasts = Answer.NO_MAJORITY;
  private String obstacle = "";
  private int backoffMs = MIN_BACKOFF_MS;

  Errand(long deadlineMs, boolean changesState) {
    this.deadlineMs = deadlineMs;
    this.changesState = changesState;
  }

  abstract Request request();

  /**
   * Takes the reply that the request names, whose buffers are valid during the call only.
   *
   * @return false if some of it must be asked again
   */
  abstract boolean accept(Reply reply);

  /** Gives the caller an answer that no node gave in the request's own terms. */
  abstract void end(Answer answer, String message);

  /** The payload that counts against its node's credit. */
  int bytes() {
    return 0;
  }

  /** Whether the request only asks who the owner is. */
  boolean seeksOwner() {
    return false;
  }

  /** Takes any reply but a redirect, and returns whether the errand has ended. */
  final boolean onReply(Reply reply) {
    if (reply instanceof Reply.Busy busy) {
      delayedBy(busy.ifItLasts(), busy.message());
      return false;
    } else if (reply instanceof Reply.InDoubt) {
      doubt();
      return false;
    } else if (reply instanceof Reply.Refused refused) {
      return refuse(refused.answer(), refused.message());
    }
    return accept(reply);
  }

  /** Ends the errand and returns true, unless an earlier send may still take effect. */
  final boolean refuse(Answer answer, String message) {
    delayedBy(answer, message);
    if (!inDoubt) {
      end(answer, message);
    }
    return !inDoubt;
  }

  /** A send may have arrived, and its outcome won't be heard. */
  final void doubt() {
    inDoubt = changesState;
  }

  final boolean inDoubt() {
    return inDoubt;
  }

  /** Whether one more unanswered send would turn a clean refusal into {@code UNKNOWN}. */
  final boolean risksDoubt() {
    return changesState && !inDoubt;
  }

  /** Notes what to tell the caller if nothing better comes by the deadline. */
  final void delayedBy(Answer answer, String message) {
    ifItLasts = answer;
    obstacle = message;
  }

  /** Ends the errand at its deadline. {@code otherwise} is the message if no node gave one. */
  final void giveUp(String otherwise) {
    end(inDoubt ? Answer.UNKNOWN : ifItLasts, obstacle.isEmpty() ? otherwise : obstacle);
  }

  /** How long to wait before the next send: longer each time. */
  final int nextBackoffMs() {
    int ms = backoffMs;
    backoffMs = Math.min(2 * ms, bytes() == 0 ? MAX_BACKOFF_MS : MAX_PAYLOAD_BACKOFF_MS);
    return ms;
  }

  static <R extends Reply> R expect(Class<R> type, Reply reply) {
    if (!type.isInstance(reply)) {
      throw new MalformedException(
          "expected " + type.getSimpleName() + ", not " + reply.getClass().getSimpleName());
    }
    return type.cast(reply);
  }
}
