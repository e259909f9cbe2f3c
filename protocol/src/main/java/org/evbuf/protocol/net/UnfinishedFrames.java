package org.evbuf.protocol.net;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives room to one loop's frames that have begun to arrive, from clients or from peers. It closes
 * links that hold some without finishing their frame. Time is counted in sweeps, so that a pause of
 * this process doesn't count against the senders.
 */
final class UnfinishedFrames {
  /**
   * Frames up to this size never wait for memory, so links that hold it all delay only large
   * frames.
   */
  static final int SMALL_FRAME_BYTES = 256 << 10;

  private static final int PATIENCE_SWEEPS = 30;
  private static final int PATIENCE_SWEEPS_WHILE_OTHERS_WAIT = 2;

  private record Grant(int bytes, long sweep) {}

  private final MemoryBudget budget;
  private final MemoryBudget.Use use;
  private final Map<SocketLink, Grant> granted = new HashMap<>();
  private final Map<SocketLink, Integer> waiting = new LinkedHashMap<>();
  private long grantedBytes;
  private long sweep;

  UnfinishedFrames(MemoryBudget budget, MemoryBudget.Use use) {
    this.budget = budget;
    this.use = use;
  }

  /** Calls {@link SocketLink#onRoom}, now or when the link's turn comes. */
  void ask(SocketLink link, int frameBytes) {
    if (frameBytes > SMALL_FRAME_BYTES) {
      waiting.put(link, frameBytes);
      grantInTurn();
    } else {
      granted.put(link, new Grant(0, sweep));
      link.onRoom();
    }
  }

  void giveBack(SocketLink link) {
    Grant grant = granted.remove(link);
    grantedBytes -= grant == null ? 0 : grant.bytes;
    waiting.remove(link);
    grantInTurn();
  }

  private void grantInTurn() {
    while (!waiting.isEmpty()) {
      Map.Entry<SocketLink, Integer> first = waiting.entrySet().iterator().next();
      SocketLink link = first.getKey();
      int bytes = first.getValue();
      // One frame always goes on, so the end of a frame is what the others wait for.
      if (grantedBytes > 0 && budget.heldBy(use) + bytes > budget.limitOf(use)) {
        return;
      }
      waiting.remove(link);
      granted.put(link, new Grant(bytes, sweep));
      grantedBytes += bytes;
      link.onRoom();
    }
  }

  void sweep() {
    sweep++;
    granted.replaceAll(
        (link, grant) -> link.isHeldBack() ? new Grant(grant.bytes, grant.sweep + 1) : grant);
    List<SocketLink> late = new ArrayList<>();
    granted.forEach(
        (link, grant) -> {
          boolean inTheWay = grant.bytes > 0 && !waiting.isEmpty();
          if (sweep - grant.sweep
              > (inTheWay ? PATIENCE_SWEEPS_WHILE_OTHERS_WAIT : PATIENCE_SWEEPS)) {
            late.add(link);
          }
        });
    late.forEach(link -> link.cutOff("it left a frame unfinished for too long"));
  }
}
