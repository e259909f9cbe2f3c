package org.evbuf.client.core;

import org.jspecify.annotations.Nullable;

/** Decides where a worker looks for events. It is consulted only while some claim is waiting. */
interface Scout {
  /** The node to claim from now, if any. */
  @Nullable Source choose(long nowMs);

  /** Asks nodes for offers, and returns when to do so again if none comes. */
  long look(int wanted, long nowMs);

  /** The source has answered a watch or, with {@code NOTHING}, a claim. */
  void onOffer(Source source, Source.Asked answering, long nowMs);

  /** Whether it has looked wherever it means to, so that a claim which has waited may end. */
  boolean covering();
}
