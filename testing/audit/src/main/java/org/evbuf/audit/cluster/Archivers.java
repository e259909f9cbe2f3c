package org.evbuf.audit.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.audit.clients.FeatureLoad;
import org.evbuf.audit.clients.MovedSpool;
import org.evbuf.audit.clients.RemoteStorage;

/** Processes of {@code evbuf archive}: two that ship from one folder, and two that move. */
public final class Archivers {
  private static final int PER_FOLDER = 2;

  private final Cluster cluster;
  private final List<Server> processes = new ArrayList<>();
  private int kills;

  /** They start and end with the cluster's other processes. */
  public Archivers(Cluster cluster, RemoteStorage storage, MovedSpool moved) {
    this.cluster = cluster;
    List.of(storage.spool(), storage.folder(), moved.folder()).forEach(cluster::mark);
    for (int i = 0; i < PER_FOLDER; i++) {
      add(
          FeatureLoad.FIRST_SHIPPED_RUN + "-" + (FeatureLoad.FIRST_MOVED_RUN - 1),
          storage.spool(),
          "--ship=" + storage.unreliableCommand());
      add(
          FeatureLoad.FIRST_MOVED_RUN + "-" + FeatureLoad.LAST_SHIPPED_RUN,
          moved.folder(),
          "--move-to=" + storage.folder());
    }
  }

  private void add(String runs, Path out, String route) {
    processes.add(
        cluster.addClient(
            "archiver" + processes.size(),
            List.of(
                "archive",
                "--file-time=500ms",
                "--file-size=4M",
                "--run=" + runs,
                "--out=" + out,
                route)));
  }

  /** Kills one of each folder, whatever it is doing, and starts it again. They take turns. */
  public void crashSome() throws IOException {
    for (int folder = 0; folder < processes.size() / PER_FOLDER; folder++) {
      Server victim = processes.get(kills++ % processes.size());
      victim.kill();
      victim.start();
    }
  }

  public Process replay(long run, Path files) throws IOException {
    return cluster
        .client("replay", List.of("replay", Long.toString(run), files.toString()))
        .spawn();
  }
}
