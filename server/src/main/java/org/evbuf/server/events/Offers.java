package org.evbuf.server.events;

import java.util.Arrays;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import org.evbuf.protocol.Holdup;
import org.evbuf.server.store.Room;
import org.evbuf.server.store.Space;

/**
 * The fragments of one run that readouts keep sending to a group without room for them. Only its
 * owner knows them.
 *
 * <p>A fragment is <em>offered</em> once it has been refused twice: a readout may send many once,
 * and then repeat only its lowest. An event is <em>covered</em> if all that it waits for is
 * offered, so that nothing but room keeps it from being built.
 */
public final class Offers {
  private static final class OfEvent {
    final BitSet refused = new BitSet(0);
    final BitSet offered = new BitSet(0);

    /** What the offered fragments take on disk. */
    long bytes;

    /** If so, it takes no further offers, as its room is fixed. */
    boolean granted;
  }

  final Run run;
  private final EventIndex index;
  private final IntToLongFunction diskBytesOfLength;
  private final int maxUnbegun;
  private final NavigableMap<Long, OfEvent> byEvent = new TreeMap<>(Long::compareUnsigned);

  // Neither has a granted event.
  private final NavigableSet<Long> covered = new TreeSet<>(Long::compareUnsigned);
  private final NavigableSet<Long> unbegun = new TreeSet<>(Long::compareUnsigned);

  /** The run must be {@link Queries#active}. */
  public Offers(
      EventMachine machine, long run, IntToLongFunction diskBytesOfLength, int stepEvents) {
    index = machine.index;
    this.run = Objects.requireNonNull(index.runs.active(run));
    this.diskBytesOfLength = diskBytesOfLength;
    maxUnbegun = this.run.fewerIfWide(stepEvents);
  }

  /** Returns whether this makes the event covered. */
  public boolean onRefused(long event, int subdetector, int length) {
    run.leftOutWait.onRefused(event);
    OfEvent offers = byEvent.computeIfAbsent(event, first -> new OfEvent());
    if (offers.granted) {
      return false;
    }
    if (offers.refused.get(subdetector) && !offers.offered.get(subdetector)) {
      offers.offered.set(subdetector);
      offers.bytes += diskBytesOfLength.applyAsLong(length);
    }
    offers.refused.set(subdetector);
    if (isBounded(event) && unbegun.add(event) && unbegun.size() > maxUnbegun) {
      forget(unbegun.last());
    }
    return !covered.contains(event) && isCovered(event) && covered.add(event);
  }

  /**
   * The index bounds the events that have begun, and any of them may be the one that can finish.
   */
  private boolean isBounded(long event) {
    return !begun(event);
  }

  /** The fragment has entered the log. */
  public void onStored(long event, int subdetector, int length) {
    OfEvent offers = byEvent.get(event);
    if (offers != null) {
      offers.bytes -= offers.offered.get(subdetector) ? diskBytesOfLength.applyAsLong(length) : 0;
      offers.offered.clear(subdetector);
      offers.refused.clear(subdetector);
      unbegun.remove(event);
      if (offers.refused.isEmpty()) {
        forget(event);
      }
    }
  }

  private boolean isCovered(long event) {
    OfEvent offers = byEvent.get(event);
    if (offers == null || offers.offered.isEmpty() || !isUnbuilt(event)) {
      return false;
    }
    Event begun = run.events.get(event);
    int accounted =
        offers.offered.cardinality()
            + run.leftOut().of(event).cardinality()
            + (begun == null ? 0 : begun.fragments);
    return accounted >= run.subdetectors() && unoffered(event).isEmpty();
  }

  /** The subdetectors that the event waits for, and nobody offers. */
  BitSet unoffered(long event) {
    BitSet awaited = run.awaitedBy(event);
    OfEvent offers = byEvent.get(event);
    if (offers != null) {
      awaited.andNot(offers.offered);
    }
    return awaited;
  }

  /** The ungranted events that were covered when they were last refused, the lowest first. */
  public Iterable<Long> candidates() {
    return covered;
  }

  /**
   * Whether a candidate may have room. No event begins while one is ready: the filters can then
   * make room, and if they have stopped, it would only be used up.
   */
  public boolean qualifies(long event) {
    return (run.ready.size == 0 || begun(event)) && isCovered(event);
  }

  /** What it takes to build a covered event. */
  public Room roomFor(long event) {
    Room fragments = new Room(offeredBytes(event), 0);
    return begun(event) ? fragments : fragments.plus(roomToBegin(run.subdetectors()));
  }

  /** What an event's index takes. */
  public static Room roomToBegin(int subdetectors) {
    return new Room(
        Space.takenByIndexBytes(Footprint.ofSavedEvent(subdetectors)),
        Footprint.ofEvent(subdetectors));
  }

  long offeredBytes(long event) {
    OfEvent offers = byEvent.get(event);
    return offers == null ? 0 : Math.max(0, offers.bytes);
  }

  /** Fixes the event's offers, or lets it take further ones again. */
  public void setGranted(long event, boolean granted) {
    OfEvent offers = byEvent.get(event);
    if (offers != null) {
      offers.granted = granted;
      if (granted) {
        covered.remove(event);
        unbegun.remove(event);
      } else {
        covered.add(event);
      }
    }
  }

  /** Whether a granted event has yet to get a fragment that was offered. */
  public boolean awaitsGranted(long event) {
    OfEvent offers = byEvent.get(event);
    return offers != null && offers.granted && !offers.offered.isEmpty() && isUnbuilt(event);
  }

  public boolean isOffered(long event, int subdetector) {
    OfEvent offers = byEvent.get(event);
    return offers != null && offers.offered.get(subdetector);
  }

  /** Whether the event's offers account for so much on disk. A resend may be longer. */
  public boolean accountFor(long event, long diskBytes) {
    return diskBytes <= offeredBytes(event);
  }

  public void forget(long event) {
    byEvent.remove(event);
    covered.remove(event);
    unbegun.remove(event);
  }

  /** Forgets the events that have been marked, or built without a left-out fragment. */
  public void forgetBuilt() {
    byEvent.keySet().stream().filter(event -> !isUnbuilt(event)).toList().forEach(this::forget);
  }

  public void forgetAll() {
    byEvent.clear();
    covered.clear();
    unbegun.clear();
  }

  public boolean isEmpty() {
    return byEvent.isEmpty();
  }

  /** See {@link Holdup#lowestOffered}. */
  long[] lowestOffered() {
    long[] lowest = new long[run.subdetectors()];
    Arrays.fill(lowest, Holdup.NO_OFFER);
    BitSet seen = new BitSet();
    byEvent.forEach(
        (event, offers) -> {
          if (isUnbuilt(event)) {
            BitSet first = (BitSet) offers.offered.clone();
            first.andNot(seen);
            first.stream().forEach(subdetector -> lowest[subdetector] = event);
            seen.or(first);
          }
        });
    return lowest;
  }

  private boolean begun(long event) {
    return run.events.containsKey(event);
  }

  private boolean isUnbuilt(long event) {
    Event begun = run.events.get(event);
    return begun == null
        ? !run.config().closed() && !run.forgot(event)
        : begun.stage == Stage.FILLING;
  }
}
