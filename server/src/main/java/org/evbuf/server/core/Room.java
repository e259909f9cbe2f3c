package org.evbuf.server.core;

import org.evbuf.server.events.Footprint;
import org.evbuf.server.store.Space;

/** How full this node is, on disk and in memory, and so which fragments it takes. */
final class Room {
  private static final int SLOW_SYNC_MS = 150;

  /** Once refusing, it goes on until this far below full, rather than half build many events. */
  private static final int RESUME_PERMILLE = 985;

  private final Shared node;
  private final Replicas replicas;
  private final Relief relief;
  private final StuckTimer stuck = new StuckTimer();
  private final FillWarning warning = new FillWarning();
  private Vitals.Intake intake = Vitals.Intake.ALL;
  private long storedBytes;
  private long indexRoomBytes;
  private long goneBytes;
  private int fillPermille;
  private boolean heldBack;

  Room(Shared node, Replicas replicas, Relief relief) {
    this.relief = relief;
    this.node = node;
    this.replicas = replicas;
  }

  /** Looks at every replica and segment. */
  void survey() {
    Footprint index = Footprint.NONE;
    long mapBytes = 2 * node.cachedMap().imageBytes();
    long dirtyBytes = mapBytes;
    long storedBefore = storedBytes;
    storedBytes = 0;
    long lackingBytes = 0;
    for (Replica replica : replicas.ofEvents()) {
      Footprint footprint = replica.events().queries().footprint();
      index = index.plus(footprint);
      dirtyBytes += (long) (footprint.imageBytes() * replica.machine().image().dirtyShare());
      storedBytes += replica.events().payloads().storedBytes();
      lackingBytes += replica.events().payloads().lackingBytes();
    }
    Space space = node.space();
    space.survey(index.imageBytes() + mapBytes, dirtyBytes, index.goneImageBytes());
    // Payloads that have yet to be fetched have their room set aside, ahead of new events.
    // So has the index that the next checkpoint will write.
    long usedBytes = storedBytes + lackingBytes + index.heldBytes();
    long roomBytes = space.roomForNewBytes() - lackingBytes - (dirtyBytes - mapBytes);
    long onDisk = roomBytes <= 0 ? 1000 : 1000 * usedBytes / (usedBytes + roomBytes);
    // Deleted events that are too young to forget take their room from new ones.
    long heldBudgetBytes =
        node.settings().indexBytes() - Math.max(goneBudgetBytes(), index.goneBytes());
    long inMemory = heldBudgetBytes <= 0 ? 1000 : 1000 * index.heldBytes() / heldBudgetBytes;
    indexRoomBytes = heldBudgetBytes - index.heldBytes();
    goneBytes = index.goneBytes();
    fillPermille = (int) Math.min(1000, Math.max(onDisk, inMemory));
    warning.update(fillPermille, node.delay().usualMs(), node.nowMs());
    // A trigger that obeys the warning never fills the node, and would wait for ever.
    heldBack =
        fillPermille >= FillWarning.FALL_PERMILLE
            && warning.raised()
            && storedBytes <= storedBefore;
    stuck.survey(replicas, heldBack || intake != Vitals.Intake.ALL, node.nowMs());
    boolean refusing = fillPermille >= (intake == Vitals.Intake.ALL ? 1000 : RESUME_PERMILLE);
    intake =
        space.roomForBegunBytes() <= 0
            ? Vitals.Intake.NONE
            : refusing ? Vitals.Intake.BEGUN_EVENTS : Vitals.Intake.ALL;
  }

  Vitals vitals() {
    long headroomBytes = node.space().headroomBytes();
    int groups = Math.max(1, replicas.ofEvents().size());
    // On disk an index takes its size twice: as the next checkpoint, and as the reserve for one.
    long newIndexBytes = Math.min(indexRoomBytes, headroomBytes / 2);
    return new Vitals(
        node.map().version(),
        intake,
        // To everyone else, a node that refuses is full until it stops refusing.
        intake == Vitals.Intake.ALL ? fillPermille : 1000,
        headroomBytes / groups,
        headroomBytes,
        newIndexBytes / 2 / groups,
        // While the node as a whole is within its budget, a group may use what the others don't.
        goneBytes > goneBudgetBytes() ? goneBudgetBytes() / groups : goneBudgetBytes(),
        intake == Vitals.Intake.ALL && !heldBack ? 0 : stuck.stuckMs(),
        node.stats().syncMs.get() >= SLOW_SYNC_MS || node.settings().warming().getAsBoolean(),
        relief.strained(),
        relief.offeredMs());
  }

  /** Whether the trigger should pause for lack of space here. */
  boolean nearlyFull() {
    return warning.raised() || intake != Vitals.Intake.ALL;
  }

  long storedBytes() {
    return storedBytes;
  }

  /** The heap, and with it the checkpoint space, past which the retry window shrinks. */
  private long goneBudgetBytes() {
    return Math.min(node.settings().indexBytes() / 4, node.space().capacityBytes() / 16);
  }
}
