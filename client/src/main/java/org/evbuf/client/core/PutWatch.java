package org.evbuf.client.core;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;

/**
 * Sees each put on its caller's thread, and may wait there for its result.
 *
 * @param before gives the callback that the put gets
 * @param after runs once the client has the put, with that callback
 */
public record PutWatch(
    UnaryOperator<Consumer<PutResult>> before, BiConsumer<EvbufClient, Consumer<PutResult>> after) {
  public static final PutWatch NONE = new PutWatch(onResult -> onResult, (client, onResult) -> {});
}
