package org.evbuf.protocol.net;

import java.util.Comparator;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds what clients' links hold together, on whichever threads they are. */
final class ClientMemory {
  private final long maxBytes;
  private final Set<SocketLink> links = ConcurrentHashMap.newKeySet();
  private final AtomicLong heldBytes = new AtomicLong();

  ClientMemory(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** The link must hold nothing yet. */
  void add(SocketLink link) {
    links.add(link);
  }

  void remove(SocketLink link) {
    heldBytes.addAndGet(-link.heldBytes());
    links.remove(link);
  }

  void hold(long bytes) {
    if (heldBytes.addAndGet(bytes) > maxBytes && bytes > 0) {
      cutOffLargest();
    }
  }

  private void cutOffLargest() {
    while (heldBytes.get() > maxBytes) {
      SocketLink largest =
          links.stream().max(Comparator.comparingLong(SocketLink::heldBytes)).orElse(null);
      if (largest == null) {
        return;
      } else if (!largest.transport().loop.inEventLoop()) {
        largest.transport().post(this::cutOffLargest);
        return;
      }
      largest.cutOff("memory for clients ran out, and it held the most");
    }
  }
}
