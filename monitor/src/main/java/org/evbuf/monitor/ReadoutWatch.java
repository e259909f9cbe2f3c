package org.evbuf.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.ReadoutReport;
import org.evbuf.protocol.RunRecord;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a monitor's readouts up to date in the background. They are too many for the nodes'
 * reports: 400 readouts on 500 nodes make 200,000 rows. So the more there are, the more seldom it
 * asks.
 */
final class ReadoutWatch {
  private static final int ROWS_PER_MS = 40;
  private static final int LEAST_PATIENCE_MS = 1_000;
  private static final int PATIENCE_PER_NODE_MS = 10;

  /** As {@link org.evbuf.client.Admin#readouts}. */
  interface Source {
    CompletableFuture<List<ReadoutReport>> ask(String address, List<Long> runs);
  }

  private final Source source;
  private ClusterReadouts known = ClusterReadouts.NONE;
  private @Nullable CompletableFuture<ClusterReadouts> asked;
  private long askedMs;

  ReadoutWatch(Source source) {
    this.source = source;
  }

  /** The latest that are known. Only the first call waits for the nodes. */
  ClusterReadouts at(Sample sample) throws InterruptedException, ExecutionException {
    if (asked == null) {
      asked = ask(sample);
      known = asked.get();
    } else if (asked.isDone()) {
      known = asked.get();
      if (sample.atMs() - askedMs >= Math.max(Monitor.PERIOD_MS, known.rows() / ROWS_PER_MS)) {
        asked = ask(sample);
      }
    }
    return known;
  }

  void forget() {
    asked = null;
  }

  private CompletableFuture<ClusterReadouts> ask(Sample sample) {
    askedMs = sample.atMs();
    List<NodeReport> up = sample.up();
    List<Long> runs =
        sample.map().runs().stream()
            .filter(run -> run.state() != RunRecord.State.CLOSED)
            .map(RunRecord::run)
            .toList();
    long patienceMs = LEAST_PATIENCE_MS + (long) PATIENCE_PER_NODE_MS * up.size();
    return ClusterReadouts.gather(
            runs.isEmpty() ? List.of() : up.stream().map(NodeReport::address).toList(),
            address -> source.ask(address, runs).orTimeout(patienceMs, MILLISECONDS))
        // The status says why no node answers.
        .exceptionally(failure -> ClusterReadouts.NONE);
  }
}
