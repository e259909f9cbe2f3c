package org.evbuf.bench.share;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Share;
import org.evbuf.client.Admin;
import org.evbuf.protocol.RunSettings;

/**
 * Shares that have nothing in common but the cluster, where {@link SignalRuns} carry their word.
 */
record ClusterPeers(Admin admin, Share share, SignalRuns signals, BenchListener listener)
    implements Peers {
  @Override
  public long onConnected() {
    Instant start = Instant.ofEpochSecond(signals.startEpochS());
    listener.onNote(
        "Share " + share.index() + " of " + share.count() + " starts at " + start + ".");
    return signals.startEpochS();
  }

  /** If this fails, the record still counts, and the other shares give up by themselves. */
  @Override
  public void onDrained() throws InterruptedException {
    try {
      Pass.insist(
          "tell the other shares", () -> admin.openRun(signals.drained(), RunSettings.of(1)));
      Pass.insist("close the warm-up", () -> admin.closeRun(signals.warmUp()));
      Pass.insist("close the signal", () -> admin.closeRun(signals.drained()));
    } catch (BenchException e) {
      listener.onNote("After the drain: " + e.getMessage());
    }
  }

  @Override
  public CompletableFuture<Boolean> drained() {
    return admin.map().thenApply(map -> map.run(signals.drained()).isPresent());
  }
}
