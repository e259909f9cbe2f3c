package org.evbuf.monitor;

import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.protocol.Delays;

/**
 * The processor time of the turns of nodes' loops, in whole milliseconds, rounded down.
 *
 * @param p999 over the turns of all nodes
 * @param worstP999 of the node where it is greatest
 */
public record TurnTimes(int p999, int worstP999, int max) {
  /** Takes each node's {@link Delays#turnsByCpuMs}. */
  public static TurnTimes of(List<List<Long>> byNode) {
    int length = byNode.stream().mapToInt(List::size).max().orElse(0);
    List<Long> all =
        IntStream.range(0, length)
            .mapToObj(ms -> byNode.stream().mapToLong(n -> ms < n.size() ? n.get(ms) : 0).sum())
            .toList();
    return new TurnTimes(
        percentile(all, 0.999),
        byNode.stream().mapToInt(turns -> percentile(turns, 0.999)).max().orElse(0),
        percentile(all, 1));
  }

  private static int percentile(List<Long> turnsByMs, double fraction) {
    long wanted = (long) Math.ceil(fraction * turnsByMs.stream().mapToLong(n -> n).sum());
    int ms = 0;
    for (long seen = 0; seen < wanted; ms++) {
      seen += turnsByMs.get(ms);
    }
    return Math.max(0, ms - 1);
  }

  public String sentence() {
    return "Turns of the nodes' loops took "
        + p999
        + " ms of processor time at p99.9 ("
        + worstP999
        + " on the worst node), and "
        + max
        + " at most.";
  }
}
