package org.evbuf.protocol;

import java.util.List;
import org.evbuf.protocol.wire.AtMost;

/**
 * The runs whose events a claim takes, both ends included.
 *
 * @param streams if there are any, only kept events that are in one of them; {@link
 *     #nameOfNoStream} gives two more names
 * @param stage the filter stage to take events of, in the runs that have it; empty for the first
 * @param shunned no kept event that is in one of these, whose files an archiver is behind with
 * @param types if there are any, only events of these trigger types
 */
public record Runs(
    long first,
    long last,
    @AtMost(value = Runs.MAX_STREAMS, each = Limits.MAX_TEXT_BYTES) List<String> streams,
    @AtMost(Limits.MAX_TEXT_BYTES) String stage,
    @AtMost(Runs.MAX_STREAMS) List<Stream> shunned,
    @AtMost(value = Limits.MAX_TYPES, each = Limits.MAX_TEXT_BYTES) List<String> types) {
  public static final Runs ALL = new Runs(0, Limits.MAX_RUN);

  public static final int MAX_STREAMS = 256;

  /** One run's stream. */
  public record Stream(long run, @AtMost(Limits.MAX_TEXT_BYTES) String name) {
    public Stream {
      checkStream(name);
    }
  }

  public Runs {
    if (!stage.isEmpty()) {
      Stages.checkName(stage);
    }
    streams = streams.stream().distinct().sorted().toList();
    shunned = List.copyOf(shunned);
    types = TriggerType.choice(types);
    if (Math.max(streams.size(), shunned.size()) > MAX_STREAMS) {
      throw new IllegalArgumentException("a claim may name up to " + MAX_STREAMS + " streams");
    }
    streams.forEach(Runs::checkStream);
    if (first < 0 || first > last || last > Limits.MAX_RUN) {
      throw new IllegalArgumentException(
          "runs go upward from 0 to " + Limits.MAX_RUN + ", not from " + first + " to " + last);
    }
  }

  private static void checkStream(String name) {
    if (!name.matches(Limits.STREAM_PATTERN)
        && !name.equals(nameOfNoStream(true))
        && !name.equals(nameOfNoStream(false))) {
      throw new IllegalArgumentException("'" + name + "' can't be a stream's name");
    }
  }

  public Runs(long first, long last, List<String> streams, String stage) {
    this(first, last, streams, stage, List.of(), List.of());
  }

  public Runs(long first, long last, List<String> streams) {
    this(first, last, streams, "");
  }

  public Runs(long first, long last) {
    this(first, last, List.of());
  }

  /** For an event that no keep gave a stream. No stream's name starts with an underscore. */
  public static String nameOfNoStream(boolean quarantined) {
    return quarantined ? "_quarantined" : "_default";
  }

  /**
   * Reads one run, or a range such as {@code 100-199}.
   *
   * @throws IllegalArgumentException if it is neither
   */
  public static Runs parse(String text) {
    String[] ends = text.split("-", 2);
    try {
      return new Runs(Spelling.unsigned(ends[0]), Spelling.unsigned(ends[ends.length - 1]));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("runs are a number, or a range such as 100-199", e);
    }
  }

  public boolean includes(long run) {
    return first <= run && run <= last;
  }

  public Runs withStreams(List<String> names) {
    return new Runs(first, last, names, stage, shunned, types);
  }

  public Runs withStage(String name) {
    return new Runs(first, last, streams, name, shunned, types);
  }

  public Runs withNumbers(long from, long to) {
    return new Runs(from, to, streams, stage, shunned, types);
  }

  public Runs shunning(List<Stream> behind) {
    return new Runs(first, last, streams, stage, behind, types);
  }

  public Runs withTypes(List<String> names) {
    return new Runs(first, last, streams, stage, shunned, names);
  }

  public boolean choosesStreams() {
    return !streams.isEmpty() || !shunned.isEmpty();
  }

  /** Takes an event's streams as in {@link Decision#stream}. */
  public boolean includesStreams(long run, String kept, boolean quarantined) {
    if (!choosesStreams()) {
      return true;
    }
    boolean wanted = streams.isEmpty();
    for (String given : kept.split(",", -1)) {
      String name = given.isEmpty() ? nameOfNoStream(quarantined) : given;
      for (Stream stream : shunned) {
        if (stream.run == run && stream.name.equals(name)) {
          return false;
        }
      }
      wanted |= streams.contains(name);
    }
    return wanted;
  }
}
