package org.evbuf.server.core;

import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Set;

/**
 * Writes down the peers' marks, and makes sure that the last batch of promises is followed by
 * another. Damage in the very last batch looks like a torn write and is cut off. Once a later batch
 * says that it was synced, the same damage is known for what it is.
 */
final class Sealer {
  /** Under load the next entries do the job, so wait this long for some. */
  private static final long LULL_MS = 3;

  private final Shared node;
  private final Replicas replicas;
  private long seenMark;
  private long seenMs;
  private long sealedMark;

  Sealer(Shared node, Replicas replicas) {
    this.node = node;
    this.replicas = replicas;
    seenMark = node.store().log().durableMark();
    sealedMark = seenMark;
  }

  void sealIfQuiet() {
    long mark = node.store().log().durableMark();
    if (mark != seenMark) {
      seenMark = mark;
      seenMs = node.nowMs();
    } else if (node.nowMs() >= dueMs()) {
      sealedMark = mark;
      append(node.peers().witnesses.takeUnsaved(replicas.neighbours()));
    }
  }

  /** When the last batch is to be sealed, or {@code Long.MAX_VALUE} if it needn't be. */
  long dueMs() {
    return waiting() ? seenMs + LULL_MS : Long.MAX_VALUE;
  }

  /** Whether every promise is durable, and nothing follows the last yet. */
  private boolean waiting() {
    return sealedMark != seenMark
        && seenMark == node.store().log().mark()
        && node.space().fitsControl();
  }

  void saveMarks(Set<Long> neighbours) {
    List<Witnesses.Mark> marks =
        node.space().fitsControl() ? node.peers().witnesses.takeUnsaved(neighbours) : List.of();
    if (!marks.isEmpty()) {
      append(marks);
    }
  }

  private void append(List<Witnesses.Mark> marks) {
    node.store()
        .log()
        .append(LogRecord.CODEC, new LogRecord.Witnessed(marks), Unpooled.EMPTY_BUFFER);
  }
}
