package org.evbuf.server.admission;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.BitSet;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * What a node has yet to receive of the events of one run that it has taken. A fragment counts with
 * its length once a readout has <em>named</em> it, in a list or a put. Until then it counts with
 * what its subdetector has lately brought in time, so a dead or very late readout soon counts for
 * nothing.
 */
final class OwedBytes {
  /** Of one event, in a subdetector's usual bytes. */
  private static final double WEIGHT = 1.0 / 64;

  private static final class Taken {
    final int group;
    long untilMs;

    /** Not of an event that began long ago, since its other fragments may have come. */
    final boolean expectsAll;

    final BitSet named;
    int namedCount;
    long heldBytes;

    Taken(int group, boolean expectsAll, int subdetectors) {
      this.group = group;
      this.expectsAll = expectsAll;
      named = new BitSet(subdetectors);
    }
  }

  /** The one that was heard of longest ago comes first. */
  private final Long2ObjectLinkedOpenHashMap<Taken> events = new Long2ObjectLinkedOpenHashMap<>();

  // By subdetector.
  private final double[] usualBytes;
  private final int[] namedOfExpected;

  private final TriggerTypes types;
  private int expectedEvents;
  private long heldBytes;

  /** When a fragment of the run was last named. */
  long heardMs;

  OwedBytes(int subdetectors, TriggerTypes types) {
    this.types = types;
    usualBytes = new double[subdetectors];
    namedOfExpected = new int[subdetectors];
  }

  /** Call {@link #count} next. A subdetector outside its type counts as named, with no bytes. */
  void take(int group, long event, int type, boolean begun) {
    if (events.size() == RefusedEvents.MAX_EVENTS) {
      end(events.removeFirst());
    }
    Taken taken = new Taken(group, !begun, usualBytes.length);
    for (int at = 0; types.exist() && at < usualBytes.length; at++) {
      if (!types.admit(type, at)) {
        taken.named.set(at);
        taken.namedCount++;
        namedOfExpected[at] += begun ? 0 : 1;
      }
    }
    events.put(event, taken);
    expectedEvents += begun ? 0 : 1;
  }

  /**
   * A readout holds this fragment, or it has arrived. Unless more is heard of its event, that
   * counts until {@code namedUntilMs} if all its fragments have been named, and else until {@code
   * untilMs}. Returns false if the event has not been taken.
   */
  boolean count(FragmentTable rows, int row, boolean arrived, long namedUntilMs, long untilMs) {
    long event = rows.event(row);
    Taken taken = events.getAndMoveToLast(event);
    if (taken == null) {
      return false;
    }
    int bytes = Limits.PUT_OVERHEAD_BYTES + rows.length(row);
    boolean first = name(taken, rows.subdetector(row), bytes);
    if (first != arrived) {
      hold(taken, first ? bytes : -Math.min(taken.heldBytes, bytes));
    }
    boolean allNamed = taken.namedCount == usualBytes.length || !taken.expectsAll;
    taken.untilMs = allNamed ? namedUntilMs : untilMs;
    if (taken.heldBytes == 0 && allNamed) {
      end(events.removeLast());
    }
    return true;
  }

  /** Returns whether this is the first time. */
  private boolean name(Taken taken, int subdetector, int bytes) {
    if (taken.named.get(subdetector)) {
      return false;
    }
    taken.named.set(subdetector);
    taken.namedCount++;
    if (taken.expectsAll) {
      namedOfExpected[subdetector]++;
      double usual = usualBytes[subdetector];
      usualBytes[subdetector] = usual == 0 ? bytes : usual + WEIGHT * (bytes - usual);
    }
    return true;
  }

  private void hold(Taken taken, long bytes) {
    taken.heldBytes += bytes;
    heldBytes += bytes;
  }

  private void end(Taken taken) {
    heldBytes -= taken.heldBytes;
    if (taken.expectsAll) {
      expectedEvents--;
      for (int at = taken.named.nextSetBit(0); at >= 0; at = taken.named.nextSetBit(at + 1)) {
        namedOfExpected[at]--;
      }
    }
    Invariant.check(
        heldBytes >= 0 && expectedEvents >= 0 && (heldBytes == 0 || !events.isEmpty()),
        "owed bytes are miscounted");
  }

  /** Ends the events whose time is up. */
  void lapse(long nowMs) {
    for (Taken oldest = oldest(); oldest != null && oldest.untilMs <= nowMs; oldest = oldest()) {
      end(events.removeFirst());
      for (int at = 0; oldest.expectsAll && at < usualBytes.length; at++) {
        usualBytes[at] *= oldest.named.get(at) ? 1 : 1 - WEIGHT;
      }
    }
  }

  private @Nullable Taken oldest() {
    return events.isEmpty() ? null : events.get(events.firstLongKey());
  }

  void forgetGroup(int group) {
    for (long event : events.keySet().toLongArray()) {
      if (events.get(event).group == group) {
        end(events.remove(event));
      }
    }
  }

  double total() {
    double bytes = (double) heldBytes;
    for (int at = 0; at < usualBytes.length; at++) {
      bytes += usualBytes[at] * (expectedEvents - namedOfExpected[at]);
    }
    return bytes;
  }

  /** What one more event of this type would add. */
  double ofOneEvent(int type) {
    double bytes = 0;
    for (int at = 0; at < usualBytes.length; at++) {
      bytes += types.admit(type, at) ? usualBytes[at] : 0;
    }
    return bytes;
  }

  boolean isTaken(long event) {
    return events.containsKey(event);
  }

  int events() {
    return events.size();
  }

  /** Whether the run has the row's subdetector and type, and they go together. */
  boolean admits(FragmentTable rows, int row) {
    return rows.subdetector(row) < usualBytes.length
        && types.admit(rows.type(row), rows.subdetector(row));
  }
}
