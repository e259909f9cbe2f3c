package org.evbuf.server.store;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@link SuperblockCopies} in turn. New promises go into two at once, so that rot in one
 * of them and in their batch can't pass for a torn tail. The third is the one that was written
 * last. So whatever a crash tears, a copy still covers every promise that has been acknowledged.
 */
final class SuperblockWriter {
  private static final int MOST_ERASED = 4;

  private final Segment.Memory block;
  private final long[] rotation;
  private @Nullable Superblock root;
  private int format;

  /** The format from the next checkpoint on. */
  private int nextFormat = Superblock.FORMAT_VERSION;

  private LogPosition synced = LogPosition.START;
  private long recordedSequence;
  private long revision;
  private int nextCopy;
  private int copiesDue;
  private boolean promisesDue;
  private boolean diverged;
  private boolean shutOut;
  private List<Long> erased = List.of();
  private Runnable onAllDurable = () -> {};

  /** Its first write repeats what a start has found, which is null on a blank disk. */
  SuperblockWriter(Disk disk, long[] rotation, Superblock.@Nullable Content found) {
    block = Segment.Memory.of(disk, Disk.BLOCK_BYTES);
    this.rotation = rotation;
    if (found != null) {
      root = found.root();
      format = found.format();
      raiseFormat(format);
      synced = found.synced();
      diverged = found.diverged();
      shutOut = found.shutOut();
      erased = found.erased();
      revision = root.revision();
      copiesDue = 1;
    }
  }

  /** The next round takes the log to {@code end}. Only new promises need a write of their own. */
  void onSealed(LogPosition end) {
    promisesDue |= end.sequence() != synced.sequence();
    synced = end;
  }

  /** Puts a checkpoint, whose data must be durable, into every copy. */
  void publish(Superblock checkpoint, LogPosition end, Runnable onDurable) {
    Invariant.check(checkpoint.tail().lsn() <= end.lsn(), "a checkpoint lies beyond the log's end");
    if (root != null && root.nodeId() != checkpoint.nodeId()) {
      erased = Stream.concat(Stream.of(root.nodeId()), erased.stream()).limit(MOST_ERASED).toList();
    }
    root = checkpoint;
    format = nextFormat;
    synced = end;
    copiesDue = SuperblockCopies.COUNT;
    onAllDurable = onDurable;
  }

  void raiseFormat(int level) {
    nextFormat = Math.max(nextFormat, level);
  }

  int nextFormat() {
    return nextFormat;
  }

  List<Long> erased() {
    return erased;
  }

  boolean diverged() {
    return diverged;
  }

  void setDiverged(boolean now) {
    diverged = now;
    copiesDue = SuperblockCopies.COUNT;
  }

  void setShutOut() {
    if (!shutOut) {
      shutOut = true;
      copiesDue = SuperblockCopies.COUNT;
    }
  }

  /** For a disk without a {@link Store}: writes the copies that are due, one after another. */
  void writeAlone(Disk disk) {
    if (due()) {
      disk.writeAndSync(List.of(WriteQueue.writesOf(takeDue())), () -> writeAlone(disk));
    }
  }

  boolean due() {
    return copiesDue > 0 || promisesDue;
  }

  /** The sequence in the copy that was written last. */
  long recordedSequence() {
    return recordedSequence;
  }

  /** The writes that are due. They may start only once every sealed batch has been synced. */
  List<WriteQueue.Job> takeDue() {
    Objects.requireNonNull(root, "a promise before the first checkpoint");
    new Superblock.Content(root.withRevision(++revision), format, synced, diverged, shutOut, erased)
        .write(block.bytes());
    recordedSequence = synced.sequence();
    List<WriteQueue.Job> jobs = promisesDue ? List.of(next(), next()) : List.of(next());
    promisesDue = false;
    return jobs;
  }

  private WriteQueue.Job next() {
    long fileOffset = rotation[nextCopy];
    Disk.Write write = new Disk.Write(fileOffset, block.buffer().duplicate());
    nextCopy = (nextCopy + 1) % rotation.length;
    copiesDue = Math.max(0, copiesDue - 1);
    if (copiesDue > 0) {
      return new WriteQueue.Job(write, () -> {});
    }
    Runnable then = onAllDurable;
    onAllDurable = () -> {};
    return new WriteQueue.Job(write, then);
  }
}
