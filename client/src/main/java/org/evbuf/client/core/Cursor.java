package org.evbuf.client.core;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Limits;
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

  /** The size of the buffer that was last dropped, which the next page will probably match. */
  long evictedBytes;

  @Nullable EvbufException failure;

  private final Deque<Fragment> buffer = new ArrayDeque<>(0);
  private long bufferedBytes;
  private boolean more = true;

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

  boolean exhausted() {
    return buffer.isEmpty() && !more;
  }

  void fill(List<Fragment> page, boolean more) {
    this.more = more;
    evictedBytes = 0;
    buffer.addAll(page);
    page.forEach(fragment -> bufferedBytes += bytesOf(fragment));
    pointAtBuffer();
  }

  Fragment take() {
    Fragment fragment = buffer.remove();
    bufferedBytes -= bytesOf(fragment);
    subdetector = (fragment.subdetector() + 1) % Limits.MAX_SUBDETECTORS;
    event = fragment.event() + (subdetector == 0 ? 1 : 0);
    pointAtBuffer();
    return fragment;
  }

  /** Drops the buffer. Its key stays, so it is read again only when the scan gets there. */
  void evict() {
    if (buffered()) {
      more = true;
      evictedBytes = bufferedBytes;
    }
    buffer.clear();
    bufferedBytes = 0;
  }

  private void pointAtBuffer() {
    if (buffered()) {
      event = buffer.element().event();
      subdetector = buffer.element().subdetector();
    }
  }
}
