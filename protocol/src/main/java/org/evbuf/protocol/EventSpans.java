package org.evbuf.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A set of event numbers.
 *
 * @param spans in unsigned order, and no two touch
 */
public record EventSpans(List<Span> spans) {
  public static final EventSpans NONE = new EventSpans(List.of());

  private static final Comparator<Span> BY_FIRST =
      (one, other) -> Long.compareUnsigned(one.first, other.first);

  /** Unsigned numbers, with both ends. */
  public record Span(long first, long last) {
    @Override
    public String toString() {
      return Long.toUnsignedString(first)
          + (first == last ? "" : "-" + Long.toUnsignedString(last));
    }
  }

  /** The spans may overlap, and come in any order. */
  public static EventSpans union(Stream<Span> any) {
    List<Span> joined = new ArrayList<>();
    for (Span next : any.sorted(BY_FIRST).toList()) {
      Span before = joined.isEmpty() ? null : joined.get(joined.size() - 1);
      if (before == null || (isBelow(before.last, next.first) && before.last + 1 != next.first)) {
        joined.add(next);
      } else if (isBelow(before.last, next.last)) {
        joined.set(joined.size() - 1, new Span(before.first, next.last));
      }
    }
    return new EventSpans(joined);
  }

  /** In a few bytes for each span. */
  public byte[] packed() {
    BitWriter out = new BitWriter().writeSmall(spans.size());
    long last = 0;
    for (Span span : spans) {
      out.writeLong(span.first - last).writeLong(span.last - span.first);
      last = span.last;
    }
    return out.toBytes();
  }

  public static EventSpans unpack(byte[] packed) {
    BitReader in = new BitReader(packed, 0);
    List<Span> spans = new ArrayList<>();
    long last = 0;
    for (int left = in.readSmall(); left > 0; left--) {
      long first = last + in.readLong();
      last = first + in.readLong();
      spans.add(new Span(first, last));
    }
    return new EventSpans(spans);
  }

  public boolean contains(long event) {
    int at = Collections.binarySearch(spans, new Span(event, event), BY_FIRST);
    return at >= 0 || (at < -1 && !isBelow(spans.get(-at - 2).last, event));
  }

  /** The other numbers of a span that holds all of these. */
  public EventSpans restOf(Span all) {
    List<Span> rest = new ArrayList<>();
    long next = all.first;
    for (Span span : spans) {
      if (span.first != next) {
        rest.add(new Span(next, span.first - 1));
      }
      next = span.last + 1;
    }
    if (spans.isEmpty() || next - 1 != all.last) {
      rest.add(new Span(next, all.last));
    }
    return new EventSpans(rest);
  }

  /** Such as {@code 7,64-127}. */
  @Override
  public String toString() {
    return spans.stream().map(Span::toString).collect(Collectors.joining(","));
  }

  private static boolean isBelow(long one, long other) {
    return Long.compareUnsigned(one, other) < 0;
  }
}
