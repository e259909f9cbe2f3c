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
 *     gives two more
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

  public static final BlockCounts NONE = sum(List.of());

  /**
   * So many events.
   *
   * @param numbers absent if a group's lie in more than {@link #MAX_SPANS} spans
   */
  public record Events(long count, Optional<EventSpans> numbers) {
    public static final int MAX_SPANS = 1024;
    public static final Events NONE = new Events(0, Optional.of(EventSpans.NONE));

    private static Events sum(List<Events> parts) {
      long count = parts.stream().mapToLong(Events::count).sum();
      if (parts.stream().anyMatch(part -> part.numbers.isEmpty())) {
        return new Events(count, Optional.empty());
      }
      List<EventSpans> sets =
          parts.stream()
              .flatMap(part -> part.numbers.stream())
              .filter(set -> !set.spans().isEmpty())
              .toList();
      return new Events(
          count,
          Optional.of(
              sets.size() == 1
                  ? sets.get(0)
                  : EventSpans.union(sets.stream().flatMap(set -> set.spans().stream()))));
    }

    private Events bounded() {
      return new Events(count, numbers.filter(set -> set.spans().size() <= MAX_SPANS));
    }
  }

  /** How many events have been kept for a stream, archived or not. */
  public record StreamCount(String name, long events) {}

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
        streams.entrySet().stream()
            .map(each -> new StreamCount(each.getKey(), each.getValue()))
            .toList());
  }

  /** Without the lists that are too long for one group. */
  public BlockCounts bounded() {
    return new BlockCounts(
        begun.bounded(),
        incomplete.bounded(),
        unfiltered,
        kept,
        deleted,
        archived,
        discarded,
        streams);
  }
}
