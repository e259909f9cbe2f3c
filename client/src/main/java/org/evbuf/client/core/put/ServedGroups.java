package org.evbuf.client.core.put;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.evbuf.protocol.ClusterMap;

/**
 * What the nodes that say STOPPED know to be served. Each side of a split network misses the other
 * side's groups, and only a client that reaches both can tell that they serve.
 */
final class ServedGroups {
  private static final int FORGET_MS = 1_500;

  private record Heard(BitSet served, long atMs) {}

  private final Map<String, Heard> byAddress = new HashMap<>();

  /** Notes the node's word, and says whether the others serve enough of what it misses. */
  boolean refute(String address, BitSet served, ClusterMap map, long nowMs) {
    byAddress.put(address, new Heard(served, nowMs));
    byAddress.values().removeIf(heard -> nowMs - heard.atMs > FORGET_MS);
    BitSet byAny = new BitSet();
    byAddress.values().forEach(heard -> byAny.or(heard.served));
    // An old map may lack the run that is stopped.
    return map.tooManyStopped(served) && !map.tooManyStopped(byAny);
  }
}
