package org.evbuf.protocol;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import org.evbuf.protocol.wire.AtMost;

/**
 * A stream that needs only some of an event's fragments.
 *
 * @param subdetectors a list such as {@code 0-3,7}, or {@code none} for the filter's result alone
 */
public record PartialStream(
    @AtMost(Limits.MAX_TEXT_BYTES) String name,
    @AtMost(Limits.MAX_TEXT_BYTES) String subdetectors) {
  private static final String NONE = "none";

  /** Of all of a run's, since every group stores them. */
  static final int MAX_TEXT_LENGTH = 1024;

  public PartialStream {
    subdetectors = subdetectors.strip().toLowerCase(Locale.ROOT);
  }

  /** Reads {@code calib=0-3,7} or {@code tla=none}. */
  public static PartialStream parse(String text) {
    String[] parts = text.split("=", 2);
    if (parts.length < 2) {
      throw new IllegalArgumentException("a stream is given as NAME=0-3,7 or NAME=none");
    }
    return new PartialStream(parts[0], parts[1]);
  }

  /** The subdetectors that it needs, in a run of so many. */
  public BitSet needed(int ofRun) {
    BitSet needed = new BitSet();
    if (!subdetectors.equals(NONE)) {
      Arrays.stream(Spelling.numbers(subdetectors, word -> subdetector(word, ofRun)))
          .forEach(needed::set);
    }
    return needed;
  }

  private int subdetector(String word, int ofRun) {
    if (!word.matches("[0-9]{1,9}") || Integer.parseInt(word) >= ofRun) {
      throw new IllegalArgumentException(
          "stream %s must list subdetectors from 0 to %d, or none".formatted(name, ofRun - 1));
    }
    return Integer.parseInt(word);
  }

  static void check(List<PartialStream> streams, int ofRun) {
    if (streams.isEmpty()) {
      return;
    }
    if (streams.stream().mapToInt(stream -> stream.toString().length()).sum() > MAX_TEXT_LENGTH) {
      throw new IllegalArgumentException(
          "a run's streams take at most " + MAX_TEXT_LENGTH + " characters");
    } else if (streams.stream().map(PartialStream::name).distinct().count() < streams.size()) {
      throw new IllegalArgumentException("a stream is given twice");
    }
    for (PartialStream stream : streams) {
      if (!stream.name.matches(Limits.STREAM_PATTERN)) {
        throw new IllegalArgumentException("'" + stream.name + "' can't be a stream's name");
      }
      var unused = stream.needed(ofRun);
    }
  }

  /** As {@link #parse} reads it. */
  @Override
  public String toString() {
    return name + "=" + subdetectors;
  }
}
