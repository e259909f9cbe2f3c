package org.evbuf.protocol;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What has become of some events of a block.
 *
 * @param unfiltered those that still await their verdict
 * @param kept those that await an archiver, quarantined ones too
 * @param streams by name. An event counts in each of its streams, and {@link Runs#nameOfNoStream}
 *     gives two more. Past {@link #MAX_STREAMS} there is only {@link #ALL_STREAMS}
 */
public record BlockCounts(
    Events begun,
    Events incomplete,
    long unfiltered,
    long kept,
    long deleted,
    long archived,
    long discarded,
    List<StreamCount> streams) {

  /** The most streams that a block counts one by one. */
  public static final int MAX_STREAMS = 1024;

  /** The name under which more than that are counted together. No stream can have it. */
  public static final String ALL_STREAMS = "_all";

  /**
   * So many events.
   *
   * @param numbers absent if a group's lie in more than {@link #MAX_SPANS} spans
   */
  public record Events(long count, Optional<EventSpans> numbers) {
    public static final int MAX_SPANS = 1024;
    public static final Events NONE = new Events(0, Optional.of(EventSpans.NONE));

    private static Events sum(List<Events> parts) {
      return new Events(parts.stream().mapToLong(Events::count).sum(), Optional.empty());
    }
  }

  /** How many events have been kept for a stream, archived or not. */
  public record StreamCount(String name, long events) {}

  /** Without lists of events. */
  public static BlockCounts sum(List<BlockCounts> parts) {
    Map<String, Long> streams = new TreeMap<>();
    for (BlockCounts part : parts) {
      part.streams.forEach(stream -> streams.merge(stream.name, stream.events, Long::sum));
    }
    return new BlockCounts(
        Events.sum(parts.stream().map(BlockCounts::begun).toList()),
        Events.sum(parts.stream().map(BlockCounts::incomplete).toList()),
        parts.stream().mapToLong(BlockCounts::unfiltered).sum(),
        parts.stream().mapToLong(BlockCounts::kept).sum(),
        parts.stream().mapToLong(BlockCounts::deleted).sum(),
        parts.stream().mapToLong(BlockCounts::archived).sum(),
        parts.stream().mapToLong(BlockCounts::discarded).sum(),
        listOf(streams, streams.size() > MAX_STREAMS || streams.containsKey(ALL_STREAMS)));
  }

  /** Whether these numbers of events by stream are all that it counts. */
  public boolean hasStreams(List<StreamCount> counted) {
    Map<String, Long> events = new TreeMap<>();
    counted.forEach(stream -> events.put(stream.name, stream.events));
    boolean together = streams.stream().anyMatch(stream -> stream.name.equals(ALL_STREAMS));
    return streams.equals(listOf(events, together));
  }

  private static List<StreamCount> listOf(Map<String, Long> events, boolean together) {
    return together
        ? List.of(new StreamCount(ALL_STREAMS, events.values().stream().reduce(0L, Long::sum)))
        : events.entrySet().stream()
            .map(each -> new StreamCount(each.getKey(), each.getValue()))
            .toList();
  }

  BlockCounts withNumbers(Optional<EventSpans> ofBegun, Optional<EventSpans> ofIncomplete) {
    return new BlockCounts(
        new Events(begun.count, ofBegun),
        new Events(incomplete.count, ofIncomplete),
        unfiltered,
        kept,
        deleted,
        archived,
        discarded,
        streams);
  }
}
