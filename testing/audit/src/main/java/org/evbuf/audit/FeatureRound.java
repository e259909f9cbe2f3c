package org.evbuf.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.evbuf.audit.clients.FeatureLoad;
import org.evbuf.audit.clients.MovedSpool;
import org.evbuf.audit.clients.RemoteStorage;
import org.evbuf.audit.cluster.Archivers;
import org.evbuf.audit.cluster.Stalled;
import org.evbuf.audit.cluster.Testbed;
import org.evbuf.audit.history.FeatureEntry;

/** The part of an audit that uses the farm's features, through the same faults as the rest. */
final class FeatureRound implements AutoCloseable {
  private static final int UNMOUNTED_MS = 1_500;

  private final Testbed bed;
  private final RemoteStorage storage;
  private final MovedSpool moved;
  private final Archivers archivers;
  private final FeatureLoad load;

  FeatureRound(Testbed bed, Path dir, long seed) throws IOException {
    this.bed = bed;
    storage = new RemoteStorage(dir.resolve("spool"), dir.resolve("remote"));
    moved = MovedSpool.in(dir, bed.cluster()::mark);
    archivers = new Archivers(bed.cluster(), storage, moved);
    load = new FeatureLoad(bed.cluster().endpoints(), bed.history(), seed);
  }

  void start() throws IOException, InterruptedException, Stalled {
    bed.await("a trial of a short head start", load.tryShortHeadStart());
    bed.cluster().startAll();
    load.start(storage, moved, archivers::replay, bed.roomBytes());
  }

  void afterFault() throws IOException, InterruptedException {
    archivers.crashSome();
    moved.unmount();
    Thread.sleep(UNMOUNTED_MS);
    moved.mount();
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
