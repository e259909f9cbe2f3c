package org.evbuf.server.events;

import java.util.BitSet;
import java.util.List;
import org.evbuf.protocol.RunRecord;

/**
 * The subdetectors that each event of a run doesn't wait for. Events come nearly in order, so it
 * keeps the last set, with the events that share it.
 */
final class LeftOutSets {
  private final List<RunRecord.LeftOut> spans;
  private final BitSet set = new BitSet(0);
  private int size;

  /** The events that the set holds for, unsigned. There are none at first. */
  private long first = 1;

  private long last;

  LeftOutSets(List<RunRecord.LeftOut> spans) {
    this.spans = spans;
  }

  boolean isOf(List<RunRecord.LeftOut> others) {
    return spans.equals(others);
  }

  /** The event's set, which is valid until the next call. */
  BitSet of(long event) {
    if (Long.compareUnsigned(event, first) < 0 || Long.compareUnsigned(event, last) > 0) {
      moveTo(event);
    }
    return set;
  }

  /** Whether the event has every fragment that it waits for. */
  boolean complete(Event event) {
    int absent = event.cellCount - event.fragments;
    if (absent > spans.size()) {
      return false;
    }
    BitSet leftOut = of(event.number);
    if (absent > size) {
      return false;
    }
    for (int each = leftOut.nextSetBit(0); each >= 0; each = leftOut.nextSetBit(each + 1)) {
      absent -= event.isAbsent(each) ? 1 : 0;
    }
    return absent == 0;
  }

  private void moveTo(long event) {
    set.clear();
    first = 0;
    last = -1;
    for (RunRecord.LeftOut span : spans) {
      if (span.covers(event)) {
        set.set(span.subdetector());
        narrowTo(span.first(), span.last());
      } else if (Long.compareUnsigned(span.last(), event) < 0) {
        narrowTo(span.last() + 1, -1);
      } else {
        narrowTo(0, span.first() - 1);
      }
    }
    size = set.cardinality();
  }

  private void narrowTo(long from, long to) {
    first = Long.compareUnsigned(from, first) > 0 ? from : first;
    last = Long.compareUnsigned(to, last) < 0 ? to : last;
  }
}
