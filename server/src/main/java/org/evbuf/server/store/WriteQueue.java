package org.evbuf.server.store;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.evbuf.protocol.WaitHistogram;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * Gathers writes into rounds. A round takes all of the log and a little of the rest, so that a
 * checkpoint or a repair never holds up a put for long. It syncs them, and then writes and syncs a
 * superblock if one is due, all in one call to the disk.
 */
final class WriteQueue {
  private static final int PIECE_BYTES = 1 << 20;

  record Job(Disk.@Nullable Write write, Runnable then) {
    int bytes() {
      return write == null ? 0 : write.bytes().remaining();
    }
  }

  private final Disk disk;
  private final Segments segments;
  private final SuperblockWriter superblocks;
  private final LongSupplier clockMs;
  private final List<Job> urgent = new ArrayList<>();
  private final Deque<Job> background = new ArrayDeque<>();
  private boolean writing;
  private long startedMs;
  private long lastSyncMs;
  private long lastFlushMs;
  final WaitHistogram syncWaits = new WaitHistogram();
  private long queuedBytes;
  private long writtenBytes;
  private long syncs;

  WriteQueue(Disk disk, Segments segments, SuperblockWriter superblocks, LongSupplier clockMs) {
    this.disk = disk;
    this.segments = segments;
    this.superblocks = superblocks;
    this.clockMs = clockMs;
  }

  void writeNext(Disk.Write write) {
    queuedBytes += write.bytes().remaining();
    urgent.add(new Job(write, () -> {}));
  }

  void writeNext(Segment segment, int from, int to, Runnable onDurable) {
    urgent.add(job(segment, from, to, onDurable));
  }

  void writeInBackground(Segment segment, int from, int to) {
    for (int at = from; at < to; at += PIECE_BYTES) {
      background.add(job(segment, at, Math.min(to, at + PIECE_BYTES), () -> {}));
    }
  }

  /** Runs once everything queued so far is durable. */
  void afterAll(Runnable then) {
    background.add(new Job(null, then));
  }

  private Job job(Segment segment, int from, int to, Runnable onDurable) {
    Invariant.check(segment.state == Segment.State.OPEN, "a write to a segment that is not open");
    Invariant.check(from >= segment.usedBytes, "a block of a segment is written twice");
    ByteBuffer bytes = Objects.requireNonNull(segment.memory).buffer().slice(from, to - from);
    segment.pendingWrites++;
    queuedBytes += to - from;
    return new Job(
        new Disk.Write(segments.fileOffset(segment.slot, from), bytes),
        () -> {
          segment.pendingWrites--;
          segment.writtenBytes = to;
          onDurable.run();
        });
  }

  boolean writing() {
    return writing;
  }

  /** With a slow disk, rounds are few, and must take more for the background to keep up. */
  long piecesPerRound() {
    return 1 + Math.min(lastSyncMs / 4, 32);
  }

  void startRound() {
    if (writing || (urgent.isEmpty() && background.isEmpty() && !superblocks.due())) {
      return;
    }
    List<Job> round = new ArrayList<>(urgent);
    urgent.clear();
    long allowance = PIECE_BYTES * piecesPerRound();
    while (allowance > 0 && !background.isEmpty()) {
      allowance -= background.element().bytes();
      round.add(background.remove());
    }
    List<List<Disk.Write>> steps = new ArrayList<>();
    if (!round.isEmpty()) {
      steps.add(writesOf(round));
    }
    if (superblocks.due()) {
      List<Job> copies = superblocks.takeDue();
      copies.forEach(copy -> queuedBytes += copy.bytes());
      round.addAll(copies);
      steps.add(writesOf(copies));
    }
    writing = true;
    startedMs = clockMs.getAsLong();
    disk.writeAndSync(steps, () -> endRound(round, steps.size()));
  }

  static List<Disk.Write> writesOf(List<Job> jobs) {
    List<Disk.Write> writes = new ArrayList<>();
    for (Job job : jobs) {
      if (job.write != null) {
        writes.add(job.write);
      }
    }
    return writes;
  }

  private void endRound(List<Job> round, int steps) {
    writing = false;
    lastSyncMs = clockMs.getAsLong() - startedMs;
    lastFlushMs = Math.max(0, lastSyncMs - disk.writeMs());
    syncWaits.record(lastSyncMs);
    syncs += steps;
    for (Job job : round) {
      queuedBytes -= job.bytes();
      writtenBytes += job.bytes();
      job.then.run();
    }
  }

  Store.Activity activity() {
    long runningMs = writing ? clockMs.getAsLong() - startedMs : 0;
    long flushMs = Math.max(lastFlushMs, writing ? runningMs - disk.writeMs() : 0);
    return new Store.Activity(syncs, writtenBytes, lastSyncMs, flushMs, runningMs);
  }

  long queuedBytes() {
    return queuedBytes;
  }
}
