package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Item;
import org.jspecify.annotations.Nullable;

/**
 * A group's runs by number. Every replica keeps every run there ever was, so the retired ones are
 * packed, and unpacked when they are asked for.
 */
final class RunIndex {
  /** Part of the format, as is {@link #bucketOf}. */
  private static final int BUCKETS = 128;

  private final IncrementalSnapshot snapshot;
  private final NavigableMap<Long, Run> unpacked = new TreeMap<>();
  private final Map<Integer, RetiredRuns> buckets = new TreeMap<>();
  private long retiredBytes;

  /** A late readout asks for the same one with each fragment. */
  private @Nullable Run lastRetired;

  /** Each row of a message asks for the same one. */
  private @Nullable Run lastActive;

  RunIndex(IncrementalSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  /** A retired run is a copy, since nothing changes it. */
  @Nullable Run get(long number) {
    Run run = active(number);
    if (run != null) {
      return run;
    } else if (lastRetired == null || lastRetired.number != number) {
      byte[] record = retiredRecord(number);
      if (record == null) {
        return null;
      }
      lastRetired = unpack(number, record);
    }
    return lastRetired;
  }

  private Run unpack(long number, byte[] record) {
    Run run = new Run(number, snapshot);
    run.read(Unpooled.wrappedBuffer(record));
    return run;
  }

  /** The run, unless it is unknown or retired. */
  @Nullable Run active(long number) {
    if (lastActive == null || lastActive.number != number) {
      lastActive = unpacked.get(number);
    }
    return lastActive;
  }

  /** Far quicker than {@link #get}. */
  boolean isRetired(long number) {
    RetiredRuns bucket = buckets.get(bucketOf(number));
    return bucket != null && bucket.contains(number);
  }

  /** For a run that is new, or whose items are being read. */
  Run getOrAdd(long number) {
    return unpacked.computeIfAbsent(number, first -> new Run(number, snapshot));
  }

  /** The runs that are not retired, from this number up. */
  Collection<Run> from(long number) {
    return unpacked.tailMap(number, true).values();
  }

  /** What the retired runs take, in the heap and in a checkpoint alike. */
  long retiredBytes() {
    return retiredBytes + (long) RetiredRuns.HEAP_BYTES * buckets.size();
  }

  /** Packs a run that is retired. */
  void pack(Run run) {
    run.shares().forEach(share -> share.finished.clear());
    snapshot.remove(run);
    unpacked.remove(run.number);
    lastActive = null;
    if (!isRetired(run.number)) {
      addRetired(run);
    }
  }

  private void addRetired(Run run) {
    run.setConfig(run.config().retired());
    RetiredRuns bucket = buckets.computeIfAbsent(bucketOf(run.number), RetiredRuns::new);
    retiredBytes -= bucket.bytes();
    bucket.add(run.number, run.record());
    retiredBytes += bucket.bytes();
    snapshot.touch(bucket);
  }

  /**
   * Before format 9 records had another length, and before 6 they kept their leave-outs. A new
   * record would differ from such a one in most of its bytes.
   */
  private void repackOldRecords() {
    for (RetiredRuns bucket : buckets.values()) {
      Run first = unpack(0, bucket.firstRecord());
      first.setConfig(first.config().retired());
      if (!Arrays.equals(first.record(), bucket.firstRecord())) {
        retiredBytes -= bucket.bytes();
        bucket.takeAll().forEach((number, record) -> addRetired(unpack(number, record)));
      }
    }
  }

  /** Reads a bucket of retired runs, after its kind. */
  Item readRetired(ByteBuf in) {
    RetiredRuns bucket = buckets.computeIfAbsent(in.readInt(), RetiredRuns::new);
    retiredBytes -= bucket.bytes();
    bucket.read(in);
    retiredBytes += bucket.bytes();
    return bucket;
  }

  /**
   * A checkpoint may keep old items of a run that has been packed. This marks those runs retired.
   */
  void loaded() {
    repackOldRecords();
    for (Run run : unpacked.values()) {
      byte[] record = retiredRecord(run.number);
      if (record != null) {
        run.read(Unpooled.wrappedBuffer(record));
      }
    }
  }

  Stream<RetiredRuns> retired() {
    return buckets.values().stream();
  }

  private byte @Nullable [] retiredRecord(long number) {
    RetiredRuns bucket = buckets.get(bucketOf(number));
    return bucket == null ? null : bucket.find(number);
  }

  private static int bucketOf(long number) {
    return (int) (((number * 0x9e37_79b9_7f4a_7c15L) >>> 32) % BUCKETS);
  }
}
