package org.evbuf.server.events;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/** Bounds the heap of all a node's {@link PayloadCache}s together. */
public final class PayloadCaches {
  static final long MAX_BYTES = 2 * PayloadCache.MAX_BYTES;

  /** The one that was filled longest ago comes first. */
  private final Set<PayloadCache> caches = new LinkedHashSet<>();

  /** Makes room for what a group has just cached. */
  public void onFilled(Payloads payloads) {
    caches.remove(payloads.cache);
    caches.add(payloads.cache);
    caches.removeIf(cache -> cache.heapBytes() == 0);
    long bytes = caches.stream().mapToLong(PayloadCache::heapBytes).sum();
    for (Iterator<PayloadCache> oldest = caches.iterator(); bytes > MAX_BYTES; oldest.remove()) {
      PayloadCache cache = oldest.next();
      bytes -= cache.heapBytes();
      cache.clear();
    }
  }
}
