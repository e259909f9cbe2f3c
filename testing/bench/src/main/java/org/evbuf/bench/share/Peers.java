package org.evbuf.bench.share;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.evbuf.bench.workload.LoadLimitException;

/** How a share agrees with the others on the start, and on the end of the drain. */
public interface Peers {
  /** Gives the time of the start, in seconds of the epoch, once the share has connected. */
  long onConnected() throws IOException, InterruptedException;

  /** Share 0 has seen the cluster empty, or has given that up. */
  void onDrained() throws IOException, InterruptedException;

  /** Whether share 0 has said so. The others ask about once a second. */
  CompletableFuture<Boolean> drained();

  /** The runs of the benchmark's earlier steps on this cluster. */
  default Set<Long> earlierRuns() {
    return Set.of();
  }

  /** Whether the share is to end at once, wherever it is. */
  default boolean cutShort() {
    return false;
  }

  /** The share can't make its load. If this returns, it ends with what it has recorded. */
  default void onLimit(LoadLimitException limit) {
    throw limit;
  }
}
