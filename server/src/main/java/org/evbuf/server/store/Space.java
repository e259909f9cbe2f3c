package org.evbuf.server.store;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Who may use the free space. From the last byte upward it is reserved for checkpoints; for claims,
 * deletes and copying forward; for appends already admitted by an owner; and for fragments of
 * events that have begun. New events get the rest.
 */
public final class Space {
  /** A segment is worth emptying under pressure if this share of it is garbage. */
  private static final double WORTHWHILE = 0.3;

  /** The share for a node that is too full to take its groups' entries. */
  private static final double LAST_RESORT = 0.05;

  /** With space to spare, it must be nearly all garbage. */
  private static final double CHEAP = 0.85;

  /** A pass ends in a checkpoint, which takes space too. */
  private static final int PASS_COST_BYTES = 2 * Disk.BLOCK_BYTES;

  /** An owner sends a refused entry again well within this time. */
  private static final long BLOCKED_TURN_MS = 500;

  /** The heap's counterpart of this. */
  public final IndexRoom index = new IndexRoom();

  private final Store store;
  private final Segments segments;
  private final long segmentBytes;
  private long snapshotBytes;
  private long dirtyBytes;
  private long expiringBytes;
  private long deadBytes;
  private long garbageBytes;
  private long surveyedWrittenBytes;
  private int blockedGroup;
  private long blockedUntilMs = Long.MIN_VALUE;

  public Space(Store store) {
    this.store = store;
    segments = store.segments();
    segmentBytes = store.sizes().segmentBytes();
  }

  /**
   * Looks at the segments again, given the size of a checkpoint of everything, and of the next one.
   * {@code goneBytes} is the part of the first that deleted events take.
   */
  public void survey(long snapshotBytes, long dirtyBytes, long goneBytes) {
    expiringBytes = Math.max(0, goneBytes - dirtyBytes);
    this.dirtyBytes = dirtyBytes;
    this.snapshotBytes = snapshotBytes;
    surveyedWrittenBytes = store.activity().writtenBytes();
    deadBytes = 0;
    garbageBytes = 0;
    for (int slot = 0; slot < segments.count(); slot++) {
      Segment segment = segments.get(slot);
      if (segment.state == Segment.State.CLOSED && segment.liveBytes == 0) {
        deadBytes += segmentBytes;
      } else if (segment.state == Segment.State.CLOSED && garbage(segment) >= WORTHWHILE) {
        garbageBytes += segment.usedBytes - segment.liveBytes;
      }
    }
  }

  public long writtenSinceSurveyBytes() {
    return store.activity().writtenBytes() - surveyedWrittenBytes;
  }

  /** The size of the next checkpoint, as last surveyed. */
  public long dirtyBytes() {
    return dirtyBytes;
  }

  public long capacityBytes() {
    return segments.count() * segmentBytes;
  }

  /**
   * Free space beyond what a checkpoint of everything, then copying forward, and a restart would
   * take.
   */
  private long spareBytes() {
    return segments.freeBytes() - 4 * segmentBytes - snapshotBytes;
  }

  /**
   * What may still be written outside the log: all but the next checkpoint and a restart. It must
   * not depend on the larger reserve, because only copying forward wins that back once a checkpoint
   * has spent it.
   */
  private long lastReserveBytes() {
    return segments.freeBytes() + store.sideRoomBytes() - 2 * segmentBytes - dirtyBytes;
  }

  /** Whether survivors may be copied forward, which frees more than it takes. */
  public boolean fitsSurvivors(long bytes) {
    return bytes <= lastReserveBytes();
  }

  /**
   * Sets room aside for payloads that are copied forward, if there is any. Their events change, so
   * the next checkpoint grows by up to {@code indexBytes}, which can be far more than they are.
   */
  public boolean admitSurvivors(long bytes, long indexBytes) {
    long growth = Math.min(indexBytes, Math.max(0, snapshotBytes - dirtyBytes));
    boolean fits = fitsSurvivors(bytes + growth);
    dirtyBytes += fits ? growth : 0;
    return fits;
  }

  /** Whether a peer's state fits. {@code oldBytes} is the snapshot that it replaces. */
  public boolean fitsState(long bytes, long oldBytes) {
    return fitsSurvivors(bytes + segmentBytes)
        && (bytes <= oldBytes || spareBytes() > 2 * (bytes - oldBytes));
  }

  /** Sets room aside for a peer's state, if it {@link #fitsState fits}. */
  public boolean admitState(long bytes, long oldBytes) {
    boolean fits = fitsState(bytes, oldBytes);
    dirtyBytes += fits ? bytes : 0;
    return fits;
  }

  /**
   * Whether entries without payload may be written. They alone may use the reserve for deleted
   * events that are already written: those that forget them must fit however many they are.
   */
  public boolean fitsControl() {
    return spareBytes() + expiringBytes > 0;
  }

  /** Whether a follower may write an entry with payload. */
  public boolean fitsAppend() {
    return spareBytes() > 2 * segmentBytes;
  }

  /**
   * Whether a follower may write an entry with payload that doesn't {@link #fitsAppend fit}, but
   * that its group may be waiting for. The deletes that would make room come after it. One group at
   * a time gets this last segment, which holds all that an owner admits while a full voter is away.
   */
  public boolean admitBlocking(int group, int bytes, long nowMs) {
    if (group != blockedGroup && nowMs < blockedUntilMs) {
      return false;
    }
    blockedGroup = group;
    blockedUntilMs = nowMs + BLOCKED_TURN_MS;
    // The end of the segment is left to those deletes.
    boolean inOpenSegment = bytes + segmentBytes / 16 <= store.log().roomBytes();
    return spareBytes() > (inOpenSegment ? 0 : segmentBytes);
  }

  /** Whether payloads may be fetched. They leave the room for appends alone. */
  public boolean fitsCopies() {
    return headroomBytes() > 0;
  }

  /** How much owners may admit right now. */
  public long headroomBytes() {
    return spareBytes() - 3 * segmentBytes;
  }

  /** How much is left for events that have begun, once the garbage has been collected. */
  public long roomForBegunBytes() {
    return headroomBytes() + deadBytes + garbageBytes;
  }

  /** What is left of the log's open segment, which all other figures count as taken. */
  public long openSegmentRoomBytes() {
    return store.log().roomBytes();
  }

  /** What is left for new events. */
  public long roomForNewBytes() {
    return roomForBegunBytes() - Math.max(segmentBytes, capacityBytes() / 40);
  }

  /** What the states that peers have offered need: their checkpoint, and the reserve for one. */
  public long awaitedBytes() {
    return 2 * index.awaited().snapshotBytes();
  }

  /** Whether a checkpoint now would free space that is about to be needed. */
  public boolean wantsCheckpoint() {
    return deadBytes > 0
        && headroomBytes() - awaitedBytes() < Math.max(4 * deadBytes, segmentBytes);
  }

  /** Whether puts are about to wait for garbage to be collected. */
  public boolean scarce() {
    return shareLeft() < 0.04;
  }

  private double shareLeft() {
    return (headroomBytes() + deadBytes - awaitedBytes()) / (double) capacityBytes();
  }

  /** The slots whose survivors should be copied forward now, if any. */
  public BitSet slotsToEmpty() {
    BitSet slots = new BitSet();
    double left = shareLeft();
    boolean starved = !fitsAppend() && deadBytes == 0;
    if (left > 0.4 || (garbageBytes == 0 && !starved)) {
      return slots;
    }
    boolean pressed = left < 0.1;
    long budget =
        Math.min(
            Math.max(spareBytes() / 2, 2 * segmentBytes), Math.min(lastReserveBytes(), 64 << 20));
    long gainBytes = 0;
    List<Segment> sparsestFirst =
        segments
            .closed()
            .filter(segment -> segment.liveBytes > 0)
            .filter(
                segment ->
                    pressed
                        ? garbage(segment) >= (starved ? LAST_RESORT : WORTHWHILE)
                        : garbage(segment) >= CHEAP && segment.memory == null)
            .sorted(Comparator.comparingInt(segment -> segment.liveBytes))
            .toList();
    for (Segment segment : sparsestFirst) {
      budget -= segment.liveBytes;
      if (budget < 0) {
        break;
      }
      slots.set(segment.slot);
      gainBytes += segment.usedBytes - segment.liveBytes;
    }
    return gainBytes > PASS_COST_BYTES ? slots : new BitSet();
  }

  /** The unused end of a segment is no garbage: copying large records would only leave another. */
  private double garbage(Segment segment) {
    return (segment.usedBytes - segment.liveBytes) / (double) segmentBytes;
  }
}
