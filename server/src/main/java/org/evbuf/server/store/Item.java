package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** A part of a state that checkpoints save by itself, when it has changed. */
public abstract class Item {
  Image.@Nullable Chunk chunk;
  int placeInChunk;
  boolean dirty;

  /** Writes all of the item, so that its machine can read it without any other. */
  public abstract void write(ByteBuf out);
}
