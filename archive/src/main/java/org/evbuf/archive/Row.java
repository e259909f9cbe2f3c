package org.evbuf.archive;

import java.io.IOException;
import org.evbuf.protocol.Description;
import org.evbuf.protocol.Grant;

/** An event, as a file's row. */
interface Row {
  /** What the file's tables, and our memory, spend on each subdetector of each event. */
  int CELL_BYTES = 64;

  /** Takes an event's fragments in order, each with one of {@link Hdf5Layout}'s states. */
  interface Sink {
    void accept(int subdetector, byte state, byte[] value) throws IOException;
  }

  Grant grant();

  long payloadBytes();

  /** Its run's. A dump has none, as a stopped node may have no map that knows the run. */
  default Description description() {
    return Description.NONE;
  }

  /** It fails unless the sink got every fragment. */
  void writeTo(Sink sink) throws IOException;

  /** What it counts toward a file's size; never 0, so that empty fragments fill a file too. */
  default long weightBytes() {
    return payloadBytes()
        + grant().result().length
        + grant().stream().length()
        + (long) CELL_BYTES * (grant().subdetectors() + 8);
  }
}
