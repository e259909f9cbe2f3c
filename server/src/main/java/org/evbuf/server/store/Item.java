package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;

/** A part of a state that checkpoints save by itself, when it has changed. */
public abstract class Item {
  /**
   * Its chunk's number, or 0. A reference would point thousands of old objects at a new one at each
   * checkpoint, and double the collector's next two pauses.
   */
  int chunk;

  int placeInChunk;

  /** What its current copy counts for in its chunk. It is 0 while it waits to be written. */
  int savedBytes;

  /** Writes all of the item, so that its machine can read it without any other. */
  public abstract void write(ByteBuf out);

  /**
   * Its part of {@link StateMachine#snapshotBytes}, if that may be more than it writes. An item
   * that can grow at a moment when nothing may be refused has its largest size set aside from the
   * start.
   */
  protected long reservedBytes() {
    return 0;
  }

  /**
   * Whether it is always {@link IncrementalSnapshot#touch}ed <em>before</em> it changes. A
   * checkpoint can then write it some time after the cut, which is what keeps the cut short when
   * items are many.
   */
  protected boolean touchedBeforeChanges() {
    return false;
  }
}
