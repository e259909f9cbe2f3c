package org.evbuf.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.evbuf.audit.clients.FeatureLoad;
import org.evbuf.audit.clients.RemoteStorage;
import org.evbuf.audit.cluster.Archivers;
import org.evbuf.audit.cluster.Stalled;
import org.evbuf.audit.cluster.Testbed;
import org.evbuf.audit.history.FeatureEntry;

/** The part of an audit that uses the farm's features, through the same faults as the rest. */
final class FeatureRound implements AutoCloseable {
  private final Testbed bed;
  private final RemoteStorage storage;
  private final Archivers archivers;
  private final FeatureLoad load;

  FeatureRound(Testbed bed, Path dir, long seed) {
    this.bed = bed;
    storage = new RemoteStorage(dir.resolve("spool"), dir.resolve("remote"));
    archivers = new Archivers(bed.cluster(), storage);
    load = new FeatureLoad(bed.cluster().endpoints(), bed.history(), seed);
  }

  void start() throws IOException, InterruptedException, Stalled {
    bed.await("a trial of a short head start", load.tryShortHeadStart());
    bed.cluster().startAll();
    load.start(storage, bed.roomBytes());
  }

  void afterFault() throws IOException {
    archivers.crashOne();
  }

  void drain() throws InterruptedException, Stalled {
    bed.await("the runs with stages to end", load::drain);
  }

  List<FeatureEntry> entries() {
    return load.entries();
  }

  @Override
  public void close() {
    load.close();
  }
}
