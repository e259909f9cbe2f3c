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

  /** Writes all of the item, so that its machine can read it without any other. */
  public abstract void write(ByteBuf out);

  /**
   * Whether it is always {@link IncrementalSnapshot#touch}ed <em>before</em> it changes. A
   * checkpoint can then write it some time after the cut, which is what keeps the cut short when
   * items are many.
   */
  protected boolean touchedBeforeChanges() {
    return false;
  }
}
