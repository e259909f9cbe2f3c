package org.evbuf.client.core.read;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Fragment;
import org.evbuf.client.Span;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Placement;
import org.jspecify.annotations.Nullable;

/**
 * One group's place in a scan. Nothing that the group still has to give lies before the key ({@link
 * #event}, {@link #subdetector}), which is that of the first buffered fragment if there is one.
 */
final class Cursor {
  static final Comparator<Cursor> BY_KEY =
      (a, b) -> {
        int order = Long.compareUnsigned(a.event, b.event);
        order = order != 0 ? order : Integer.compare(a.subdetector, b.subdetector);
        return order != 0 ? order : Integer.compare(a.group, b.group);
      };

  private static final int FRAGMENT_OVERHEAD_BYTES = 64;

  final int group;
  long event;
  int subdetector;
  boolean fetching;

  @Nullable EvbufException failure;

  private final Deque<Fragment> buffer = new ArrayDeque<>(0);
  private long bufferedBytes;
  private boolean more = true;

  /** If not 0, the group has nothing between the buffer and this event. */
  private long nextEvent;

  /** The latest event whose range the group has shown to be its own. */
  private OptionalLong ownEvent = OptionalLong.empty();

  Cursor(int group, long event, int subdetector) {
    this.group = group;
    this.event = event;
    this.subdetector = subdetector;
  }

  static long bytesOf(Fragment fragment) {
    return (long) fragment.value().length + FRAGMENT_OVERHEAD_BYTES;
  }

  long bufferedBytes() {
    return bufferedBytes;
  }

  boolean buffered() {
    return !buffer.isEmpty();
  }

  /** Whether the group may have more than is buffered, and nobody has asked for it. */
  boolean fetchable() {
    return more && !fetching && failure == null;
  }

  /** The part of a span that is neither handed out nor buffered. */
  Span rest(Span span) {
    if (nextEvent != 0) {
      return new Span(nextEvent, 0, span.lastEvent(), span.lastSubdetector());
    }
    Fragment last = buffer.peekLast();
    return last == null
        ? new Span(event, subdetector, span.lastEvent(), span.lastSubdetector())
        : new Span(
            eventAfter(last), subdetectorAfter(last), span.lastEvent(), span.lastSubdetector());
  }

  boolean exhausted() {
    return buffer.isEmpty() && !more;
  }

  void fill(List<Fragment> page, boolean more, long nextEvent) {
    this.more = more;
    this.nextEvent = nextEvent;
    buffer.addAll(page);
    page.forEach(fragment -> bufferedBytes += bytesOf(fragment));
    pointAtBuffer();
  }

  Fragment take() {
    Fragment fragment = buffer.remove();
    onOwn(fragment.event());
    bufferedBytes -= bytesOf(fragment);
    subdetector = subdetectorAfter(fragment);
    event = eventAfter(fragment);
    pointAtBuffer();
    return fragment;
  }

  void onOwn(long its) {
    if (ownEvent.isEmpty() || ownEvent.getAsLong() != its) {
      ownEvent = OptionalLong.of(its);
    }
  }

  /** Whether the group has shown that the range of this event is its own. */
  boolean holds(Placement placement, long other) {
    return (buffered() && placement.inOneRange(event, other))
        || (ownEvent.isPresent() && placement.inOneRange(ownEvent.getAsLong(), other));
  }

  /** For an empty buffer: the group has nothing before this event. */
  void skipTo(long later) {
    event = later;
    subdetector = 0;
    nextEvent = 0;
  }

  /** Drops the buffer. Its key stays, so it is read again only when the scan gets there. */
  void evict() {
    more |= buffered();
    buffer.clear();
    nextEvent = 0;
    bufferedBytes = 0;
  }

  private static int subdetectorAfter(Fragment fragment) {
    return (fragment.subdetector() + 1) % Limits.MAX_SUBDETECTORS;
  }

  private static long eventAfter(Fragment fragment) {
    return fragment.event() + (subdetectorAfter(fragment) == 0 ? 1 : 0);
  }

  private void pointAtBuffer() {
    if (buffered()) {
      event = buffer.element().event();
      subdetector = buffer.element().subdetector();
    } else if (nextEvent != 0) {
      event = nextEvent;
      subdetector = 0;
    }
  }
}
