package org.evbuf.server.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Reads scattered pieces of the store end to end. */
public interface Gatherer {
  /** If all are taken from memory, the sink is called before this returns. */
  void gather(LongArrayList positions, IntArrayList lengths, Reader.Sink sink);
}
