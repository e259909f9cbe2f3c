package org.evbuf.gateway;

import java.util.HashMap;
import java.util.Map;

/** What the claims of one loop take of the gateway's memory, by their tokens. */
final class HeldClaims {
  private static final class Held {
    final long bytes;
    final boolean adopted;
    boolean decided;
    int resultBytes;

    Held(long bytes, boolean adopted) {
      this.bytes = bytes;
      this.adopted = adopted;
    }
  }

  private final MemoryBudget memory;
  private final Map<Long, Held> byToken = new HashMap<>();

  private int adopted;

  HeldClaims(MemoryBudget memory) {
    this.memory = memory;
  }

  boolean has(long token) {
    return byToken.containsKey(token);
  }

  int adopted() {
    return adopted;
  }

  /** A claim that a node has granted is counted whether or not it fits. */
  void add(long token, long bytes) {
    if (byToken.putIfAbsent(token, new Held(bytes, false)) == null) {
      memory.take(bytes);
    }
  }

  /** Says whether there is room for an earlier loop's claim. */
  boolean adopt(long token) {
    if (!has(token) && memory.tryTakeForAdopted(ClaimedEvents.CLAIM_BYTES)) {
      byToken.put(token, new Held(ClaimedEvents.CLAIM_BYTES, true));
      adopted++;
    }
    return has(token);
  }

  /** The loop keeps the result of a claim's first verdict, until that is answered. */
  void onVerdict(long token, int resultBytes) {
    Held held = byToken.get(token);
    if (held != null && !held.decided) {
      held.decided = true;
      held.resultBytes = resultBytes;
      memory.take(resultBytes);
    }
  }

  void onAnswer(long token) {
    Held held = byToken.get(token);
    if (held != null) {
      held.decided = true;
      memory.release(held.resultBytes);
      held.resultBytes = 0;
    }
  }

  void remove(long token) {
    Held held = byToken.remove(token);
    if (held != null) {
      release(held);
    }
  }

  void clear() {
    byToken.values().forEach(this::release);
    byToken.clear();
  }

  private void release(Held held) {
    memory.release(held.resultBytes);
    if (held.adopted) {
      adopted--;
      memory.releaseAdopted(held.bytes);
    } else {
      memory.release(held.bytes);
    }
  }
}
