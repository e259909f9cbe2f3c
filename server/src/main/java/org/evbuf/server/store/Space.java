package org.evbuf.server.store;

import static org.evbuf.server.store.Garbage.THIN;
import static org.evbuf.server.store.Garbage.WORTHWHILE;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Who may use the free space. From the last byte upward it is reserved for checkpoints; for claims,
 * deletes and copying forward; for appends already admitted by an owner; for fragments that
 * complete events or are granted; and for those of events that have begun. New events get the rest.
 *
 * <p>Any claim, mark or copy may change all of the index, so room for a checkpoint of everything is
 * always free. That checkpoint frees the segments of all earlier ones, which hold nothing else. So
 * the index is charged twice its size when it grows, and no checkpoint takes room from anyone.
 */
public final class Space {
  /** More than the headers that go with an entry in a segment of its own. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** With space to spare, it must be nearly all garbage. */
  private static final double CHEAP = 0.85;

  /** A pass ends in a checkpoint, which takes space too. */
  private static final int PASS_COST_BYTES = 2 * Disk.BLOCK_BYTES;

  /** An owner sends a refused entry again well within this time. */
  private static final long BLOCKED_TURN_MS = 500;

  /** What the log, a restart and copying forward may take, beyond all that is admitted. */
  private static final int RESERVED_SEGMENTS = 3;

  /**
   * How far into those claims and deletes may go. The first segment that they close may hold
   * payloads, and so stay taken. A checkpoint frees each later one.
   */
  private static final double CONTROL_SEGMENTS = 1.5;

  /** What owners leave to the appends that others have admitted. */
  private static final int APPEND_SEGMENTS = 3;

  /** The least for completing events. One may go at any time, to a segment for copies. */
  private static final int COMPLETING_SEGMENTS = 2;

  /** About what the open segments and uncollected garbage take of a full store. */
  private static final int WORKING_SEGMENTS = 6;

  public final IndexReserve reserve = new IndexReserve();

  /** The heap's counterpart of this. */
  public final IndexRoom index = new IndexRoom();

  private final Store store;
  private final Segments segments;
  private final Garbage garbage;
  private final long segmentBytes;
  private long cleanBytes;

  /** The {@link Store#indexWrittenBytes} that the checkpoint under way won't pass. */
  private long checkpointEndBytes;

  /** The segments of earlier checkpoints that it frees. */
  private long freeingBytes;

  private boolean wroteEverything;
  private boolean overfull;
  private long builtBytes;
  private long awaitedReserveBytes;

  private long surveyedWrittenBytes;
  private int blockedGroup;
  private long blockedUntilMs = Long.MIN_VALUE;

  public Space(Store store) {
    this.store = store;
    segments = store.segments();
    segmentBytes = store.sizes().segmentBytes();
    garbage = new Garbage(segments, segmentBytes);
  }

  /**
   * How much a recovered file must grow to have its reserves: room for its first checkpoint, and
   * for claims and deletes after it.
   *
   * @param accounted whether it was filled by these rules, and so may be using its reserves by
   *     right
   */
  static long shortfallAtStart(
      Segments segments, long segmentBytes, long snapshotBytes, boolean accounted) {
    long closed = segments.closed().count();
    long reusable =
        segments.closed().filter(each -> each.holdsIndex || each.liveBytes == 0).count();
    // The log has yet to take the segment that follows its open one.
    long freeBytes = (segments.count() - closed - 1) * segmentBytes;
    long fullBytes = withWaste(snapshotBytes);
    long spareBytes = freeBytes + (reusable - RESERVED_SEGMENTS) * segmentBytes - 2 * fullBytes;
    if (freeBytes >= fullBytes && spareBytes > (accounted ? -CONTROL_SEGMENTS * segmentBytes : 0)) {
      return 0;
    }
    long shortBytes = Math.max(fullBytes - freeBytes, -spareBytes);
    return (shortBytes / segmentBytes + APPEND_SEGMENTS) * segmentBytes;
  }

  /** A segment may end short by one item, and the largest event is under a fortieth of it. */
  private static long withWaste(long snapshotBytes) {
    return snapshotBytes + snapshotBytes / 32;
  }

  /**
   * Counts the segments that have changed, once the {@link #reserve} has been recounted. The next
   * checkpoint will leave {@code cleanBytes} of the index alone.
   */
  public void survey(long cleanBytes) {
    this.cleanBytes = cleanBytes;
    surveyedWrittenBytes = store.activity().writtenBytes();
    garbage.update();
  }

  /**
   * A checkpoint is about to be cut, just after a survey. Returns whether it must write everything,
   * because the old copies that it would leave take room that is needed.
   */
  public boolean planCheckpoint() {
    wroteEverything =
        oldCopiesInTheWayBytes() + withWaste(dirtyBytes()) > garbage.total().deadIndexBytes();
    checkpointEndBytes =
        store.indexWrittenBytes()
            + withWaste(wroteEverything ? reserve.presentBytes() : dirtyBytes());
    freeingBytes = wroteEverything ? segments.indexBytes() : garbage.total().deadIndexBytes();
    reserve.onCut();
    return wroteEverything;
  }

  public void onCheckpointWritten() {
    checkpointEndBytes = 0;
  }

  /** A survey must follow. */
  public void onCheckpointDurable() {
    freeingBytes = 0;
    reserve.onDurable();
  }

  public long writtenSinceSurveyBytes() {
    return store.activity().writtenBytes() - surveyedWrittenBytes;
  }

  /** The size of the next checkpoint, as last surveyed, unless it writes everything. */
  public long dirtyBytes() {
    return Math.max(0, reserve.presentBytes() - cleanBytes);
  }

  public long capacityBytes() {
    return segments.count() * segmentBytes;
  }

  /** About how much events have taken when there is no more {@link #roomForNewBytes}. */
  public long usableBytes() {
    long keptBytes =
        (RESERVED_SEGMENTS + APPEND_SEGMENTS + WORKING_SEGMENTS) * segmentBytes
            + completingBytes()
            + stepBytes();
    return Math.max(segmentBytes, capacityBytes() - keptBytes);
  }

  private long completingBytes() {
    return Math.max(COMPLETING_SEGMENTS * segmentBytes, stepBytes());
  }

  /** What is spare now: beyond the checkpoint under way, and then one of everything. */
  private long spareNowBytes() {
    long owedBytes = Math.max(0, checkpointEndBytes - store.indexWrittenBytes());
    return segments.freeBytes()
        + store.indexRoomBytes()
        - owedBytes
        - Math.max(0, withWaste(reserve.reservedBytes()) - freeingBytes)
        - RESERVED_SEGMENTS * segmentBytes;
  }

  /** What is sure to be spare after a checkpoint of everything. No checkpoint lowers it. */
  private long budgetBytes() {
    return segments.freeBytes()
        + segments.indexBytes()
        - 2 * withWaste(reserve.reservedBytes())
        - RESERVED_SEGMENTS * segmentBytes;
  }

  private long spareBytes() {
    return Math.min(spareNowBytes(), budgetBytes());
  }

  /** How much of the budget old copies take, of the part that puts will soon need. */
  private long oldCopiesInTheWayBytes() {
    long neededBytes =
        APPEND_SEGMENTS * segmentBytes
            + Math.max(2 * segmentBytes, capacityBytes() / 100)
            + wantedBytes();
    return Math.min(budgetBytes(), neededBytes) - spareNowBytes();
  }

  /** What the next checkpoint gives back, because the index has shrunk. */
  private long shrunkBytes() {
    return 2 * withWaste(reserve.reservedBytes() - reserve.presentBytes());
  }

  /** What copying forward may take, which frees more: all but one segment for a restart. */
  private long lastReserveBytes() {
    long wholeSegments = Math.floorDiv(spareNowBytes(), segmentBytes) + RESERVED_SEGMENTS - 1;
    return Math.max(0, wholeSegments) * segmentBytes + store.copyRoomBytes();
  }

  public boolean fitsSurvivors(long bytes) {
    return bytes <= lastReserveBytes();
  }

  /** Whether a peer's state fits. {@code oldBytes} is the snapshot that it replaces. */
  public boolean fitsState(long bytes, long oldBytes) {
    return bytes <= oldBytes || spareAfter(bytes - oldBytes) > 0;
  }

  private long spareAfter(long indexBytes) {
    return spareBytes() - takenByIndexBytes(indexBytes);
  }

  /** Whether entries may be written that have no payload, and add nothing to the index. */
  public boolean fitsControl() {
    return spareNowBytes() > -CONTROL_SEGMENTS * segmentBytes;
  }

  /**
   * Whether operators may add to the records of runs. Those enter the map and every replica as
   * control entries do, so the controller must hold them back well before those have no room.
   */
  public boolean fitsRunRecords() {
    return spareBytes() > segmentBytes;
  }

  /** Whether a follower may write an entry with payload, or one that adds this to the index. */
  public boolean fitsAppend(long indexBytes) {
    return spareAfter(indexBytes) > (APPEND_SEGMENTS - 1) * segmentBytes;
  }

  /**
   * Whether a node with this {@link #headroomBytes} would take so much of runs' records, although
   * it is full.
   */
  public boolean fitsRuns(long headroomBytes, long bytes) {
    return 2 * withWaste(bytes) - segmentBytes < headroomBytes;
  }

  /**
   * Whether a follower may write an entry that doesn't {@link #fitsAppend fit}, but that its group
   * may be waiting for. The deletes that would make room come after it. One group at a time gets
   * this last segment, which holds all that an owner admits while a full voter is away.
   */
  public boolean admitBlocking(int group, int bytes, long indexBytes, long nowMs) {
    if (group != blockedGroup && nowMs < blockedUntilMs) {
      return false;
    }
    blockedGroup = group;
    blockedUntilMs = nowMs + BLOCKED_TURN_MS;
    // The end of the segment is left to those deletes.
    boolean inOpenSegment = bytes + segmentBytes / 16 <= store.log().roomBytes();
    return spareAfter(indexBytes) > (inOpenSegment ? 0 : segmentBytes);
  }

  /**
   * Whether payloads may be fetched. A late copy is the rest of an entry that an owner has
   * admitted, and gets the same room, but for the segment that grants need. No owner has seen to
   * the room for a repair, or for an overfull node's copies. So those must leave that alone, and
   * also that for completing events. The copies' open segment counts as taken already, but an
   * overfull node has nowhere else to collect its log's segment to.
   *
   * @param lackingBytes all that the replica lacks
   */
  public boolean fitsCopies(long lackingBytes, boolean repair) {
    return (lackingBytes <= store.copyRoomBytes() && (repair || !overfull))
        || ((repair || overfull)
            ? headroomBytes() > 0 && roomForBegunBytes() > 0
            : fitsLateCopies());
  }

  /** They may pack worse than they were booked. What the farm will free is as good as left. */
  private boolean fitsLateCopies() {
    long leftToLogBytes = roomInAllBytes() - store.copyRoomBytes() - segmentBytes;
    return fitsAppend(0) && leftToLogBytes + builtBytes >= segmentBytes;
  }

  /**
   * Whether a learner that lacks this much may fetch. Opening a segment for copies may have taken
   * the last room for new events, and to fill that segment takes no more.
   */
  public boolean fitsLearner(long lackingBytes) {
    return roomForNewBytes() > 0 || lackingBytes <= store.copyRoomBytes();
  }

  /** How much owners may admit right now. */
  public long headroomBytes() {
    return spareBytes() - APPEND_SEGMENTS * segmentBytes;
  }

  /**
   * How large one entry may be. The headroom falls by a whole segment as one is opened, and to fill
   * that segment takes no more.
   */
  public long entryRoomBytes() {
    long bytes = headroomBytes() > 0 ? segmentBytes : fitsAppend(0) ? store.log().roomBytes() : 0;
    return bytes - ENTRY_OVERHEAD_BYTES;
  }

  /** What an entry of this length takes, with its part of the end that a segment of such leaves. */
  public long takenByEntryBytes(int length) {
    return segmentBytes / Math.max(1, segmentBytes / (length + ENTRY_OVERHEAD_BYTES));
  }

  /** What so much index takes: its checkpoint, and the reserve for the next. */
  public static long takenByIndexBytes(long snapshotBytes) {
    return 2 * withWaste(snapshotBytes);
  }

  /** What all of the index takes. */
  public long takenByWholeIndexBytes() {
    return takenByIndexBytes(reserve.presentBytes());
  }

  /** The headroom once a checkpoint has freed what it can. */
  private long headroomSoonBytes() {
    return budgetBytes()
        - APPEND_SEGMENTS * segmentBytes
        + garbage.total().deadBytes()
        + shrunkBytes();
  }

  /** How much is left for fragments that complete events, once the garbage has been collected. */
  public long roomForCompletingBytes() {
    return headroomSoonBytes() + garbage.total().gainBytes();
  }

  /**
   * How many bytes of fragments are sure to fit, with their late copies, beside the {@code
   * lateBytes} that are due already. Of the two open segments, one may stay unused. An overfull
   * node spends no reserve on copies, so it has all that its log can take.
   */
  public long roomWithReserveBytes(long lateBytes) {
    return roomInAllBytes() - (overfull ? store.copyRoomBytes() : lateBytes + segmentBytes);
  }

  private long roomInAllBytes() {
    return roomForCompletingBytes() + inOpenSegmentsBytes();
  }

  /**
   * Notes and returns whether the node is overfull. Ordinary puts leave a segment for grants, even
   * once the late copies are made. It becomes overfull if it has less while it is {@code stopped}.
   *
   * @param builtBytes the payloads of events that lack nothing, and are under no hold
   */
  public boolean surveyOverfull(long lateBytes, long builtBytes, boolean stopped) {
    this.builtBytes = builtBytes;
    overfull = (overfull || stopped) && roomInAllBytes() - lateBytes < 2 * segmentBytes;
    return overfull;
  }

  /** How many of them leave the last reserve whole, once all that is lacking has come. */
  public long roomAboveReserveBytes(long lackingBytes) {
    return roomForBegunBytes() + inOpenSegmentsBytes() - lostOnClosingBytes() - lackingBytes;
  }

  /**
   * Even an idle node's log goes on. What it writes beside the open segment's payloads stays there
   * if it is too little to collect, or if they would leave as much unused elsewhere.
   */
  private long lostOnClosingBytes() {
    LogWriter log = store.log();
    return Math.min(
        (long) log.roomBytes() + log.garbageBytes(),
        Math.max(log.endBytes(), (long) (WORTHWHILE * segmentBytes)));
  }

  /** The last of that is for each group's lowest event. */
  public long keptForFirstEventsBytes() {
    return stepBytes() / 2;
  }

  /** Their garbage counts if it will be collected, which takes a segment to go on in. */
  private long inOpenSegmentsBytes() {
    long bytes = openSegmentsRoomBytes();
    if (roomForCompletingBytes() > 0) {
      bytes += (long) store.log().garbageBytes() + store.copyGarbageBytes();
    }
    return bytes;
  }

  /** How much is left for any fragment of an event that has begun. */
  public long roomForBegunBytes() {
    return roomForCompletingBytes() - completingBytes();
  }

  /** What copies of so many bytes will take from the other figures, which is whole segments. */
  public long takenByCopiesBytes(long bytes) {
    long beyondBytes = Math.max(0, bytes - store.copyRoomBytes());
    return (beyondBytes + segmentBytes - 1) / segmentBytes * segmentBytes;
  }

  /** The room between one kind of put being refused and the next. */
  private long stepBytes() {
    return Math.max(segmentBytes, capacityBytes() / 80);
  }

  /**
   * What dropped entries may keep. No worker frees them, so they must leave the last reserve to the
   * fragments that complete events, but for about as much as any segment may waste.
   *
   * @param aboveReserveBytes what they kept when that reserve was last whole
   */
  public long roomForDroppedBytes(long aboveReserveBytes) {
    return Math.min(capacityBytes() / 80, aboveReserveBytes + (long) (THIN * segmentBytes));
  }

  /** What is left of the open segments, of the log and for copies. Other figures count it taken. */
  public long openSegmentsRoomBytes() {
    return (long) store.log().roomBytes() + store.copyRoomBytes();
  }

  /**
   * What copies have taken of their open segment, or a whole one if none is open. Less this, the
   * other figures stay even while survivors and late copies move, where they would step.
   */
  public long openCopiesBytes() {
    return segmentBytes - store.copyRoomBytes();
  }

  /** What is left for new events. */
  public long roomForNewBytes() {
    return roomForBegunBytes() - stepBytes();
  }

  /** What the states that peers have offered need: their checkpoint, and the reserve for one. */
  public long awaitedBytes() {
    return 2 * index.awaited().snapshotBytes();
  }

  /** A new run waits for so many reserves for results, for which garbage has to make way. */
  public void collectFor(int reserves) {
    awaitedReserveBytes = takenByIndexBytes((long) reserves * store.sizes().resultReserveBytes());
  }

  private long wantedBytes() {
    return awaitedBytes() + awaitedReserveBytes;
  }

  /** Whether a checkpoint now would free space that is about to be needed. */
  public boolean wantsCheckpoint() {
    long gainBytes =
        garbage.total().deadBytes() + (shrunkBytes() > segmentBytes / 4 ? shrunkBytes() : 0);
    return (gainBytes > 0
            && headroomBytes() - wantedBytes() < Math.max(4 * gainBytes, segmentBytes))
        || (!wroteEverything && oldCopiesInTheWayBytes() > segmentBytes / 4);
  }

  /** Whether puts are about to wait for garbage to be collected. */
  public boolean scarce() {
    return shareLeft(awaitedBytes()) < 0.04;
  }

  private double shareLeft(long besideBytes) {
    return (headroomSoonBytes() - besideBytes) / (double) capacityBytes();
  }

  /** Whether emptying all segments with a little garbage would free more than it takes. */
  private boolean thinGarbageFreesASegment() {
    return garbage.total().thinBytes() > takenByCopiesBytes(garbage.total().thinLiveBytes());
  }

  /**
   * The slots whose survivors should be copied forward now, if any.
   *
   * @param resting whether the node holds the trigger back, and nothing is being deleted
   */
  public BitSet slotsToEmpty(boolean resting) {
    BitSet slots = new BitSet();
    double left = shareLeft(wantedBytes());
    boolean starved =
        garbage.total().deadBytes() == 0
            && (!fitsAppend(0)
                || roomForBegunBytes() <= 0
                || (resting && thinGarbageFreesASegment()));
    if (left > 0.4 || (garbage.total().worthwhile() == 0 && !starved)) {
      return slots;
    }
    boolean pressed = left < 0.1 || resting;
    long budget =
        Math.min(
            Math.max(spareBytes() / 2, 2 * segmentBytes), Math.min(lastReserveBytes(), 64 << 20));
    long gainBytes = 0;
    List<Segment> sparsestFirst =
        garbage
            .sparse()
            .filter(segment -> segment.state == Segment.State.CLOSED && segment.liveBytes > 0)
            .filter(
                segment ->
                    pressed
                        ? garbage.shareOf(segment)
                            >= (starved && !segment.holdsIndex ? THIN : WORTHWHILE)
                        : garbage.shareOf(segment) >= CHEAP && segment.memory == null)
            .sorted(Comparator.comparingInt(segment -> segment.liveBytes))
            .toList();
    for (Segment segment : sparsestFirst) {
      budget -= segment.liveBytes;
      if (budget < 0) {
        break;
      }
      slots.set(segment.slot);
      gainBytes += garbage.gainBytes(segment);
    }
    return gainBytes > PASS_COST_BYTES ? slots : new BitSet();
  }

  /** The next slot after this one whose garbage only damaged copies keep from being collected. */
  public OptionalInt nextSlotToUnpin(int after) {
    return IntStream.rangeClosed(after + 1, after + segments.count())
        .map(slot -> slot % segments.count())
        .filter(slot -> worthUnpinning(segments.get(slot)))
        .findFirst();
  }

  private boolean worthUnpinning(Segment segment) {
    return segment.state == Segment.State.CLOSED
        && segment.pinnedBytes > 0
        && garbage.gainBytes(segment) >= THIN * segmentBytes;
  }

  public int pinnedBytes(int slot) {
    return segments.get(slot).pinnedBytes;
  }

  /** Whether a slot's damaged copies may be replaced. That frees more, as copying forward does. */
  public boolean fitsUnpinning(int slot) {
    return pinnedBytes(slot) <= store.copyRoomBytes() || spareBytes() > segmentBytes;
  }
}
