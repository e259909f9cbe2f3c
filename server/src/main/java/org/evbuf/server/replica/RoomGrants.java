package org.evbuf.server.replica;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.evbuf.protocol.Holdup;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.HoldupSurvey;
import org.evbuf.server.events.Offers;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.replica.Reservations.Reservation;
import org.evbuf.server.store.Room;
import org.evbuf.server.store.Space;
import org.evbuf.server.support.Cadence;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/**
 * Gives a full group's last reserve to events that are sure to be built. A <em>grant</em> is the
 * room for some covered events (see {@link Offers}), which every replica has set aside.
 *
 * <p>This drains a full buffer if its readouts share an order. They all come to the first unbuilt
 * event, which so is covered. If it doesn't fit, granted events hold the reserve, and those finish.
 */
public final class RoomGrants {
  /** An offer lapses after a whole period without a resend. None is shorter than this. */
  private static final long LEAST_PERIOD_MS = 10_000;

  /** A grant takes up to one round of resends, and a period is to have this many. */
  private static final int PERIOD_ROUNDS = 4;

  private static final class Grant {
    final Map<Long, Room> events;
    final Reservation reservation;
    final long askedMs;

    Grant(Map<Long, Room> events, Reservation reservation, long askedMs) {
      this.events = events;
      this.reservation = reservation;
      this.askedMs = askedMs;
    }
  }

  private static final class OfRun {
    final Offers offers;
    final List<Grant> grants = new ArrayList<>();
    final Map<Long, Grant> grantByEvent = new HashMap<>();
    long periodMs = LEAST_PERIOD_MS;
    long periodStartMs;

    /** The subdetectors whose offers have lapsed since the period was last lengthened. */
    final BitSet lapsed = new BitSet();

    long retryAtMs;

    OfRun(Offers offers) {
      this.offers = offers;
    }
  }

  private final LongSupplier clockMs;
  private final Space space;
  private final int stepEvents;
  private final EventMachine events;
  private final Reservations reservations;
  private final Supplier<NodeHealth.Grantable> grantable;
  private final LongPredicate awaitsRetryWindow;
  private final Map<Long, OfRun> byRun = new TreeMap<>();
  private boolean changed;

  RoomGrants(
      ReplicaEnvironment node,
      EventMachine events,
      Reservations reservations,
      Supplier<NodeHealth.Grantable> grantable,
      LongPredicate awaitsRetryWindow) {
    clockMs = node.clockMs();
    space = node.space();
    stepEvents = node.store().sizes().stepEvents();
    this.events = events;
    this.reservations = reservations;
    this.grantable = grantable;
    this.awaitsRetryWindow = awaitsRetryWindow;
  }

  /** The fragment is new, and there is no room for it. */
  public void onRefused(long run, long event, int subdetector, int type, int length) {
    if (events.queries().active(run)) {
      OfRun state = byRun.computeIfAbsent(run, first -> new OfRun(newOffers(run)));
      state.periodStartMs = state.offers.isEmpty() ? clockMs.getAsLong() : state.periodStartMs;
      if (state.lapsed.get(subdetector)) {
        // Its readout hasn't died. It is slow, and needs longer.
        state.periodMs *= 2;
        state.lapsed.clear();
      }
      changed |= state.offers.onRefused(event, subdetector, type, length);
    }
  }

  private Offers newOffers(long run) {
    return new Offers(events, run, space::takenByEntryBytes, stepEvents);
  }

  /** If not, nothing of the run is granted, and {@link #onStored} has nothing to note. */
  public boolean hasOffers(long run) {
    OfRun state = stateOf(run);
    return state != null && !state.offers.isEmpty();
  }

  /** The fragment has entered the log, under a grant or not. */
  public void onStored(long run, long event, int subdetector, int length) {
    OfRun state = stateOf(run);
    if (state == null) {
      return;
    }
    state.offers.onStored(event, subdetector, length);

    Grant grant = state.grantByEvent.get(event);
    if (grant != null && !state.offers.awaitsGranted(event)) {
      state.periodMs =
          Math.max(LEAST_PERIOD_MS, PERIOD_ROUNDS * (clockMs.getAsLong() - grant.askedMs));
      revoke(state, event);
    }
  }

  /** See {@link Offers#isFirst}. */
  public boolean isFirst(long run, long event) {
    OfRun state = stateOf(run);
    return state != null && state.offers.isFirst(event) && !mustWait(run, event);
  }

  /** In a share that is full of deleted events, each further one would only add to them. */
  private boolean mustWait(long run, long event) {
    return awaitsRetryWindow.test(run) && !events.queries().begun(run, event);
  }

  public boolean isGranted(long run, long event) {
    OfRun state = stateOf(run);
    Grant grant = state == null ? null : state.grantByEvent.get(event);
    return grant != null && grant.reservation.state() == Reservations.State.HELD;
  }

  public boolean isGranted(long run, long event, int subdetector) {
    OfRun state = stateOf(run);
    return state != null && isGranted(run, event) && state.offers.isOffered(event, subdetector);
  }

  /** Ends an event's grant if its granted fragments take more than was offered. */
  public void revokeIfExceeded(long run, long event, long diskBytes) {
    OfRun state = stateOf(run);
    if (state != null && !state.offers.accountFor(event, diskBytes)) {
      revoke(state, event);
    }
  }

  private void revoke(OfRun state, long event) {
    state.offers.forget(event);
    endGrant(state, event);
  }

  private void endGrant(OfRun state, long event) {
    Grant grant = state.grantByEvent.remove(event);
    if (grant != null) {
      grant.events.remove(event);
      changed = true;
    }
  }

  private @Nullable OfRun stateOf(long run) {
    return byRun.isEmpty() ? null : byRun.get(run);
  }

  /**
   * Call it a few times in a tenth of a second. While a run lacks room, its {@link Offers#isFirst
   * first event} is remembered, or one after another would begin.
   */
  void tick(LongPredicate lacksRoom) {
    long nowMs = clockMs.getAsLong();
    for (OfRun state : byRun.values()) {
      if (!state.offers.isEmpty() && nowMs - state.periodStartMs > state.periodMs) {
        state.periodStartMs = nowMs;
        state.lapsed.or(state.offers.lapse());
      }
      state.grantByEvent.keySet().stream()
          .filter(event -> !state.offers.awaitsGranted(event))
          .toList()
          .forEach(event -> endGrant(state, event));
      changed = true;
    }
    flush();
    byRun
        .entrySet()
        .removeIf(
            run ->
                run.getValue().offers.isEmpty()
                    && (!lacksRoom.test(run.getKey()) || events.queries().closed(run.getKey())));
  }

  /** Call it in every turn. */
  void flush() {
    if (changed) {
      changed = false;
      byRun.values().forEach(state -> state.grants.removeIf(grant -> settle(state, grant)));
      byRun.forEach(this::grantMore);
    }
  }

  /** Gives back what the grant no longer needs, and returns whether that is all. */
  private boolean settle(OfRun state, Grant grant) {
    if (grant.reservation.state() == Reservations.State.DENIED) {
      state.retryAtMs = clockMs.getAsLong() + Cadence.RETRY_MS;
      state.grantByEvent.keySet().removeAll(grant.events.keySet());
      grant.events.keySet().forEach(event -> state.offers.setGranted(event, false));
      return true;
    } else if (grant.events.isEmpty()) {
      reservations.release(grant.reservation);
      return true;
    } else if (grant.reservation.state() == Reservations.State.HELD) {
      reservations.shrink(
          grant.reservation, grant.events.values().stream().reduce(Room.NONE, Room::plus));
    }
    return false;
  }

  /** A run may always have one event. Further ones must fit the group's share. */
  private void grantMore(long run, OfRun state) {
    long nowMs = clockMs.getAsLong();
    if (nowMs < state.retryAtMs
        || state.grants.stream()
            .anyMatch(grant -> grant.reservation.state() == Reservations.State.ASKING)) {
      return;
    }
    NodeHealth.Grantable free = grantable.get();
    Room share = free.share().minus(grantedRoom());
    Map<Long, Room> chosen = new HashMap<>();
    Room room = Room.NONE;
    for (long event : state.offers.candidates()) {
      Room needed = state.offers.roomFor(event);
      if (isTooLarge(needed, free) || !state.offers.qualifies(event) || mustWait(run, event)) {
        continue;
      }
      boolean first = chosen.isEmpty() && state.grants.isEmpty();
      if (!first && !fitsShare(room.plus(needed), share)) {
        break;
      }
      chosen.put(event, needed);
      room = room.plus(needed);
    }
    if (!chosen.isEmpty()) {
      CoverageMark.ROOM_GRANTED.reached();
      Grant grant = new Grant(chosen, reservations.ask(room, true), nowMs);
      state.grants.add(grant);
      for (long event : chosen.keySet()) {
        state.offers.setGranted(event, true);
        state.grantByEvent.put(event, grant);
      }
    }
  }

  /** Such an event is skipped, as a later one may be what holds its room. */
  private static boolean isTooLarge(Room needed, NodeHealth.Grantable free) {
    return !needed.fitsIn(free.room());
  }

  private static boolean fitsShare(Room room, Room share) {
    return room.fitsIn(share);
  }

  private Room grantedRoom() {
    return byRun.values().stream()
        .flatMap(state -> state.grants.stream())
        .map(grant -> grant.reservation.room())
        .reduce(Room.NONE, Room::plus);
  }

  /** The runs of which fragments have lately been refused. */
  public Set<Long> refusedRuns() {
    return byRun.keySet();
  }

  /** Of an active run. See {@link HoldupSurvey#describe}. */
  public Optional<Holdup> holdup(long run, int maxCounts) {
    OfRun state = stateOf(run);
    return HoldupSurvey.describe(state == null ? newOffers(run) : state.offers, maxCounts);
  }
}
