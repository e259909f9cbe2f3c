package org.evbuf.server.store;

import java.util.Objects;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@link SuperblockCopies} in turn, at most one in each round of the disk. So a crash
 * can tear only one, and the one before still covers every promise that has been acknowledged.
 */
final class SuperblockWriter {
  private final Segment.Memory block;
  private final long[] rotation;
  private @Nullable Superblock root;
  private int format;
  private LogPosition synced = LogPosition.START;
  private long recordedSequence;
  private long revision;
  private int nextCopy;
  private int copiesDue;
  private Runnable onAllDurable = () -> {};

  /** Its first write repeats what a start has found, which is null on a blank disk. */
  SuperblockWriter(Disk disk, long[] rotation, Superblock.@Nullable Content found) {
    block = Segment.Memory.of(disk, Disk.BLOCK_BYTES);
    this.rotation = rotation;
    if (found != null) {
      root = found.root();
      format = found.format();
      synced = found.synced();
      revision = root.revision();
      copiesDue = 1;
    }
  }

  /** The next round takes the log to {@code end}. Only new promises need a write of their own. */
  void onSealed(LogPosition end) {
    if (end.sequence() != synced.sequence()) {
      copiesDue = Math.max(copiesDue, 1);
    }
    synced = end;
  }

  /** Puts a checkpoint, whose data must be durable, into every copy. */
  void publish(Superblock checkpoint, LogPosition end, Runnable onDurable) {
    Invariant.check(checkpoint.tail().lsn() <= end.lsn(), "a checkpoint lies beyond the log's end");
    root = checkpoint;
    format = Superblock.FORMAT_VERSION;
    synced = end;
    copiesDue = SuperblockCopies.COUNT;
    onAllDurable = onDurable;
  }

  boolean due() {
    return copiesDue > 0;
  }

  /** The sequence in the copy that was written last. */
  long recordedSequence() {
    return recordedSequence;
  }

  /** The write that is due. It may start only once every sealed batch has been synced. */
  WriteQueue.Job takeDue() {
    Objects.requireNonNull(root, "a promise before the first checkpoint");
    new Superblock.Content(root.withRevision(++revision), format, synced).write(block.bytes());
    recordedSequence = synced.sequence();
    long fileOffset = rotation[nextCopy];
    Disk.Write write = new Disk.Write(fileOffset, block.buffer().duplicate());
    nextCopy = (nextCopy + 1) % rotation.length;
    if (--copiesDue > 0) {
      return new WriteQueue.Job(write, () -> {});
    }
    Runnable then = onAllDurable;
    onAllDurable = () -> {};
    return new WriteQueue.Job(write, then);
  }
}
