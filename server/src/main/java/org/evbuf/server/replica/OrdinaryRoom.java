package org.evbuf.server.replica;

import java.util.function.LongSupplier;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.raft.RaftLog;
import org.evbuf.server.replica.Reservations.Reservation;
import org.evbuf.server.store.Room;
import org.evbuf.server.support.Cadence;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an owner's <em>ordinary</em> puts, which may complete nothing, out of its replicas' last
 * reserve. Each replica's {@link NodeHealth} gives the group a share of the room above that. A put
 * beyond this share has its room set aside first.
 */
public final class OrdinaryRoom {
  private final LongSupplier clockMs;
  private final Reservations reservations;
  private final Unseen bytes = new Unseen();

  private @Nullable Reservation reservation;
  private boolean wanted;
  private long deniedUntilMs;

  OrdinaryRoom(LongSupplier clockMs, Reservations reservations) {
    this.clockMs = clockMs;
    this.reservations = reservations;
  }

  public boolean covers(Room needed, NodeHealth health) {
    return isInShare(needed, health) || isSetAside(needed);
  }

  private boolean isInShare(Room needed, NodeHealth health) {
    return bytes.total() + needed.diskBytes() <= health.ordinaryBytes()
        && needed.heapBytes() <= Math.max(0, health.indexCreditBytes());
  }

  private boolean isSetAside(Room needed) {
    return reservation != null
        && reservation.state() == Reservations.State.HELD
        && needed.fitsIn(reservation.room());
  }

  /** Has this much set aside for the next put. False if a replica has just said no. */
  public boolean ask(Room needed) {
    wanted = true;
    if (reservation != null && !needed.fitsIn(reservation.room())) {
      release();
    }
    if (reservation == null && clockMs.getAsLong() >= deniedUntilMs) {
      CoverageMark.PUT_ASKED_FOR_ROOM.reached();
      reservation = reservations.ask(needed, false);
    }
    if (reservation != null && reservation.state() == Reservations.State.DENIED) {
      reservation = null;
      deniedUntilMs = clockMs.getAsLong() + Cadence.RETRY_MS;
    }
    return reservation != null;
  }

  /** A put that it {@link #covers} has entered the log. */
  public void onAppended(Room taken) {
    if (isSetAside(taken)) {
      release();
    } else {
      bytes.add((double) taken.diskBytes());
    }
  }

  /** See {@link Unseen#age}. It also lets go of room that no put waits for any more. */
  void age(RaftLog<?> log) {
    bytes.age(log);
    if (!wanted) {
      release();
    }
    wanted = false;
  }

  private void release() {
    if (reservation != null) {
      reservations.release(reservation);
      reservation = null;
    }
  }
}
