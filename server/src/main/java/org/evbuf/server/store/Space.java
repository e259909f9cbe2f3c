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

  /** A node that can't even follow its groups takes whatever it can get. */
  private static final double LAST_RESORT = 0.05;

  /** With space to spare, it must be nearly all garbage. */
  private static final double CHEAP = 0.85;

  private final Segments segments;
  private final long segmentBytes;
  private long imageBytes;
  private long deadBytes;
  private long garbageBytes;

  public Space(Store store) {
    segments = store.segments();
    segmentBytes = store.sizes().segmentBytes();
  }

  /** Looks at the segments again. {@code imageBytes} is the size of a checkpoint of everything. */
  public void survey(long imageBytes) {
    this.imageBytes = imageBytes;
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

  public long capacityBytes() {
    return segments.count() * segmentBytes;
  }

  /** Free space beyond what a checkpoint of everything, and then a restart, would take. */
  private long spareBytes() {
    return segments.freeBytes() - 3 * segmentBytes - imageBytes;
  }

  /** Whether survivors may be copied forward, which frees more than it takes. */
  public boolean fitsSurvivors() {
    return spareBytes() > -segmentBytes;
  }

  /** Whether a peer's state may be installed, if its image is this much larger than the old one. */
  public boolean fitsState(long growthBytes) {
    return growthBytes <= 0 || spareBytes() > 2 * growthBytes;
  }

  /** Whether entries without payload may be written. */
  public boolean fitsControl() {
    return spareBytes() > 0;
  }

  /** Whether a follower may write an entry with payload. */
  public boolean fitsAppend() {
    return spareBytes() > 2 * segmentBytes;
  }

  /** How much owners may admit right now. */
  public long headroomBytes() {
    return spareBytes() - 3 * segmentBytes;
  }

  /** How much is left for events that have begun, once the garbage has been collected. */
  public long roomForBegunBytes() {
    return headroomBytes() + deadBytes + garbageBytes;
  }

  /** Likewise for new events. */
  public long roomForNewBytes() {
    return roomForBegunBytes() - Math.max(segmentBytes, capacityBytes() / 40);
  }

  /** Whether a checkpoint now would free space that is about to be needed. */
  public boolean wantsCheckpoint() {
    return deadBytes > 0 && headroomBytes() < Math.max(4 * deadBytes, segmentBytes);
  }

  /** The slots whose survivors should be copied forward now, if any. */
  public BitSet slotsToEmpty() {
    BitSet slots = new BitSet();
    double left = (headroomBytes() + deadBytes) / (double) capacityBytes();
    boolean starved = !fitsAppend() && deadBytes == 0;
    if (left > 0.4 || (garbageBytes == 0 && !starved)) {
      return slots;
    }
    boolean pressed = left < 0.1;
    long budget = Math.min(Math.max(spareBytes() / 2, segmentBytes), 64 << 20);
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
    }
    return slots;
  }

  /** The unused end of a segment is no garbage: copying large records would only leave another. */
  private double garbage(Segment segment) {
    return (segment.usedBytes - segment.liveBytes) / (double) segmentBytes;
  }
}
