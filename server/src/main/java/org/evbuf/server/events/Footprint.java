package org.evbuf.server.events;

import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Stages;

/**
 * What a group's index takes: an estimate of its heap, and a bound on its checkpoint.
 *
 * @param heldBytes the heap of runs, of held events with their results, and of finished numbers
 * @param goneBytes the heap of deleted events in their retry window
 * @param snapshotBytes a checkpoint of it all
 * @param goneSnapshotBytes the deleted events' part of that
 */
public record Footprint(
    long heldBytes, long goneBytes, long snapshotBytes, long goneSnapshotBytes) {
  public static final Footprint NONE = new Footprint(0, 0, 0, 0);

  /** So many runs that aren't retired are part of what a node takes when it is empty. */
  private static final int USUAL_RUNS = 16;

  private static final long HELD_CELL_BYTES = Event.cellBytes(false, true);
  private static final long GONE_CELL_BYTES = Event.cellBytes(true, true);

  /** What an event from before format 14 takes less. A node that was full must still fit. */
  private static final long FINGERPRINT_BYTES = HELD_CELL_BYTES - Event.cellBytes(false, false);

  /** The heap of one held event. */
  public static long ofEvent(int subdetectors) {
    return HELD_CELL_BYTES * subdetectors + Event.HEAP_BYTES;
  }

  /** The most that a checkpoint takes for one held event, without its decision. */
  public static long ofSavedEvent(int subdetectors) {
    return HELD_CELL_BYTES * subdetectors + Event.SNAPSHOT_BYTES;
  }

  /** Likewise, with room for all the passes that its run allows. */
  public static long ofSavedEvent(RunSettings settings) {
    return ofSavedEvent(settings.subdetectors()) + ofPasses(settings.stages()) + ofType(settings);
  }

  private static long ofType(RunSettings settings) {
    return settings.types().exist() ? Event.TYPE_BYTES : 0;
  }

  private static long ofPasses(Stages stages) {
    return Event.bytesOfPasses(stages.filters() - 1);
  }

  /** What a checkpoint takes for a run that isn't retired, without its events. */
  public static long ofSavedRun(RunConfig config) {
    return (long) Run.SNAPSHOT_BYTES + config.variableBytes();
  }

  /** The heap of one deleted event. */
  static long ofGoneEvent(int subdetectors) {
    return GONE_CELL_BYTES * subdetectors + Event.HEAP_BYTES;
  }

  /** The runs themselves, without their events. */
  static Footprint ofRuns(int active, long retiredBytes) {
    long uncounted = Math.min(active, USUAL_RUNS);
    long bytes = (active - uncounted) * Run.HEAP_BYTES + retiredBytes;
    return new Footprint(bytes, 0, (active - uncounted) * Run.SNAPSHOT_BYTES + retiredBytes, 0);
  }

  static Footprint of(Run run) {
    long typeBytes = ofType(run.config().settings());
    long heldCellBytes = HELD_CELL_BYTES * run.events.heldCells();
    long goneCellBytes = GONE_CELL_BYTES * run.events.goneCells();
    long goneSaved =
        goneCellBytes + (Event.GONE_SNAPSHOT_BYTES + typeBytes) * run.gone.size + run.gonePassBytes;
    long otherBytes =
        run.finishedBytes()
            + run.results.bytes()
            + run.configBytes()
            + ofPasses(run.stages()) * run.events.heldCount()
            - FINGERPRINT_BYTES * run.subdetectors() * run.events.heldWithoutFingerprints();
    return new Footprint(
        heldCellBytes
            + (long) Event.HEAP_BYTES * run.events.heldCount()
            + run.types.heapBytes
            + run.events.heldPageBytes()
            + otherBytes,
        goneCellBytes
            + (long) Event.HEAP_BYTES * run.gone.size
            + run.events.gonePageBytes()
            + run.gonePassBytes,
        heldCellBytes
            + (Event.SNAPSHOT_BYTES + typeBytes) * run.events.heldCount()
            + goneSaved
            + otherBytes,
        goneSaved);
  }

  public long heapBytes() {
    return heldBytes + goneBytes;
  }

  public Footprint plus(Footprint other) {
    return plus(1, other);
  }

  Footprint plus(int sign, Footprint other) {
    return new Footprint(
        heldBytes + sign * other.heldBytes,
        goneBytes + sign * other.goneBytes,
        snapshotBytes + sign * other.snapshotBytes,
        goneSnapshotBytes + sign * other.goneSnapshotBytes);
  }
}
