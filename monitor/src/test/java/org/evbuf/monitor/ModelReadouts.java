package org.evbuf.monitor;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.protocol.ReadoutReport;
import org.evbuf.protocol.ReadoutReport.Counts;
import org.evbuf.protocol.ReadoutReport.Progress;

/**
 * Ten readouts for each subdetector of a {@link ModelCluster}. Readout 173 is "crate173:1", of 17.
 */
final class ModelReadouts {
  private static final int USUAL_LAG_MS = 5;

  static final class Seen {
    long run = 7;
    String name;
    final BitSet subdetectors = new BitSet();
    long knownMs = 600_000;
    long silentMs;
    long messages = 60_000;
    int lagMs = USUAL_LAG_MS;
    int ownDelayMs;
    long refused;
    boolean finished;
    boolean oneEvent;

    Seen(String name, int subdetector) {
      this.name = name;
      subdetectors.set(subdetector);
    }

    ReadoutReport report() {
      long reached = 600_000 - silentMs - (lagMs - USUAL_LAG_MS);
      return new ReadoutReport(
          run,
          name,
          subdetectors.toByteArray(),
          new Progress(
              oneEvent ? reached : 0,
              finished ? 600_000 : reached,
              finished || refused > 0 ? 600_000 : reached),
          knownMs,
          silentMs,
          lagMs,
          new Counts(messages, messages, 1000 * messages, refused),
          silentMs > 5_000 ? Counts.NONE : new Counts(400, 400, 400_000, refused),
          ownDelayMs);
    }
  }

  final List<Seen> all = new ArrayList<>();

  ModelReadouts() {
    for (int readout = 0; readout < 400; readout++) {
      add("crate" + readout + ":1", readout / 10);
    }
  }

  Seen add(String name, int subdetector) {
    Seen seen = new Seen(name, subdetector);
    all.add(seen);
    return seen;
  }

  /** Two nodes have each seen that. */
  Summary diagnose(ModelCluster cluster) {
    cluster.tick();
    List<ReadoutReport> reports = all.stream().map(Seen::report).toList();
    return Diagnosis.of(
        cluster.sample(),
        ClusterReadouts.gather(
                List.of("a", "b"), node -> CompletableFuture.completedFuture(reports))
            .join(),
        List.of());
  }
}
