package org.evbuf.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.evbuf.protocol.wire.AtMost;

/**
 * Events {@code first} to {@code last} (unsigned) of a run, which go to the archivers in this
 * stream whatever the filters say.
 */
public record KeptSpan(long first, long last, @AtMost(Limits.MAX_TEXT_BYTES) String stream) {
  /** The most that a run has, once those of a stream that touch have been joined. */
  public static final int MOST = 64;

  private static final Comparator<KeptSpan> ORDER =
      Comparator.comparing(KeptSpan::stream).thenComparing(KeptSpan::first, Long::compareUnsigned);

  public KeptSpan {
    if (Long.compareUnsigned(first, last) > 0) {
      throw new IllegalArgumentException("the span ends before it starts");
    } else if (!stream.matches(Limits.STREAM_PATTERN)) {
      throw new IllegalArgumentException("'" + stream + "' can't be a stream's name");
    }
  }

  public boolean covers(long event) {
    return Long.compareUnsigned(first, event) <= 0 && Long.compareUnsigned(event, last) <= 0;
  }

  public boolean contains(KeptSpan other) {
    return stream.equals(other.stream) && covers(other.first) && covers(other.last);
  }

  /** The fewest spans that keep the same events in the same streams, in order. */
  static List<KeptSpan> joined(List<KeptSpan> spans) {
    List<KeptSpan> joined = new ArrayList<>();
    for (KeptSpan next : spans.stream().sorted(ORDER).toList()) {
      KeptSpan before = joined.isEmpty() ? null : joined.get(joined.size() - 1);
      if (before == null || !before.reaches(next)) {
        joined.add(next);
      } else if (!before.covers(next.last)) {
        joined.set(joined.size() - 1, new KeptSpan(before.first, next.last, next.stream));
      }
    }
    if (joined.size() > MOST) {
      throw new IllegalArgumentException(
          "a run keeps up to " + MOST + " spans. Widen one of them, or open a new run");
    }
    return List.copyOf(joined);
  }

  private boolean reaches(KeptSpan later) {
    return stream.equals(later.stream) && (covers(later.first) || last + 1 == later.first);
  }

  @Override
  public String toString() {
    return Long.toUnsignedString(first) + "-" + Long.toUnsignedString(last) + " in " + stream;
  }
}
