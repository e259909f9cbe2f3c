package org.evbuf.server.events;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.LeftOuts;
import org.evbuf.protocol.LoggedRun;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.wire.FormerComponents;
import org.evbuf.protocol.wire.Packed;
import org.jspecify.annotations.Nullable;

/**
 * What one group knows of a run. It enters the group's own log, so applying never reads a cache.
 *
 * @param slot the group's place in the run's group list of {@code slots}
 * @param leftOutInMap the run has leave-outs, but {@code leftOut} is empty. The owner reads them in
 *     the map, and marks events after a {@link LeftOutWait}. Only formats before 8 stored
 *     leave-outs, and those build an event at once
 * @param judges all slots', for a controller that has forgotten the run. A retired run keeps none
 */
public record RunConfig(
    long run,
    RunSettings settings,
    int slots,
    int slot,
    int revision,
    boolean closed,
    @Packed(LeftOuts.Form.class) List<RunRecord.LeftOut> leftOut,
    boolean leftOutInMap,
    Optional<Duties> anyDuties,
    Judges judges,
    Provenance provenance) {

  static final int PLAIN_SETTINGS_BYTES = RunSettings.of(1).storedBytes();

  public RunConfig {
    leftOut = LeftOuts.of(leftOut);
  }

  /** In a run without an identity. */
  @FormerComponents(before = 14)
  public RunConfig(
      long run,
      RunSettings settings,
      int slots,
      int slot,
      int revision,
      boolean closed,
      @Packed(LeftOuts.Form.class) List<RunRecord.LeftOut> leftOut,
      boolean leftOutInMap,
      Optional<Duties> anyDuties,
      Judges judges) {
    this(
        run,
        settings,
        slots,
        slot,
        revision,
        closed,
        leftOut,
        leftOutInMap,
        anyDuties,
        judges,
        Provenance.UNKNOWN);
  }

  /** In a run without judges. */
  @FormerComponents(before = 9)
  public RunConfig(
      long run,
      RunSettings settings,
      int slots,
      int slot,
      int revision,
      boolean closed,
      @Packed(LeftOuts.Form.class) List<RunRecord.LeftOut> leftOut,
      boolean leftOutInMap) {
    this(
        run,
        settings,
        slots,
        slot,
        revision,
        closed,
        leftOut,
        leftOutInMap,
        Optional.empty(),
        Judges.NONE);
  }

  @FormerComponents(before = 7)
  public RunConfig(
      long run,
      RunSettings settings,
      int slots,
      int slot,
      int revision,
      boolean closed,
      List<RunRecord.LeftOut> leftOut) {
    this(run, settings, slots, slot, revision, closed, leftOut, false);
  }

  /** The run's config for a group, or null if the group isn't in the run's list. */
  public static @Nullable RunConfig of(ClusterMap map, RunRecord record, int group) {
    int[] groupList = map.groupListOf(record);
    for (int slot = 0; slot < groupList.length; slot++) {
      if (groupList[slot] == group) {
        boolean closed = record.state() != RunRecord.State.OPEN;
        return new RunConfig(
            record.run(),
            record.settings(),
            groupList.length,
            slot,
            record.revision(),
            closed,
            record.leftOut(),
            false,
            Duties.of(record.judges(), groupList, slot),
            record.judges(),
            record.provenance());
      }
    }
    return null;
  }

  public RunConfig withLeftOut(List<RunRecord.LeftOut> spans) {
    return new RunConfig(
        run, settings, slots, slot, revision, closed, spans, false, anyDuties, judges, provenance);
  }

  public RunConfig withLeftOutInMap() {
    return new RunConfig(
        run,
        settings,
        slots,
        slot,
        revision,
        closed,
        List.of(),
        true,
        anyDuties,
        judges,
        provenance);
  }

  RunConfig withSettings(RunSettings wanted) {
    return new RunConfig(
        run,
        wanted,
        slots,
        slot,
        revision,
        closed,
        leftOut,
        leftOutInMap,
        anyDuties,
        judges,
        provenance);
  }

  RunConfig reopened() {
    return new RunConfig(
        run,
        settings,
        slots,
        slot,
        revision,
        false,
        leftOut,
        leftOutInMap,
        anyDuties,
        judges,
        provenance);
  }

  /** Without what only its events had a use for, so that all retired runs' records are alike. */
  RunConfig retired() {
    return new RunConfig(
        run,
        settings,
        slots,
        slot,
        revision,
        closed,
        List.of(),
        false,
        anyDuties,
        Judges.NONE,
        provenance);
  }

  /** If not, all of the slot's ranges are this group's, and no others. */
  public boolean judged() {
    return anyDuties.isPresent();
  }

  /** Whether the event's run or block is closed, or ends before it. */
  boolean shutsOut(long event) {
    return closureOf(event) != Incomplete.NO;
  }

  Incomplete closureOf(long event) {
    return closed ? Incomplete.RUN_CLOSED : settings.closureOf(event);
  }

  public Duties duties() {
    return anyDuties.orElse(Duties.NONE);
  }

  /** Whether the event is of the slot for which this group stands in. */
  public boolean isGuest(long event) {
    return judged() && placement().slotOf(event) == duties().guestSlot();
  }

  /** Whether the group is the event's home or its stand-in. */
  public boolean mayHold(long event) {
    return mayHoldSlot(placement().slotOf(event));
  }

  public boolean mayHoldSlot(int its) {
    return its == slot || its == duties().guestSlot();
  }

  /** Its own slot, and any for which it stands in. */
  IntStream heldSlots() {
    return judged() ? IntStream.of(slot, duties().guestSlot()) : IntStream.of(slot);
  }

  /** As {@link #mayHold}, for any event of the span. */
  public boolean mayHoldAny(long firstEvent, long lastEvent) {
    return placement().slotHasAny(slot, firstEvent, lastEvent)
        || (judged() && placement().slotHasAny(duties().guestSlot(), firstEvent, lastEvent));
  }

  /** What its leave-outs take, in the heap and in a checkpoint alike. */
  public int leftOutBytes() {
    return LeftOuts.of(leftOut).packedBytes();
  }

  /** The same, with what judges, a replay and lists of settings add to the run's record. */
  int variableBytes() {
    return leftOutBytes()
        + (Integer.BYTES + Long.BYTES) * settings.types().all().size()
        + (settings.storedBytes() - PLAIN_SETTINGS_BYTES)
        + (provenance.replayed().isPresent() ? 2 * Long.BYTES : 0)
        + (judged() ? Run.JUDGED_BYTES + judges.packed().length : 0);
  }

  LoggedRun loggedBy(int group, long heldEvents) {
    boolean leavesOut = leftOutInMap || !leftOut.isEmpty();
    return new LoggedRun(
        group,
        run,
        settings,
        slots,
        slot,
        revision,
        closed,
        leavesOut,
        heldEvents,
        judges,
        provenance);
  }

  public Placement placement() {
    return new Placement(run, settings.rangeWidth(), slots);
  }
}
