package org.evbuf.server.capacity;

import java.util.BitSet;
import java.util.Collection;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.ShareSignal;
import org.evbuf.server.config.NodeSettings;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.Footprint;
import org.evbuf.server.metrics.LateReadouts;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.peer.NodeLoad;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.replica.RoomLedger;
import org.evbuf.server.store.Room;
import org.evbuf.server.store.Space;
import org.evbuf.server.support.RoomForRuns;

/** How full this node is, on disk and in memory, and so which fragments it takes. */
public final class CapacityMonitor {

  /** A full node refuses new events until its fill is below this, or many would stay half built. */
  static final int RESUME_PERMILLE = 985;

  /**
   * Deleted events may take free room up to this fill. The rest stays free for bursts and for a
   * peer's groups, which can't wait until events are forgotten.
   */
  private static final int LENT_PERMILLE = 500;

  /** A node whose payloads have stayed the same for this long is at rest. */
  private static final int REST_MS = 3_000;

  private final NodeSettings settings;
  private final LongSupplier clockMs;
  private final Space space;
  private final MapMachine cachedMap;
  private final Replicas replicas;
  private final Supplier<NodeLoad> load;
  private final LateReadouts lateReadouts;

  private final FillWarning warning = new FillWarning();
  private final ShareGauges shares = new ShareGauges();
  private final AwaitedStages awaitedStages = new AwaitedStages();
  private NodeHealth.Intake intake = NodeHealth.Intake.ALL;
  private long storedBytes;
  private long comingBytes;

  private Room wholeForShares = Room.NONE;
  private long indexRoomBytes;
  private long goneBytes;

  private boolean repairAwaitsArchivers;
  private long lentBytes;
  private int fillPermille;
  private int shownPermille;

  private boolean lagCouldFill;
  private boolean outgrown;
  private boolean overfull;
  private boolean crowdedByNumbers;
  private boolean crowdedByLedgers;
  private long storedBeforeBytes;
  private long changedMs;
  private BitSet votedIn = new BitSet();
  private long learnersBytes;
  private double movedInPermille;

  public CapacityMonitor(
      NodeSettings settings,
      LongSupplier clockMs,
      Space space,
      MapMachine cachedMap,
      Replicas replicas,
      Supplier<NodeLoad> load,
      LateReadouts lateReadouts) {
    this.settings = settings;
    this.clockMs = clockMs;
    this.space = space;
    this.cachedMap = cachedMap;
    this.replicas = replicas;
    this.load = load;
    this.lateReadouts = lateReadouts;
  }

  /** Whether the node is half full, or its disk or its index may have filled by a thousandth. */
  public boolean needsSurvey() {
    return fillPermille >= 500
        || nearlyFull()
        || shares.anyHalfUsed()
        || space.writtenSinceSurveyBytes() >= space.capacityBytes() / 1000
        || space.index.grownSinceSurveyBytes() >= settings.indexBytes() / 1000;
  }

  public RoomForRuns roomForRuns() {
    return !space.fitsRunRecords() || !space.index.fitsPut()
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

  /** Looks at every replica, and at the runs and segments that have changed. */
  public void survey() {
    Footprint index = new Footprint(cachedMap.heapBytes(), 0, 0, 0);
    space.reserve.recount();
    MapMachine records = replicas.controller().records();
    space.reserve.add(ClusterMap.CONTROLLER, cachedMap.snapshotBytesWith(records));
    long cleanBytes = records.snapshot().cleanBytes();
    storedBytes = 0;
    long keptBytes = 0;
    long numbersBytes = 0;
    long ledgersBytes = 0;
    long builtEvents = 0;
    long builtBytes = 0;
    long payloadBytes = 0;
    long lackingBytes = lackingBytes();
    long largestBytes = 0;

    for (EventReplica replica : replicas.ofEvents()) {
      replica.queries().checkTotals();
      Footprint footprint = replica.queries().footprint();
      index = index.plus(footprint);
      keptBytes += replica.queries().keptBytes();
      numbersBytes += replica.queries().finishedBytes();
      ledgersBytes += replica.queries().ledgerBytes();
      builtEvents += replica.queries().unheldEvents();
      builtBytes += replica.queries().builtBytes();
      payloadBytes += replica.payloads().storedBytes() + replica.payloads().lackingBytes();
      largestBytes = Math.max(largestBytes, footprint.heapBytes());
      space.reserve.add(replica.group, replica.comingSnapshotBytes());
      cleanBytes += replica.machine().snapshot().cleanBytes() + replica.resultRoomBytes();
      storedBytes += replica.payloads().storedBytes() + replica.payloads().damagedCopies().bytes();
    }
    repairAwaitsArchivers =
        lackingBytes > lateBytes()
            && keptBytes > space.roomForCompletingBytes() - space.roomForNewBytes();
    outgrown = isOutgrown(records);
    space.survey(cleanBytes);
    space.collectFor(
        awaitedStages.most(cachedMap.map(), replicas.ofEvents()) * replicas.ofEvents().size());

    space.index.survey(settings.indexBytes(), index.heapBytes(), largestBytes);
    goneBytes = index.goneBytes();

    // Deleted events have a budget of their own. Those beyond it fill
    // the node as held ones do: on disk twice, as a checkpoint and as the reserve for one.
    long excessBytes = Math.max(0, goneBytes - goneBudgetBytes());
    long excessOnDisk = (long) (2.0 * index.goneSnapshotBytes() * excessBytes / (goneBytes + 1));
    // Payloads and states that have yet to come have their room set aside, ahead of new events.
    comingBytes = lackingBytes + space.awaitedBytes();
    // The index's heap stands for its room on disk, but that of runs is many times as large.
    long onDisk =
        storedBytes + comingBytes + Math.min(index.heldBytes(), space.takenByWholeIndexBytes());
    long diskRoomBytes = diskRoomBytes();
    long inMemory = index.heldBytes() + space.index.awaited().heapBytes();
    indexRoomBytes = space.index.usableBytes() - goneBudgetBytes() - inMemory - excessBytes;
    int memoryPermille = permille(inMemory + excessBytes, indexRoomBytes);
    fillPermille = Math.max(memoryPermille, permille(onDisk + excessOnDisk, diskRoomBytes));
    if (payloadBytes + space.awaitedBytes() != storedBeforeBytes) {
      storedBeforeBytes = payloadBytes + space.awaitedBytes();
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
    int heldPermille =
        Math.max(
            permille(onDisk, steadyRoomBytes + excessOnDisk),
            permille(inMemory, indexRoomBytes + excessBytes));
    lentBytes =
        Math.min(
            lendable(inMemory, indexRoomBytes + excessBytes),
            (long) (lendable(onDisk, diskRoomBytes + excessOnDisk) * heapPerDiskByte(index)));
    // Lent room is as good as free, so it isn't shown. What stays beyond it can't be forgotten yet,
    // and shows in full from three quarters on, well before the warning.
    shownPermille =
        Math.min(fillPermille, Math.max(heldPermille, 3 * (fillPermille - LENT_PERMILLE)));
    Room whole =
        new Room(onDisk + diskRoomBytes + space.openSegmentsRoomBytes(), inMemory + indexRoomBytes);
    countMovedIn(whole.diskBytes());
    long quarterBytes = Math.min(whole.diskBytes(), whole.heapBytes()) / 4;
    crowdedByNumbers = numbersBytes >= quarterBytes;
    crowdedByLedgers = ledgersBytes >= quarterBytes;
    Backlog backlog = new Backlog(lateReadouts, cachedMap.map(), clockMs.getAsLong());
    wholeForShares = whole.plus(new Room(excessOnDisk, excessBytes));
    shares.survey(
        replicas.ofEvents(), wholeForShares, backlog, load.get().expectedMs(), clockMs.getAsLong());
    replicas.ledger.setSharesFullOfDeleted(shares.fullOfDeleted());
    warning.update(
        warning.raised() ? permilleToFallBy(steadyPermille) : fillPermille,
        evenPermille - (int) movedInPermille,
        backlog.permilleOf(whole, shares),
        load.get().expectedMs(),
        clockMs.getAsLong());
    lagCouldFill =
        FillWarning.dependsOnLag(fillPermille, backlog.mostPermilleOf(whole, shares))
            || shares.lagCouldFillAny();
    if (warning.raised()) {
      // The level that keeps the warning up is the one to show.
      shownPermille = Math.max(shownPermille, Math.min(steadyPermille, BusySignal.FALL_PERMILLE));
    }
    boolean refusing = fillPermille >= (intake == NodeHealth.Intake.ALL ? 1000 : RESUME_PERMILLE);
    intake = intakeAllowed(refusing, lateBytes());
    overfull = space.surveyOverfull(lateBytes(), builtBytes, builtEvents == 0 && rests());
  }

  /** A replica that moves here takes all its room in one step, which says nothing of growth. */
  private void countMovedIn(long wholeBytes) {
    long movedBytes = -learnersBytes;
    learnersBytes = 0;
    BitSet voting = new BitSet();
    for (EventReplica replica : replicas.ofEvents()) {
      long bytes = replica.payloads().storedBytes() + replica.payloads().lackingBytes();
      // A short move begins and ends between two surveys.
      movedBytes += votedIn.get(replica.group) ? 0 : bytes;
      learnersBytes += replica.isVoter() ? 0 : bytes;
      voting.set(replica.group, replica.isVoter());
    }
    votedIn = voting;
    if (movedBytes > 0) {
      movedInPermille += 1000.0 * movedBytes / Math.max(movedBytes, wholeBytes);
    }
  }

  /** Late copies and repair. A damaged copy holds the room of the one that will replace it. */
  private long lackingBytes() {
    long bytes = 0;
    for (EventReplica replica : replicas.ofEvents()) {
      bytes += takenByLackingBytes(replica) - replica.payloads().damagedCopies().bytes();
    }
    return bytes;
  }

  /** The payloads of which the late copy has yet to come. */
  private long lateBytes() {
    long bytes = 0;
    for (EventReplica replica : replicas.ofEvents()) {
      bytes += replica.payloads().repairing() ? 0 : takenByLackingBytes(replica);
    }
    return bytes;
  }

  private static long takenByLackingBytes(EventReplica replica) {
    return replica.payloads().lackingBytes() + replica.payloads().lackingEndBytes();
  }

  /** Events that wait for credit are in no figure yet, so a warning lasts until they are in. */
  private int permilleToFallBy(int permille) {
    boolean waiting =
        replicas.ownerStates().stream().anyMatch(owner -> owner.indexCredit.holdsBack());
    return waiting ? Math.max(permille, BusySignal.FALL_PERMILLE) : permille;
  }

  /** What is left on disk for new events. */
  private long diskRoomBytes() {
    return space.roomForNewBytes() - comingBytes;
  }

  private NodeHealth.Intake intakeAllowed(boolean refusing, long lateBytes) {
    long copiesBytes = space.takenByCopiesBytes(lateBytes);
    if (space.roomForCompletingBytes() <= copiesBytes) {
      return NodeHealth.Intake.NONE;
    } else if (space.roomForBegunBytes() <= copiesBytes
        || space.roomAboveReserveBytes(lackingBytes()) <= space.keptForFirstEventsBytes()) {
      return NodeHealth.Intake.COMPLETING;
    } else if (refusing || space.roomForNewBytes() <= copiesBytes) {
      return NodeHealth.Intake.BEGUN_EVENTS;
    }
    return NodeHealth.Intake.ALL;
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

  /** It also tells the node's ledger what is free. */
  public NodeHealth health() {
    long lateBytes = lateBytes();
    // Between two surveys, a burst could use up the room that is kept for events that have begun.
    // But only a survey may refuse puts: a new segment counts at once, and what was emptied into it
    // or left as garbage before it does not.
    if (intakeAllowed(diskRoomBytes() <= 0, lateBytes).compareTo(intake) > 0) {
      survey();
    }
    RoomLedger ledger = replicas.ledger;
    tellWhatIsFree(ledger, lateBytes);
    Room ordinary = ledger.ordinaryRoom();

    long headroomBytes = space.headroomBytes();
    int groups = Math.max(1, replicas.ofEvents().size());
    // On disk an index takes its size twice: as the next checkpoint, and as the reserve for one.
    long newIndexBytes =
        Math.min(
            ordinary.heapBytes() - space.index.overdraftBytes() / 2,
            Math.min(headroomBytes, diskRoomBytes()) / 2);
    long goneLimitBytes = goneBudgetBytes() + lentBytes;
    return new NodeHealth(
        cachedMap.map().version(),
        intake == NodeHealth.Intake.ALL
            ? Optional.empty()
            : Optional.of(
                new NodeHealth.Shortage(
                    intake,
                    space.entryRoomBytes(),
                    new NodeHealth.Grantable(ledger.grantableRoom(), ledger.shareOfGroup()),
                    overfull)),
        // To everyone else, a node that refuses is full until it stops refusing.
        intake == NodeHealth.Intake.ALL ? shownPermille : 1000,
        headroomBytes / groups,
        headroomBytes,
        newIndexBytes / 2 / groups,
        // While the node as a whole is within its limit, a group may use what the others don't.
        goneBytes > goneLimitBytes ? goneLimitBytes / groups : goneLimitBytes,
        // The other half is for the puts that ask.
        ordinary.diskBytes() / 2 / groups,
        Math.min(ordinary.heapBytes(), Math.min(headroomBytes, ordinary.diskBytes()) / 2)
            / 4
            / groups,
        wholeForShares,
        crowdedByNumbers,
        crowdedByLedgers,
        load.get());
  }

  private void tellWhatIsFree(RoomLedger ledger, long lateBytes) {

    long heapBytes = indexRoomBytes - space.index.grownSinceSurveyBytes();
    long overdraftBytes = space.index.overdraftBytes();
    if (repairAwaitsArchivers && intake != NodeHealth.Intake.ALL) {
      // Saved data gets what archivers free before new events do, and none begins without heap.
      heapBytes = -overdraftBytes;
    }
    ledger.setFree(
        new Room(space.roomAboveReserveBytes(lackingBytes()), heapBytes + overdraftBytes / 2),
        new Room(space.roomWithReserveBytes(lateBytes), heapBytes + overdraftBytes));
  }

  /** Call it once, as the node starts. Only one that is nearly full can have had grants. */
  public void start() {
    survey();
    if (health().nearlyFull()) {
      replicas.ofEvents().forEach(replica -> replicas.ledger.onRestartWith(replica.group));
    }
  }

  /** Whether the trigger should pause for lack of space here. */
  public boolean nearlyFull() {
    return warning.raised() || intake != NodeHealth.Intake.ALL;
  }

  /** Whether quiet readouts could hide much of the room that this node, or a share, has left. */
  public boolean lagCouldFill() {
    return lagCouldFill;
  }

  /** Of the runs that have a share, and events here. */
  public Collection<ShareSignal> shares() {
    return shares.signals();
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
