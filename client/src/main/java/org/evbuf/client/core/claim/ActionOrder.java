package org.evbuf.client.core.claim;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.core.claim.ActionBatcher.Answered;
import org.evbuf.protocol.Action;
import org.jspecify.annotations.Nullable;

/**
 * The last unanswered action that would end each claim. The next is sent only after it, since a
 * resend, or a wait for room, would let the later one overtake. A renewal decides nothing, and must
 * never wait.
 */
final class ActionOrder {
  private record Key(long run, long event, long token) {}

  private final Map<Key, CompletableFuture<Answered>> last = new HashMap<>();

  /** Enters an action, and returns the answer that it must wait for, if any. */
  @Nullable CompletableFuture<Answered> enter(Action action, CompletableFuture<Answered> answered) {
    return action.kind() == Action.Kind.RENEW ? null : last.put(keyOf(action), answered);
  }

  void leave(Action action, CompletableFuture<Answered> answered) {
    last.remove(keyOf(action), answered);
  }

  private static Key keyOf(Action action) {
    return new Key(action.run(), action.event(), action.token());
  }
}
