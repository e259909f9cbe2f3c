package org.evbuf.client;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.protocol.OrderOrigin;

/** Another process, for which a program such as the gateway gives orders. */
@FunctionalInterface
public interface Requester {
  /** It still waits, but has not said for how long. */
  long NO_DEADLINE = Long.MAX_VALUE;

  /**
   * For how much longer it waits for the order's answer, or 0 if it has given up. That must be
   * found out after this call, which comes on the client's thread.
   */
  CompletableFuture<Long> stillWaitsMs();

  /** As of now, if {@link #stillWaitsMs} can't be sure. It is called on the client's thread. */
  default Optional<OrderOrigin> origin() {
    return Optional.empty();
  }
}
