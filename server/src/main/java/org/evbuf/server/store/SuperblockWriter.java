package org.evbuf.server.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes the superblock's two copies in turn, at most one in each round of the disk. So a crash can
 * tear only one, and the other still covers every promise that has been acknowledged.
 */
final class SuperblockWriter {
  private final Segment.Memory block;
  private @Nullable Superblock root;
  private int format;
  private LogPosition synced;
  private long revision;
  private int nextCopy;
  private int copiesDue;
  private Runnable onBothDurable = () -> {};

  /** Its first write repeats what was found, so that both copies agree before any space is used. */
  SuperblockWriter(Disk disk, Superblock.Found found) {
    block = Segment.Memory.of(disk, Disk.BLOCK_BYTES);
    root = found.newest();
    format = found.format();
    synced = found.synced();
    nextCopy = found.staleCopy();
    if (root != null) {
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

  /** Puts a checkpoint, whose data must be durable, into both copies. */
  void publish(Superblock checkpoint, LogPosition end, Runnable onDurable) {
    root = checkpoint;
    format = Superblock.FORMAT_VERSION;
    synced = end;
    copiesDue = Superblock.COPIES;
    onBothDurable = onDurable;
  }

  boolean due() {
    return copiesDue > 0;
  }

  /** The write that is due. It may start only once every sealed batch has been synced. */
  WriteQueue.Job takeDue() {
    Objects.requireNonNull(root, "a promise before the first checkpoint")
        .withRevision(++revision)
        .write(block.bytes(), format, synced);
    Disk.Write write = Superblock.writeOf(nextCopy, block);
    nextCopy = 1 - nextCopy;
    if (--copiesDue > 0) {
      return new WriteQueue.Job(write, () -> {});
    }
    Runnable then = onBothDurable;
    onBothDurable = () -> {};
    return new WriteQueue.Job(write, then);
  }
}
