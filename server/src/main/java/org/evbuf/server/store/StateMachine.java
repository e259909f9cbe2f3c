package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import java.util.stream.Stream;
import org.evbuf.protocol.Reply;
import org.jspecify.annotations.Nullable;

/**
 * What a group replicates. It is filled by {@link #readItem}, from a checkpoint or a peer, and from
 * then on changes only by {@link #apply}.
 */
public interface StateMachine {
  /** The position of values that didn't come with their command, and must be fetched. */
  long NO_VALUES = -1;

  /** Applies a committed command, whose values lie at the given position. */
  Reply apply(byte[] command, long valuesPosition);

  IncrementalSnapshot snapshot();

  /**
   * A hash of the replicated state. It leaves out what is this replica's own, such as positions and
   * times.
   */
  long digest();

  /** What a checkpoint of the whole state takes, at most. */
  long snapshotBytes();

  /**
   * All of the state but the items that are {@link Item#touchedBeforeChanges}. Those may be many,
   * and its snapshot lists them.
   */
  Stream<? extends Item> eagerItems();

  /** Reads one item, in place of any earlier copy. */
  Item readItem(ByteBuf in);

  /**
   * Passes over the next item of a checkpoint, if it is of the kind that makes up most of the
   * state. Once all others have been read, those go to {@link #readBulkItem}, the newest first.
   */
  default boolean skipBulkItem(ByteBuf in) {
    return false;
  }

  /**
   * Reads an item that was skipped. Gives null if it has been removed, or a newer copy was read.
   */
  default @Nullable Item readBulkItem(ByteBuf in) {
    return readItem(in);
  }

  /** The items came from this node's own checkpoint. Touches nothing outside this state. */
  void loaded();

  /** Follows {@link #loaded}: keeps the segments that its payloads lie in from being reused. */
  default void retainPayloads() {}

  /** Makes this the state of a new generation of its group, giving up what it lacks. */
  void salvage(long generation);

  /** Gives up the state for good, and its checkpoint's space. {@link #releasePayloads} follows. */
  void release();

  /**
   * Gives up the payloads of about so many bytes of its items, and says whether that was the last.
   */
  default boolean releasePayloads(int itemBytes) {
    return true;
  }
}
