package org.evbuf.protocol.net;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;

/** Counts connections against a bound. */
final class Quota {
  private final Bounds.Count bound;
  private final Map<InetAddress, Integer> byAddress = new HashMap<>();
  private int total;

  Quota(Bounds.Count bound) {
    this.bound = bound;
  }

  synchronized boolean take(InetAddress address) {
    if (total >= bound.total() || byAddress.getOrDefault(address, 0) >= bound.perAddress()) {
      return false;
    }
    total++;
    byAddress.merge(address, 1, Integer::sum);
    return true;
  }

  synchronized void giveBack(InetAddress address) {
    total--;
    byAddress.computeIfPresent(address, (unused, count) -> count == 1 ? null : count - 1);
  }
}
