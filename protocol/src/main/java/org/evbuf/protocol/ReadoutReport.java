package org.evbuf.protocol;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evbuf.protocol.wire.Since;

/**
 * What one node has seen of a readout in a run, since the node started.
 *
 * @param subdetectors the bytes of a {@link java.util.BitSet}
 * @param knownMs since its first message
 * @param silentMs since its last
 * @param lagMs how long after their events' first fragments its own have lately come
 * @param recent the last {@link #RECENT_SECONDS} whole seconds' part of the total
 * @param ownDelayMs how long its puts have lately waited in it and on its link, while the node had
 *     time for them
 */
public record ReadoutReport(
    long run,
    String name,
    byte[] subdetectors,
    Progress progress,
    long knownMs,
    long silentMs,
    int lagMs,
    Counts total,
    Counts recent,
    @Since(value = NodeReport.FLOW_LEVEL, droppable = true) int ownDelayMs) {
  public static final int RECENT_SECONDS = 4;

  /** A readout is late by so much or more. */
  public static final int LATE_MS = 500;

  /** A node keeps no more, over all runs. */
  public static final int MOST_KEPT = 4096;

  /**
   * How far it has come, in unsigned event numbers.
   *
   * @param first the lowest that it has sent
   * @param settled the highest that it need not send again, or 0
   * @param last the highest that it has sent
   * @param lastOfTypes the same for each trigger type of which it has sent any
   */
  public record Progress(long first, long settled, long last, List<LastOfType> lastOfTypes) {
    /** In a run without types. */
    public Progress(long first, long settled, long last) {
      this(first, settled, last, List.of());
    }

    /** The highest that it has sent of the types that the other has sent too, or 0. */
    public long lastSharedWith(Progress other) {
      return lastOfTypes.isEmpty()
          ? last
          : lastOfTypes.stream()
              .filter(own -> other.lastOfTypes.stream().anyMatch(its -> its.type == own.type))
              .mapToLong(LastOfType::event)
              .reduce(0, Progress::higher);
    }

    public Progress plus(Progress other) {
      Map<Integer, Long> byType = new TreeMap<>();
      lastOfTypes.forEach(each -> byType.put(each.type, each.event));
      other.lastOfTypes.forEach(each -> byType.merge(each.type, each.event, Progress::higher));
      return new Progress(
          lower(first, other.first),
          higher(settled, other.settled),
          higher(last, other.last),
          byType.entrySet().stream()
              .map(each -> new LastOfType(each.getKey(), each.getValue()))
              .toList());
    }

    public static long lower(long a, long b) {
      return Long.compareUnsigned(a, b) < 0 ? a : b;
    }

    public static long higher(long a, long b) {
      return Long.compareUnsigned(a, b) > 0 ? a : b;
    }
  }

  /** An event, and the number of its {@link TriggerTypes type}. */
  public record LastOfType(int type, long event) {}

  /**
   * Its messages, and their answers.
   *
   * @param saved fragments, and {@code bytes} their length
   * @param refused fragments, each time that one got any other answer
   */
  public record Counts(long messages, long saved, long bytes, long refused) {
    public static final Counts NONE = new Counts(0, 0, 0, 0);

    public Counts plus(Counts other) {
      return new Counts(
          messages + other.messages,
          saved + other.saved,
          bytes + other.bytes,
          refused + other.refused);
    }
  }
}
