package org.evbuf.bench.record;

import java.util.List;
import org.evbuf.bench.workload.Workload.Fault;
import org.jspecify.annotations.Nullable;

/**
 * A fault as it really happened.
 *
 * @param nodes the addresses of its targets
 * @param groups those that it cost their owner or their majority
 * @param overUs when its last target was back, or listened again; null if it never was
 */
public record Hit(
    Fault.Kind kind, long atUs, List<String> nodes, List<Integer> groups, @Nullable Long overUs) {
  public Hit over(long nowUs) {
    return new Hit(kind, atUs, nodes, groups, nowUs);
  }
}
