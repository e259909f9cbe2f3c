package org.evbuf.server.events;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import org.evbuf.protocol.Holdup;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.server.store.Room;
import org.evbuf.server.store.Space;
import org.jspecify.annotations.Nullable;

/**
 * The fragments of one run that readouts keep sending to a group without room for them. Only its
 * owner knows them.
 *
 * <p>A fragment is <em>offered</em> once it has been refused twice: a readout may send many once,
 * and then repeat only its lowest. An event is <em>covered</em> if all that it waits for is
 * offered, so that nothing but room keeps it from being built.
 */
public final class Offers {
  /** Some fragments of an event, by subdetector, and what they take on disk. */
  private static final class Sum {
    final BitSet subdetectors = new BitSet(0);
    long bytes;

    void set(int subdetector, boolean included, long itsBytes) {
      if (subdetectors.get(subdetector) != included) {
        subdetectors.flip(subdetector);
        bytes += included ? itsBytes : -itsBytes;
      }
    }
  }

  private static final class OfEvent {
    final BitSet refused = new BitSet(0);
    Sum offered = new Sum();

    // Since offers last lapsed.
    Sum renewed = new Sum();
    final BitSet sent = new BitSet(0);

    /** That of its latest offer. It counts only until the event has begun. */
    int type;

    /** If so, it takes no further offers, as its room is fixed. */
    boolean granted;

    void setOffered(int subdetector, boolean isOffered, long bytes) {
      offered.set(subdetector, isOffered, bytes);
      renewed.set(subdetector, isOffered, bytes);
    }
  }

  final Run run;
  private final IntToLongFunction diskBytesOfLength;
  private final int maxUnbegun;
  private final NavigableMap<Long, OfEvent> byEvent = new TreeMap<>(Long::compareUnsigned);

  // Neither has a granted event.
  private final NavigableSet<Long> covered = new TreeSet<>(Long::compareUnsigned);
  private final NavigableSet<Long> unbegun = new TreeSet<>(Long::compareUnsigned);

  private @Nullable Long first;

  /** The run must be {@link Queries#active}. */
  public Offers(
      EventMachine machine, long run, IntToLongFunction diskBytesOfLength, int stepEvents) {
    this.run = Objects.requireNonNull(machine.index.runs.active(run));
    this.diskBytesOfLength = diskBytesOfLength;
    maxUnbegun = this.run.fewerIfWide(stepEvents);
  }

  /** Returns whether this makes the event covered. */
  public boolean onRefused(long event, int subdetector, int type, int length) {
    run.leftOutWait.onRefused(event);
    OfEvent offers = byEvent.computeIfAbsent(event, unknown -> new OfEvent());
    offers.sent.set(subdetector);
    offers.type = type;
    if (offers.granted ? isOffered(event, subdetector) : offers.refused.get(subdetector)) {
      offers.setOffered(subdetector, true, diskBytesOfLength.applyAsLong(length));
    }
    offers.refused.set(subdetector);
    if (offers.granted) {
      return false;
    }
    if (isBounded(event) && unbegun.add(event) && unbegun.size() > maxUnbegun) {
      forget(unbegun.last());
    }
    if (isOffered(event, subdetector) && event == byEvent.firstKey() && !awaitsFirstBefore(event)) {
      first = event;
    }
    return !covered.contains(event) && isCovered(event) && covered.add(event);
  }

  /**
   * The index bounds the events that have begun, and any of them may be the one that can finish.
   */
  private boolean isBounded(long event) {
    return !begun(event);
  }

  private boolean awaitsFirstBefore(long event) {
    return first != null
        && Long.compareUnsigned(first, event) < 0
        && begun(first)
        && isUnbuilt(first);
  }

  /**
   * Whether it is the lowest event with an offer, which it stays until it is built. It may have
   * ordinary room to the last, since a readout of several subdetectors may offer its next fragment
   * only once this one is saved.
   */
  public boolean isFirst(long event) {
    return first != null && first == event && mayHaveRoom(event);
  }

  /** The fragment has entered the log. */
  public void onStored(long event, int subdetector, int length) {
    OfEvent offers = byEvent.get(event);
    if (offers != null) {
      offers.setOffered(subdetector, false, diskBytesOfLength.applyAsLong(length));
      offers.refused.clear(subdetector);
      offers.sent.clear(subdetector);
      unbegun.remove(event);
      if (offers.refused.isEmpty()) {
        forget(event);
      }
    }
  }

  private boolean isCovered(long event) {
    OfEvent offers = byEvent.get(event);
    if (offers == null || offers.offered.subdetectors.isEmpty() || !isUnbuilt(event)) {
      return false;
    }
    Event begun = run.events.get(event);
    int accounted =
        offers.offered.subdetectors.cardinality()
            + run.leftOut().of(event).cardinality()
            + (begun == null ? 0 : begun.fragments);
    return accounted >= (begun == null ? run.fragmentsOf(offers.type) : begun.cellCount)
        && run.awaitedBy(event, offers.type).stream().allMatch(offers.offered.subdetectors::get);
  }

  /** What the event waits for, and nobody sends. One refusal clears a readout of blame. */
  BitSet unoffered(long event) {
    OfEvent offers = byEvent.get(event);
    BitSet awaited = run.awaitedBy(event, offers == null ? TriggerTypes.UNTYPED : offers.type);
    if (offers != null) {
      awaited.andNot(offers.refused);
    }
    return awaited;
  }

  /** The ungranted events that were covered when they were last refused, the lowest first. */
  public Iterable<Long> candidates() {
    return covered;
  }

  /** Whether a candidate may have a grant. */
  public boolean qualifies(long event) {
    return mayHaveRoom(event) && isCovered(event);
  }

  /**
   * None begins while one is ready: the filters can then make room, and if they have stopped, it
   * would only be used up. A share has no reserve that would end this, so there none begins while
   * any is built.
   */
  private boolean mayHaveRoom(long event) {
    if (run.config().settings().hasShare() && run.events.heldCount() > run.filling.size) {
      return begun(event);
    }
    return !run.awaitsFilters() || begun(event);
  }

  /** What it takes to build a covered event. */
  public Room roomFor(long event) {
    Room fragments = new Room(offeredBytes(event), 0);
    return begun(event) ? fragments : fragments.plus(roomToBegin(run.config().settings()));
  }

  /** What an event's index takes. */
  public static Room roomToBegin(RunSettings settings) {
    return new Room(
        Space.takenByIndexBytes(Footprint.ofSavedEvent(settings)),
        Footprint.ofEvent(settings.subdetectors()));
  }

  /** What the event needs if nothing but room holds it up, and else 0. */
  long awaitedRoomBytes(long event) {
    return covered.contains(event) ? offeredBytes(event) : 0;
  }

  private long offeredBytes(long event) {
    OfEvent offers = byEvent.get(event);
    return offers == null ? 0 : Math.max(0, offers.offered.bytes);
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
    return offers != null
        && offers.granted
        && !offers.offered.subdetectors.isEmpty()
        && isUnbuilt(event);
  }

  public boolean isOffered(long event, int subdetector) {
    OfEvent offers = byEvent.get(event);
    return offers != null && offers.offered.subdetectors.get(subdetector);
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

  /**
   * Forgets the offers that haven't been repeated since the last call, and ends their events'
   * grants. Returns the subdetectors that have let one of an unbuilt event lapse.
   */
  public BitSet lapse() {
    BitSet lapsed = new BitSet();
    for (long event : List.copyOf(byEvent.keySet())) {
      OfEvent offers = Objects.requireNonNull(byEvent.get(event));
      if (isUnbuilt(event)) {
        offers.refused.stream().filter(each -> !offers.sent.get(each)).forEach(lapsed::set);
      }
      offers.refused.and(offers.sent);
      if (!offers.renewed.subdetectors.equals(offers.offered.subdetectors)) {
        offers.granted = false;
        covered.remove(event);
      }
      if (offers.sent.isEmpty()) {
        forget(event);
      }
      offers.offered = offers.granted ? offers.offered : offers.renewed;
      offers.renewed = new Sum();
      offers.sent.clear();
    }
    return lapsed;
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
            BitSet fresh = (BitSet) offers.refused.clone();
            fresh.andNot(seen);
            fresh.stream().forEach(subdetector -> lowest[subdetector] = event);
            seen.or(fresh);
          }
        });
    return lowest;
  }

  private boolean begun(long event) {
    return run.events.contains(event);
  }

  private boolean isUnbuilt(long event) {
    Event begun = run.events.get(event);
    return begun == null
        ? !run.config().shutsOut(event) && !run.forgot(event)
        : begun.state == EventState.FILLING;
  }
}
