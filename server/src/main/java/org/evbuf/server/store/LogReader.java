package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/**
 * Replays the log after a checkpoint. Damage in what is known to have been synced is corruption;
 * other damage is a torn tail, and ends the log.
 */
final class LogReader {
  private record Batch(long lsn, long fileOffset, byte[] blocks) {}

  private final Disk disk;
  private final Segments segments;
  private final int segmentBytes;
  private final long salt;
  private final LogPosition synced;

  /** The replayed batches that nothing has shown to be synced, as they were read. */
  private final Deque<Batch> unsynced = new ArrayDeque<>();

  private Segment.Memory current;
  private Segment.Memory following;
  private int slot;
  private int offset;
  private int nextSlot;
  private long lsn;
  private long sequence;

  LogReader(Disk disk, Segments segments, Superblock root, LogPosition synced) {
    this.disk = disk;
    this.segments = segments;
    this.synced = synced;
    segmentBytes = root.segmentBytes();
    salt = root.salt();
    current = Segment.Memory.of(disk, segmentBytes);
    following = Segment.Memory.of(disk, segmentBytes);
    slot = root.tail().slot();
    offset = root.tail().offset();
    nextSlot = root.tail().nextSlot();
    lsn = root.tail().lsn();
    sequence = root.tail().sequence();
  }

  /**
   * Passes on each record with its position, and returns where the log ends.
   *
   * @param onDamage may throw. If not, the intact records in and after the damage follow
   */
  Superblock.Tail replay(ObjLongConsumer<Frame> each, Consumer<String> onDamage) {
    load(slot, current);
    segments.recovered(segments.get(slot));
    do {
      replayWholeBatches(each);
      if (!wasSynced()) {
        break;
      }
      onDamage.accept("the log is damaged in slot " + slot + " after byte " + offset);
    } while (passDamage(each));
    return end();
  }

  private void replayWholeBatches(ObjLongConsumer<Frame> each) {
    for (BatchHeader header = nextHeader(); header != null; header = nextHeader()) {
      List<Frame> frames = framesOf(header);
      // Damaged values in a synced batch are found by their hashes, and fetched from a peer.
      if (frames == null || (!frames.stream().allMatch(Frame::valuesIntact) && !wasSynced())) {
        CoverageMark.TORN_TAIL_CUT.reached();
        return;
      }
      int at = offset + BatchHeader.BYTES;
      for (Frame frame : frames) {
        each.accept(frame, Segments.position(slot, at));
        at += frame.length();
      }
      keepIfUnsynced(header);
      offset += BatchHeader.padded(header.length());
      lsn += BatchHeader.padded(header.length());
      sequence = header.sequence();
    }
  }

  /** Goes on to the next intact header, and says whether there is one. */
  private boolean passDamage(ObjLongConsumer<Frame> each) {
    if (passDamageInSegment(each)) {
      return true;
    }
    moveTo(nextSlot);
    if (passDamageInSegment(each)) {
      return true;
    }
    // No header is left there to name the segment after it.
    NavigableMap<Long, Integer> later = new TreeMap<>();
    for (int other = 0; other < segments.count(); other++) {
      disk.readNow(segments.fileOffset(other, 0), following.buffer().slice(0, Disk.BLOCK_BYTES));
      BatchHeader header = BatchHeader.read(following.bytes(), 0, salt);
      if (header != null && header.lsn() > lsn) {
        later.put(header.lsn(), other);
      }
    }
    if (later.isEmpty()) {
      return false;
    }
    moveTo(later.firstEntry().getValue());
    return passDamageInSegment(each);
  }

  private void moveTo(int otherSlot) {
    slot = otherSlot;
    offset = 0;
    load(slot, current);
  }

  private boolean passDamageInSegment(ObjLongConsumer<Frame> each) {
    for (int at = offset; at < segmentBytes; at += Disk.BLOCK_BYTES) {
      BatchHeader header = BatchHeader.read(current.bytes(), at, salt);
      if (header != null && header.lsn() > lsn) {
        passRecordsBefore(at, each);
        offset = at;
        lsn = header.lsn();
        nextSlot = header.nextSlot();
        return true;
      }
    }
    passRecordsBefore((int) Math.min(segmentBytes, offset + synced.lsn() - lsn), each);
    return false;
  }

  /** No batch vouches for these, so some may be left from the segment's former use. */
  private void passRecordsBefore(int end, ObjLongConsumer<Frame> each) {
    for (int at = offset; at < end; ) {
      Frame frame = Frame.at(current.bytes(), at, end);
      if (frame != null) {
        each.accept(frame, Segments.position(slot, at));
      }
      at += frame == null ? 1 : frame.length();
    }
  }

  private void forgetSyncedBefore(BatchHeader header) {
    while (!unsynced.isEmpty() && unsynced.element().lsn < header.durableLsn()) {
      unsynced.remove();
    }
  }

  private void keepIfUnsynced(BatchHeader header) {
    forgetSyncedBefore(header);
    if (lsn >= synced.lsn()) {
      byte[] blocks =
          ByteBufUtil.getBytes(current.bytes(), offset, BatchHeader.padded(header.length()));
      unsynced.add(new Batch(lsn, segments.fileOffset(slot, offset), blocks));
    }
  }

  /**
   * After a replay: writes that put back the batches whose sync may have failed. The headers in a
   * torn tail count too. If the write of a batch that one vouches for tore, the next start would
   * call it damage.
   */
  List<Disk.Write> unsyncedBatches() {
    if (!unsynced.isEmpty()) {
      eachFromHere(this::forgetSyncedBefore);
    }
    return unsynced.stream()
        .map(
            batch ->
                new Disk.Write(
                    batch.fileOffset, disk.allocate(batch.blocks.length).put(0, batch.blocks)))
        .toList();
  }

  private Superblock.Tail end() {
    return new Superblock.Tail(slot, offset, nextSlot, lsn, sequence);
  }

  /** The next batch is in this segment, or else starts the one that this segment's batches name. */
  private @Nullable BatchHeader nextHeader() {
    BatchHeader header = BatchHeader.read(current.bytes(), offset, salt);
    if (header != null && header.lsn() == lsn) {
      return header;
    }
    load(nextSlot, following);
    header = BatchHeader.read(following.bytes(), 0, salt);
    if (header == null || header.lsn() != lsn) {
      return null;
    }
    Segment.Memory previous = current;
    current = following;
    following = previous;
    slot = nextSlot;
    offset = 0;
    nextSlot = header.nextSlot();
    segments.recovered(segments.get(slot));
    return header;
  }

  private @Nullable List<Frame> framesOf(BatchHeader header) {
    List<Frame> frames = new ArrayList<>();
    long chain = 0;
    int end = offset + header.length();
    if (end > segmentBytes) {
      return null;
    }
    for (int at = offset + BatchHeader.BYTES; at < end; ) {
      Frame frame = Frame.at(current.bytes(), at, end);
      if (frame == null) {
        return null;
      }
      frames.add(frame);
      chain = BatchHeader.chain(chain, frame.crc());
      at += frame.length();
    }
    return chain == header.chain() ? frames : null;
  }

  /**
   * Whether the superblock, or a later batch, says that the batch at {@link #lsn} had been synced.
   * Formats 1 and 2 have only the batches' word.
   */
  private boolean wasSynced() {
    return lsn < synced.lsn() || anyFromHere(header -> header.durableLsn() > lsn);
  }

  private void eachFromHere(Consumer<BatchHeader> visit) {
    anyFromHere(
        header -> {
          visit.accept(header);
          return false;
        });
  }

  /** Tests each intact header from {@link #lsn} on, past any damage, until one passes. */
  private boolean anyFromHere(Predicate<BatchHeader> test) {
    ByteBuf bytes = current.bytes();
    int from = offset;
    int onward = nextSlot;
    for (int visited = 0; visited < segments.count(); visited++) {
      for (int at = from; at < segmentBytes; at += Disk.BLOCK_BYTES) {
        BatchHeader header = BatchHeader.read(bytes, at, salt);
        if (header != null && header.lsn() >= lsn) {
          if (test.test(header)) {
            return true;
          }
          onward = header.nextSlot();
        }
      }
      if (onward < 0) {
        break;
      }
      load(onward, following);
      bytes = following.bytes();
      from = 0;
      onward = -1;
    }
    return false;
  }

  private void load(int slotToLoad, Segment.Memory into) {
    disk.readNow(segments.fileOffset(slotToLoad, 0), into.buffer().duplicate());
  }
}
