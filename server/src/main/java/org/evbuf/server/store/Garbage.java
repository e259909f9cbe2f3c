package org.evbuf.server.store;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;
import org.evbuf.server.support.Invariant;

/**
 * What the closed segments would give back, as of the last {@link #update}. It keeps running
 * totals, so that its work goes by the segments that have changed and not by the file's size.
 */
final class Garbage {
  /** A segment is worth emptying under pressure if this share of it is garbage. */
  static final double WORTHWHILE = 0.3;

  /** The share for a node whose lack of room keeps the trigger paused, or begun events waiting. */
  static final double THIN = 0.05;

  /**
   * One segment's part, or the sum of all.
   *
   * @param deadBytes of segments of payloads with nothing live
   * @param deadIndexBytes likewise, of checkpoints
   * @param worthwhile how many are worth emptying
   * @param gainBytes what those of payloads would free
   * @param thinBytes of segments of payloads that have at least {@link #THIN} garbage
   * @param thinLiveBytes what is live in those
   */
  record Sum(
      long deadBytes,
      long deadIndexBytes,
      long worthwhile,
      long gainBytes,
      long thinBytes,
      long thinLiveBytes) {
    static final Sum NONE = new Sum(0, 0, 0, 0, 0, 0);

    Sum plus(int sign, Sum other) {
      return new Sum(
          deadBytes + sign * other.deadBytes,
          deadIndexBytes + sign * other.deadIndexBytes,
          worthwhile + sign * other.worthwhile,
          gainBytes + sign * other.gainBytes,
          thinBytes + sign * other.thinBytes,
          thinLiveBytes + sign * other.thinLiveBytes);
    }
  }

  private final Segments segments;
  private final long segmentBytes;

  /** By slot. */
  private final Sum[] counted;

  private final BitSet sparse = new BitSet();
  private Sum total = Sum.NONE;
  private int checkedSlot;

  Garbage(Segments segments, long segmentBytes) {
    this.segments = segments;
    this.segmentBytes = segmentBytes;
    counted = new Sum[segments.count()];
    Arrays.fill(counted, Sum.NONE);
    for (int slot = 0; slot < counted.length; slot++) {
      count(slot);
    }
  }

  /** It also checks one other segment, each in its turn. */
  void update() {
    segments.takeChanged(this::count);
    checkedSlot = (checkedSlot + 1) % counted.length;
    Invariant.check(
        counted[checkedSlot].equals(partOf(segments.get(checkedSlot))),
        "a segment has changed without being counted again");
  }

  Sum total() {
    return total;
  }

  /** Those that have both survivors and garbage, by slot. */
  Stream<Segment> sparse() {
    return sparse.stream().mapToObj(segments::get);
  }

  private void count(int slot) {
    Sum part = partOf(segments.get(slot));
    total = total.plus(-1, counted[slot]).plus(1, part);
    counted[slot] = part;
    sparse.set(slot, part.worthwhile > 0 || part.thinBytes > 0);
  }

  private Sum partOf(Segment segment) {
    if (segment.state != Segment.State.CLOSED) {
      return Sum.NONE;
    } else if (segment.liveBytes == 0) {
      long indexBytes = segment.holdsIndex ? segmentBytes : 0;
      return new Sum(segmentBytes - indexBytes, indexBytes, 0, 0, 0, 0);
    }
    int worthwhile = shareOf(segment) >= WORTHWHILE ? 1 : 0;
    if (segment.holdsIndex || shareOf(segment) < THIN) {
      return new Sum(0, 0, worthwhile, 0, 0, 0);
    }
    // Large survivors may leave as much unused as was garbage beside them.
    long freedBytes = Math.max(0, segmentBytes - segment.liveBytes - segment.endBytes);
    long gainBytes = worthwhile * Math.min(freedBytes, gainBytes(segment));
    return new Sum(0, 0, worthwhile, gainBytes, segmentBytes, segment.liveBytes);
  }

  /** The share that emptying it would gain. */
  double shareOf(Segment segment) {
    return segment.pinnedBytes > 0 ? 0 : gainBytes(segment) / (double) segmentBytes;
  }

  /**
   * Copying large records would only leave another unused end. So the end counts only if the
   * survivors are worth moving however badly they pack, or they might be copied round and round.
   */
  long gainBytes(Segment segment) {
    long deletedBytes = (long) segment.usedBytes - segment.liveBytes;
    long withEndBytes = segmentBytes - segment.liveBytes - segment.wasteBytes;
    return segment.holdsIndex || withEndBytes < WORTHWHILE * segmentBytes
        ? deletedBytes
        : Math.max(deletedBytes, withEndBytes);
  }
}
