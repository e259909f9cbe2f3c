package org.evbuf.protocol;

import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What has been written to sockets, by the kind of message, in the order of their names. */
public record SentCounts(List<Kind> kinds) {
  public static final SentCounts NONE = new SentCounts(List.of());

  /**
   * One class of message.
   *
   * @param writes the flushes of a link that began with one. A small flush is one packet
   * @param bytes of the frames that began with one, before encryption
   */
  public record Kind(String name, long messages, long writes, long bytes) {
    private Kind plus(Kind other) {
      return new Kind(name, messages + other.messages, writes + other.writes, bytes + other.bytes);
    }

    private Kind negated() {
      return new Kind(name, -messages, -writes, -bytes);
    }
  }

  public static SentCounts sum(Stream<Kind> kinds) {
    return new SentCounts(
        kinds
            .collect(Collectors.toMap(Kind::name, kind -> kind, Kind::plus, TreeMap::new))
            .values()
            .stream()
            .filter(kind -> kind.messages != 0 || kind.writes != 0)
            .toList());
  }

  public SentCounts plus(SentCounts other) {
    return sum(Stream.concat(kinds.stream(), other.kinds.stream()));
  }

  /** All of it if a count has fallen, since the process has then restarted. */
  public SentCounts since(SentCounts earlier) {
    SentCounts growth =
        sum(Stream.concat(kinds.stream(), earlier.kinds.stream().map(Kind::negated)));
    return growth.kinds.stream().anyMatch(kind -> kind.messages < 0) ? this : growth;
  }

  public long writes() {
    return kinds.stream().mapToLong(Kind::writes).sum();
  }

  public List<Kind> mostWritesFirst() {
    return kinds.stream().sorted(Comparator.comparingLong(Kind::writes).reversed()).toList();
  }
}
