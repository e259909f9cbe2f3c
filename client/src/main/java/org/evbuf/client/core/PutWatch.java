package org.evbuf.client.core;

import java.util.function.Consumer;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;

/** Sees each put on its caller's thread, and may wait there for its result. */
public interface PutWatch {
  PutWatch NONE = new PutWatch() {};

  /** Returns the callback that the put gets. */
  default Consumer<PutResult> beforePut(Consumer<PutResult> onResult) {
    return onResult;
  }

  /** The client has the put, with that callback. */
  default void afterPut(EvbufClient client, Consumer<PutResult> onResult) {}
}
