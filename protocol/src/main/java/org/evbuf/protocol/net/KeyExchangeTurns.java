package org.evbuf.protocol.net;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Lets a process's dialled links begin their key exchanges a few at a time. Thousands at once would
 * share the processor until all had missed their deadlines, and would then all begin again.
 *
 * <p>The newest goes first, as the oldest may have too little time left. One that ends while it
 * waits has cost no signature. Any thread may call.
 */
final class KeyExchangeTurns {
  static final int MAX_UNDER_WAY = 64;

  /** One link's. */
  static final class Turn {
    private final String address;
    private final Runnable begin;
    private boolean begun;
    private boolean ended;

    private Turn(String address, Runnable begin) {
      this.address = address;
      this.begin = begin;
    }
  }

  /** Newest first. The addresses take turns. */
  private final Map<String, Deque<Turn>> waiting = new LinkedHashMap<>();

  private final Map<String, Integer> underWayTo = new HashMap<>();
  private int underWay;

  /** {@code begin} runs on any thread, perhaps at once, and must not call back. */
  synchronized Turn await(String address, Runnable begin) {
    Turn turn = new Turn(address, begin);
    waiting.computeIfAbsent(address, first -> new ArrayDeque<>()).addFirst(turn);
    if (hasRoomFor(address)) {
      beginNext(address);
    }
    return turn;
  }

  /** The link has opened or ended, whether or not it has had its turn. */
  synchronized void end(Turn turn) {
    if (turn.ended) {
      return;
    }
    turn.ended = true;
    if (!turn.begun) {
      waiting.computeIfPresent(
          turn.address,
          (same, turns) -> turns.removeLastOccurrence(turn) && turns.isEmpty() ? null : turns);
      return;
    }
    underWay--;
    underWayTo.computeIfPresent(turn.address, (same, count) -> count == 1 ? null : count - 1);
    if (!underWayTo.containsKey(turn.address)) {
      beginNext(turn.address);
    }
    if (underWay < MAX_UNDER_WAY && !waiting.isEmpty()) {
      beginNext(waiting.keySet().iterator().next());
    }
  }

  /** Each address may have one in any case, or a node that freezes could take every turn. */
  private boolean hasRoomFor(String address) {
    return underWay < MAX_UNDER_WAY || !underWayTo.containsKey(address);
  }

  private void beginNext(String address) {
    Deque<Turn> turns = waiting.remove(address);
    if (turns != null) {
      Turn turn = turns.removeFirst();
      if (!turns.isEmpty()) {
        waiting.put(address, turns);
      }
      turn.begun = true;
      underWay++;
      underWayTo.merge(address, 1, Integer::sum);
      turn.begin.run();
    }
  }
}
