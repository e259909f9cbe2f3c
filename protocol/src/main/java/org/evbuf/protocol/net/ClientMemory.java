package org.evbuf.protocol.net;

import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.evbuf.protocol.net.MemoryBudget.Use;

/**
 * Takes memory back from clients' links, on whichever threads they are. A small frame can't wait
 * for room, nor can a reply that has been made.
 */
final class ClientMemory {
  private final MemoryBudget budget;
  private final Set<SocketLink> links = ConcurrentHashMap.newKeySet();

  ClientMemory(MemoryBudget budget) {
    this.budget = budget;
  }

  void add(SocketLink link) {
    links.add(link);
  }

  void remove(SocketLink link) {
    links.remove(link);
  }

  /** Cuts off the links that hold most, while the budget is overdrawn. */
  void reclaim() {
    reclaim(Use.REPLIES, "it left too many replies unread");
    reclaim(Use.CLIENTS_FRAMES, "it had the largest unfinished frame");
  }

  private void reclaim(Use use, String reason) {
    while (budget.isOverdrawn(use)) {
      SocketLink largest =
          links.stream().max(Comparator.comparingLong(link -> link.heldBytes(use))).orElse(null);
      if (largest == null) {
        return;
      } else if (!largest.transport().loop.inEventLoop()) {
        largest.transport().post(this::reclaim);
        return;
      }
      largest.cutOff("memory for clients ran out, and " + reason);
    }
  }
}
