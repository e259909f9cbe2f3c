package org.evbuf.client.core.routing;

import org.evbuf.client.core.rpc.HeldBatches;
import org.evbuf.client.core.rpc.RetryingCall;

/**
 * A call that carries fragments. If it can't be sent in time, its sender asks the owner by keys and
 * hashes whether they are saved already, so that a retried put is not refused for lack of room.
 */
public interface PayloadCall {
  /** Its present puts, for asking whether they are shed. */
  HeldBatches.Keys keys();

  /** Starts a comparison that runs while the call goes on waiting, and ends by this time. */
  RetryingCall compare(long byMs);

  /** A comparison that takes the place of the call, and ends it. */
  RetryingCall compareAndEnd();

  /** Whether {@link #compare} has been called. */
  boolean compared();

  boolean comparisonEnded();

  /** Whether the payload must wait, because a comparison may yet make sending it needless. */
  default boolean awaitsComparison() {
    return compared() && !comparisonEnded();
  }

  /** Drops the fragments that a comparison has answered, and returns whether any are left. */
  boolean dropAnswered();

  /** A comparison may refuse fragments only while no send could still store them. */
  void setInFlight(boolean inFlight);
}
