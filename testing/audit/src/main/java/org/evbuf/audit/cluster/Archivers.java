package org.evbuf.audit.cluster;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.audit.clients.FeatureLoad;
import org.evbuf.audit.clients.RemoteStorage;

/** Two processes of {@code evbuf archive --ship} that share a folder. */
public final class Archivers {
  private final List<Server> processes = new ArrayList<>();
  private int kills;

  /** They start and end with the cluster's other processes. */
  public Archivers(Cluster cluster, RemoteStorage storage) {
    List<String> arguments =
        List.of(
            "archive",
            "--file-time=500ms",
            "--file-size=4M",
            "--run=" + FeatureLoad.FIRST_SHIPPED_RUN + "-" + FeatureLoad.LAST_SHIPPED_RUN,
            "--out=" + storage.spool(),
            "--ship=" + storage.unreliableCommand());
    for (int i = 0; i < 2; i++) {
      processes.add(cluster.addClient("archiver" + i, arguments));
    }
  }

  /** Kills one, whatever it is doing, and starts it again. They take turns. */
  public void crashOne() throws IOException {
    Server victim = processes.get(kills++ % processes.size());
    victim.kill();
    victim.start();
  }
}
