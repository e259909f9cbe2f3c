package org.evbuf.server.capacity;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.server.config.NodeSettings;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Footprint;
import org.evbuf.server.events.HalfBuilt;
import org.evbuf.server.events.Queries;
import org.evbuf.server.events.Reserve;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.peer.NodeLoad;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.scheduler.SyncDelay;
import org.evbuf.server.store.Space;
import org.evbuf.server.support.RoomForRuns;

/** How full this node is, on disk and in memory, and so which fragments it takes. */
public final class CapacityMonitor {

  /** A full node refuses new events until its fill is below this, or many would stay half built. */
  private static final int RESUME_PERMILLE = 985;

  /**
   * Deleted events may take free room up to this fill. The rest stays free for bursts and for a
   * peer's groups, which can't wait until events are forgotten.
   */
  private static final int LENT_PERMILLE = 500;

  /** A node whose payloads have stayed the same for this long is at rest. */
  private static final int REST_MS = 3_000;

  /** The fill of the disk or of the memory, without deleted events, which go by themselves. */
  private record Held(long bytes, int permille) {
    boolean holdsWarningUpWithout(long someBytes) {
      return permille * (bytes - someBytes) >= FillWarning.FALL_PERMILLE * Math.max(1, bytes);
    }
  }

  private final NodeSettings settings;
  private final LongSupplier clockMs;
  private final Space space;
  private final MapMachine cachedMap;
  private final SyncDelay syncDelay;
  private final Replicas replicas;
  private final Supplier<NodeLoad> load;
  private final BooleanSupplier cutOff;
  private final StuckTimer stuck = new StuckTimer();
  private final LoanLimit loans = new LoanLimit();
  private final NextEvents next = new NextEvents();
  private final FillWarning warning = new FillWarning();
  private NodeHealth.Intake intake = NodeHealth.Intake.ALL;
  private long storedBytes;
  private long comingBytes;
  private long lateBytes;
  private long indexRoomBytes;
  private long goneBytes;
  private long goneSnapshotBytes;

  /** The part of that which was there beside whole reserves. None, if the node started full. */
  private long goneBeforeFullBytes;

  private Queries.Kept kept = Queries.Kept.NONE;
  private long lentBytes;
  private int fillPermille;
  private int shownPermille;
  private long appliedFragments;
  private boolean heldBack;
  private boolean outgrown;
  private long storedBeforeBytes;
  private long changedMs;
  private List<Command.Key> furthest = List.of();

  public CapacityMonitor(
      NodeSettings settings,
      LongSupplier clockMs,
      Space space,
      MapMachine cachedMap,
      SyncDelay syncDelay,
      Replicas replicas,
      Supplier<NodeLoad> load,
      BooleanSupplier cutOff) {
    this.settings = settings;
    this.clockMs = clockMs;
    this.space = space;
    this.cachedMap = cachedMap;
    this.syncDelay = syncDelay;
    this.replicas = replicas;
    this.load = load;
    this.cutOff = cutOff;
  }

  /** Whether the node is half full, or its disk or its index may have filled by a thousandth. */
  public boolean needsSurvey() {
    return fillPermille >= 500
        || nearlyFull()
        || space.writtenSinceSurveyBytes() >= space.capacityBytes() / 1000
        || space.index.grownSinceSurveyBytes() >= settings.indexBytes() / 1000;
  }

  public RoomForRuns roomForRuns() {
    return !space.fitsRunRecords()
        ? RoomForRuns.AT_RESERVES
        : outgrown ? RoomForRuns.OUTGROWN : RoomForRuns.ENOUGH;
  }

  /** The records of closed runs stay for good, so they must leave most of the room to events. */
  private boolean isOutgrown(MapMachine records) {
    long retiredBytes = 0;
    for (EventReplica replica : replicas.ofEvents()) {
      retiredBytes += replica.queries().retiredRunBytes();
    }
    long onDiskBytes = 2 * (retiredBytes + cachedMap.snapshotBytesWith(records));
    return retiredBytes + cachedMap.heapBytes() > settings.indexBytes() / 2
        || onDiskBytes > space.capacityBytes() / 3;
  }

  /** Looks at every replica and segment. */
  public void survey() {
    Footprint index = new Footprint(cachedMap.heapBytes(), 0, 0, 0);
    space.reserve.recount();
    MapMachine records = replicas.controller().records();
    space.reserve.add(ClusterMap.CONTROLLER, cachedMap.snapshotBytesWith(records));
    long cleanBytes = records.snapshot().cleanBytes();
    storedBytes = 0;
    lateBytes = 0;
    kept = Queries.Kept.NONE;
    long lackingBytes = 0;
    long largestBytes = 0;
    HalfBuilt halfBuilt = new HalfBuilt();
    for (EventReplica replica : replicas.ofEvents()) {
      Footprint footprint = replica.queries().footprint();
      index = index.plus(footprint);
      halfBuilt.add(replica.events());
      kept = kept.plus(replica.queries().kept());
      largestBytes = Math.max(largestBytes, footprint.heapBytes());
      space.reserve.add(replica.group, replica.comingSnapshotBytes());
      cleanBytes += replica.machine().snapshot().cleanBytes() + replica.resultRoomBytes();
      // A damaged copy holds the room of the one that will replace it.
      long damagedBytes = replica.payloads().damagedCopies().bytes();
      storedBytes += replica.payloads().storedBytes() + damagedBytes;
      lackingBytes += replica.payloads().lackingBytes() - damagedBytes;
      lateBytes += replica.payloads().repairing() ? 0 : replica.payloads().lackingBytes();
    }
    surveyLoans(halfBuilt);
    outgrown = isOutgrown(records);
    space.survey(cleanBytes);
    lateBytes = space.takenByCopiesBytes(lateBytes);
    space.index.survey(settings.indexBytes(), index.heapBytes(), largestBytes);
    goneBytes = index.goneBytes();
    goneSnapshotBytes = index.goneSnapshotBytes();
    // Deleted events have a budget of their own. Those beyond it fill
    // the node as held ones do: on disk twice, as a checkpoint and as the reserve for one.
    long excessBytes = Math.max(0, goneBytes - goneBudgetBytes());
    long excessOnDisk = (long) (2.0 * index.goneSnapshotBytes() * excessBytes / (goneBytes + 1));
    // Payloads and states that have yet to come have their room set aside, ahead of new events.
    comingBytes = lackingBytes + space.awaitedBytes();
    long onDisk = storedBytes + comingBytes + index.heldBytes();
    long diskRoomBytes = diskRoomBytes();
    long inMemory = index.heldBytes() + space.index.awaited().heapBytes();
    indexRoomBytes = space.index.usableBytes() - goneBudgetBytes() - inMemory - excessBytes;
    int memoryPermille = permille(inMemory + excessBytes, indexRoomBytes);
    fillPermille = Math.max(memoryPermille, permille(onDisk + excessOnDisk, diskRoomBytes));
    if (storedBytes + comingBytes != storedBeforeBytes) {
      storedBeforeBytes = storedBytes + comingBytes;
      changedMs = clockMs.getAsLong();
    }
    // Copying forward makes the fill swing by a segment, which must not end a warning that a
    // draining farm is about to end anyway. At rest, the margin would hold it up for good.
    long steadyRoomBytes = diskRoomBytes - (rests() ? 0 : space.openCopiesBytes());
    int steadyPermille = Math.max(memoryPermille, permille(onDisk + excessOnDisk, steadyRoomBytes));
    int evenPermille =
        Math.max(
            memoryPermille,
            permille(onDisk + excessOnDisk, diskRoomBytes + space.openSegmentsRoomBytes()));
    Held heldOnDisk = new Held(onDisk, permille(onDisk, steadyRoomBytes + excessOnDisk));
    Held heldInMemory = new Held(inMemory, permille(inMemory, indexRoomBytes + excessBytes));
    int heldPermille = Math.max(heldOnDisk.permille, heldInMemory.permille);
    lentBytes =
        Math.min(
            lendable(inMemory, indexRoomBytes + excessBytes),
            (long) (lendable(onDisk, diskRoomBytes + excessOnDisk) * heapPerDiskByte(index)));
    // Lent room is as good as free, so it isn't shown. What stays beyond it can't be forgotten yet,
    // and shows in full from three quarters on, well before the warning.
    shownPermille =
        Math.min(fillPermille, Math.max(heldPermille, 3 * (fillPermille - LENT_PERMILLE)));
    warning.update(
        warning.raised() ? permilleToFallBy(steadyPermille) : fillPermille,
        evenPermille,
        load.get().expectedMs(),
        clockMs.getAsLong());
    if (warning.raised()) {
      // The level that keeps the warning up is the one to show.
      shownPermille = Math.max(shownPermille, Math.min(steadyPermille, FillWarning.FALL_PERMILLE));
    }
    // A trigger that obeys the warning stops before the node is full. That must count as stuck too,
    // or half-built events would hold the space for ever.
    heldBack = halfBuiltEventsHoldWarningUp(heldOnDisk, heldInMemory);
    boolean full = heldBack || intake != NodeHealth.Intake.ALL;
    stuck.survey(full, full && !cutOff.getAsBoolean(), clockMs.getAsLong());
    boolean refusing = fillPermille >= (intake == NodeHealth.Intake.ALL ? 1000 : RESUME_PERMILLE);
    intake = NodeHealth.Intake.ALL;
    narrowIntake(refusing);
    if (intake == NodeHealth.Intake.ALL || goneSnapshotBytes < goneBeforeFullBytes) {
      goneBeforeFullBytes = goneSnapshotBytes;
    }
  }

  private void surveyLoans(HalfBuilt halfBuilt) {
    loans.survey(
        intake != NodeHealth.Intake.ALL,
        halfBuilt.events(),
        halfBuilt.completed(),
        halfBuilt.shortestFullAfterMs(),
        clockMs.getAsLong());
    next.survey(
        intake == NodeHealth.Intake.ALL ? List.of() : halfBuilt.lowest(),
        halfBuilt.shortestFullAfterMs(),
        clockMs.getAsLong());
    furthest = loans.reached() ? List.of() : halfBuilt.furthest();
  }

  /** Events that wait for credit are in no figure yet, so a warning lasts until they are in. */
  private int permilleToFallBy(int permille) {
    boolean waiting =
        replicas.ownerStates().stream().anyMatch(owner -> owner.indexCredit.holdsBack());
    return waiting ? Math.max(permille, FillWarning.FALL_PERMILLE) : permille;
  }

  /** What is left on disk for new events. */
  private long diskRoomBytes() {
    return space.roomForNewBytes() - comingBytes;
  }

  private void narrowIntake(boolean refusing) {
    if (space.roomForCompletingBytes() <= lateBytes) {
      intake = NodeHealth.Intake.NONE;
    } else if (space.roomForBegunBytes() <= lateBytes) {
      intake = NodeHealth.Intake.COMPLETING;
    } else if (refusing || space.roomForNewBytes() <= lateBytes) {
      intake = NodeHealth.Intake.BEGUN_EVENTS;
    }
  }

  private static long lendable(long usedBytes, long roomBytes) {
    return Math.max(0, (usedBytes + roomBytes) * LENT_PERMILLE / 1000 - usedBytes);
  }

  /** Of deleted events, which are on disk twice. */
  private static double heapPerDiskByte(Footprint index) {
    return (index.goneBytes() + 1) / (2.0 * index.goneSnapshotBytes() + 1);
  }

  private static int permille(long usedBytes, long roomBytes) {
    return roomBytes <= 0 ? 1000 : (int) (1000 * usedBytes / (usedBytes + roomBytes));
  }

  /** Whether none got a fragment since the last survey, and the warning would fall without them. */
  private boolean halfBuiltEventsHoldWarningUp(Held onDisk, Held inMemory) {
    long fragmentsBefore = appliedFragments;
    appliedFragments = 0;
    long payloadBytes = 0;
    long indexBytes = 0;
    for (EventReplica replica : replicas.ofEvents()) {
      appliedFragments += replica.queries().appliedFragments();
      Queries.HalfBuilt halfBuilt = replica.queries().halfBuilt();
      payloadBytes += halfBuilt.payloadBytes();
      indexBytes += halfBuilt.indexBytes();
    }
    return warning.raised()
        && appliedFragments == fragmentsBefore
        && Math.max(onDisk.permille, inMemory.permille) >= FillWarning.FALL_PERMILLE
        && !onDisk.holdsWarningUpWithout(payloadBytes + indexBytes)
        && !inMemory.holdsWarningUpWithout(indexBytes);
  }

  public NodeHealth health() {
    // Between two surveys, a burst could use up the room that is kept for events that have begun.
    narrowIntake(diskRoomBytes() <= 0);
    long headroomBytes = space.headroomBytes();
    int groups = Math.max(1, replicas.ofEvents().size());
    // On disk an index takes its size twice: as the next checkpoint, and as the reserve for one.
    long newIndexBytes = Math.min(indexRoomBytes, Math.min(headroomBytes, diskRoomBytes()) / 2);
    long goneLimitBytes = goneBudgetBytes() + lentBytes;
    return new NodeHealth(
        cachedMap.map().version(),
        intake == NodeHealth.Intake.ALL
            ? Optional.empty()
            : Optional.of(new NodeHealth.Shortage(intake, space.entryRoomBytes(), reserve(groups))),
        // To everyone else, a node that refuses is full until it stops refusing.
        intake == NodeHealth.Intake.ALL ? shownPermille : 1000,
        headroomBytes / groups,
        headroomBytes,
        newIndexBytes / 2 / groups,
        // While the node as a whole is within its limit, a group may use what the others don't.
        goneBytes > goneLimitBytes ? goneLimitBytes / groups : goneLimitBytes,
        intake == NodeHealth.Intake.ALL && !heldBack ? 0 : stuck.stuckMs(),
        syncDelay.longestMs() >= NodeReport.Gauges.SLOW_SYNC_MS
            || settings.warming().getAsBoolean(),
        load.get());
  }

  /** Most groups have no use for the first reserve at one time, and it isn't the last. */
  private Reserve reserve(int groups) {
    boolean last = intake != NodeHealth.Intake.BEGUN_EVENTS;
    long bytes = Math.max(0, space.roomForCompletingBytes() - lateBytes);
    return new Reserve(
        last,
        bytes / (last ? groups : Math.min(groups, 8)),
        lendableHeapBytes(groups),
        furthest,
        next.events());
  }

  /** Whether the heap or the disk has nothing to lend until deleted events are forgotten. */
  private boolean isOverdrawn() {
    return (indexRoomBytes <= 0 && goneBytes > goneBudgetBytes())
        || space.reservesUsedUpBy(goneSnapshotBytes - goneBeforeFullBytes, lateBytes);
  }

  /** Likewise, until kept ones are archived. A few that would free next to nothing don't count. */
  private boolean waitsForArchivers() {
    return (isHeapExhausted()
            && indexRoomBytes + kept.indexBytes() > -space.index.overdraftBytes() / 2)
        || space.reservesHeldBy(kept.payloadBytes() + kept.indexBytes(), lateBytes);
  }

  private boolean isHeapExhausted() {
    return indexRoomBytes <= -space.index.overdraftBytes();
  }

  /** See {@link Reserve#heapBytes}. */
  private long lendableHeapBytes(int groups) {
    if (isOverdrawn() || waitsForArchivers()) {
      return Reserve.OVERDRAWN;
    }
    return isHeapExhausted() ? Reserve.EXHAUSTED : Math.max(0, indexRoomBytes) / 2 / groups;
  }

  /** Whether the trigger should pause for lack of space here. */
  public boolean nearlyFull() {
    return warning.raised() || intake != NodeHealth.Intake.ALL;
  }

  /** Whether it holds the trigger back, and no farm is making room. */
  public boolean rests() {
    return nearlyFull() && clockMs.getAsLong() - changedMs >= REST_MS;
  }

  public long storedBytes() {
    return storedBytes;
  }

  /** The heap, and with it the checkpoint space, that deleted events may always take. */
  private long goneBudgetBytes() {
    return Math.min(settings.indexBytes() / 4, space.capacityBytes() / 16);
  }
}
