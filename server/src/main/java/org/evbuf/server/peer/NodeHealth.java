package org.evbuf.server.peer;

import java.util.Optional;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.NodeReport;
import org.evbuf.server.store.Room;

/**
 * A node's condition, sent with each of its packets.
 *
 * @param shortage present while it refuses new events
 * @param creditBytes how much one of its groups may have appended and not yet committed
 * @param headroomBytes how much its owners may admit in all
 * @param indexCreditBytes how much index one of its groups may add before hearing from it again
 * @param goneShareBytes how much heap the deleted events of one of its groups may take
 * @param ordinaryBytes how much one of its groups may put above its last reserve before hearing
 *     from it again
 * @param backlogBytes how much of that the results after one stage of a run may take in a group
 * @param whole its room for events, taken or not, of which a run's share is a part
 * @param crowdedByNumbers whether the numbers of finished events take a quarter of its room
 * @param crowdedByLedgers whether the ledgers of blocks do
 */
public record NodeHealth(
    long mapVersion,
    Optional<Shortage> shortage,
    int fillPermille,
    long creditBytes,
    long headroomBytes,
    long indexCreditBytes,
    long goneShareBytes,
    long ordinaryBytes,
    long backlogBytes,
    Room whole,
    boolean crowdedByNumbers,
    boolean crowdedByLedgers,
    NodeLoad load) {
  public static final NodeHealth UNKNOWN =
      new NodeHealth(
          0,
          Optional.empty(),
          0,
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          new Room(Long.MAX_VALUE, Long.MAX_VALUE),
          false,
          false,
          NodeLoad.UNKNOWN);

  /**
   * Which fragments it has room for, besides those that are granted or of a group's lowest event.
   */
  public enum Intake {
    ALL,
    /** Those of events that have begun. */
    BEGUN_EVENTS,
    /** Those that complete an event. */
    COMPLETING,
    NONE
  }

  /**
   * It is {@code overfull} if half-built events have taken its last reserve, as when it was away
   * while they came.
   */
  public record Shortage(Intake intake, long entryBytes, Grantable grantable, boolean overfull) {}

  public boolean overfull() {
    return shortage.isPresent() && shortage.get().overfull;
  }

  /** What it has left for grants, and how much of that one group may have for several events. */
  public record Grantable(Room room, Room share) {
    public Grantable least(Grantable other) {
      return new Grantable(room.least(other.room), share.least(other.share));
    }
  }

  /** Whether it is so full that the busy signal, once it is up, stays up. */
  public boolean nearlyFull() {
    return fillPermille >= BusySignal.FALL_PERMILLE;
  }

  public Intake intake() {
    return shortage.isEmpty() ? Intake.ALL : shortage.get().intake;
  }

  /** How large a put may be if its group has nothing else under way. */
  public long entryBytes() {
    return shortage.isEmpty() ? headroomBytes : shortage.get().entryBytes;
  }

  private Optional<Shortage> worstShortage(NodeHealth other) {
    if (shortage.isEmpty() && other.shortage.isEmpty()) {
      return shortage;
    }
    Shortage own = shortage.or(other::shortage).orElseThrow();
    Shortage others = other.shortage.orElse(own);
    return Optional.of(
        new Shortage(
            own.intake.compareTo(others.intake) > 0 ? own.intake : others.intake,
            Math.min(entryBytes(), other.entryBytes()),
            own.grantable.least(others.grantable),
            own.overfull || others.overfull));
  }

  /**
   * Whether it has plenty of room, but its slow disk has freed less than {@code leastBytes} of it.
   */
  public boolean collectsTooSlowly(long leastBytes) {
    return load.syncMs() >= NodeReport.Gauges.SLOW_SYNC_MS
        && shortage.isEmpty()
        && fillPermille < BusySignal.RISE_PERMILLE
        && headroomBytes < leastBytes;
  }

  /** As it is to an owner that doesn't wait for it to take entries. */
  public NodeHealth withoutCredits() {
    long any = Long.MAX_VALUE;
    return new NodeHealth(
        mapVersion,
        shortage,
        fillPermille,
        any,
        any,
        any,
        goneShareBytes,
        ordinaryBytes,
        any,
        whole,
        crowdedByNumbers,
        crowdedByLedgers,
        load);
  }

  /** The condition of a group that has replicas on both nodes. */
  public NodeHealth worst(NodeHealth other) {
    return new NodeHealth(
        mapVersion,
        worstShortage(other),
        Math.max(fillPermille, other.fillPermille),
        Math.min(creditBytes, other.creditBytes),
        Math.min(headroomBytes, other.headroomBytes),
        Math.min(indexCreditBytes, other.indexCreditBytes),
        Math.min(goneShareBytes, other.goneShareBytes),
        Math.min(ordinaryBytes, other.ordinaryBytes),
        Math.min(backlogBytes, other.backlogBytes),
        whole.least(other.whole),
        crowdedByNumbers || other.crowdedByNumbers,
        crowdedByLedgers || other.crowdedByLedgers,
        load);
  }
}
