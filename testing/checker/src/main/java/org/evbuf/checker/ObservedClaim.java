package org.evbuf.checker;

import org.evbuf.protocol.Action;
import org.evbuf.protocol.Queue;

/** What a worker saw of one claim of one event, in a {@link HistoryClock}'s moments and times. */
public interface ObservedClaim {
  Queue queue();

  long token();

  /** The moment at which the request was sent. */
  long askedAt();

  /** The moment at which the grant arrived. */
  long grantedAt();

  /**
   * The moment at which its last accepted read or action was sent, or one before the grant. A
   * repeated delete or keep counts from its first send.
   */
  long lastAcceptedSentAt();

  /** Whether this action ended the claim, and was answered as accepted. */
  boolean endedIn(Action.Kind kind);

  int leaseMs();

  /** The lease began, or was last renewed, no earlier than this time. */
  long leaseFromTime();

  /** Whether its holder may have ended it by this time. */
  boolean mayBeGivenUpBy(long time);
}
