package org.evbuf.server.events;

import org.evbuf.server.store.Item;

/** A part of {@link Finished}: some finished ordinals, as a page, a list or a span. */
abstract class FinishedBlock extends Item {
  /** {@link Finished#additions} when it last gained an ordinal. This replica's own, not saved. */
  long lastAddition;

  abstract long first();

  abstract long last();

  /** How many ordinals it holds one by one. */
  abstract long size();

  /** How many of those lie from one ordinal to another, both included. */
  abstract long sizeBetween(long low, long high);

  /** Its lowest ordinal above this one, which must be below its last. */
  abstract long above(long ordinal);

  /** Its heap, estimated. */
  abstract long bytes();

  @Override
  protected long reservedBytes() {
    return bytes();
  }

  @Override
  protected boolean touchedBeforeChanges() {
    return true;
  }
}
