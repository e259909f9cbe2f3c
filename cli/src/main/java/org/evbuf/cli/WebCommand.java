package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.evbuf.archive.LocalPath;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.ClientThreads;
import org.evbuf.client.ClusterFollower;
import org.evbuf.client.EvbufClient;
import org.evbuf.monitor.HistoryFolder;
import org.evbuf.monitor.StatusPage;
import org.evbuf.protocol.ClusterMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "web", description = "Serve the read-only status page.")
final class WebCommand implements Callable<Integer> {
  private static final int DEFAULT_PORT = 7380;

  /** The page must also start while the cluster is down. */
  private static final int NAME_WAIT_S = 3;

  @Mixin final Connection connection = new Connection();
  @Mixin final Listening listening = new Listening(DEFAULT_PORT);

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Where it keeps past episodes. Default: a file in ~/.local/state/evbuf.")
  @Nullable Path history;

  private static Path defaultHistory(EvbufClient client, List<String> seeds) throws IOException {
    String cluster =
        client
            .admin()
            .map()
            .handle((map, down) -> down == null ? ClusterMap.nameOf(map.clusterId()) : "")
            .completeOnTimeout("", NAME_WAIT_S, TimeUnit.SECONDS)
            .join();
    return HistoryFolder.fileFor(LocalPath.stateFolder(), cluster, seeds);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClientOptions options = connection.options();
    ClientThreads thread = Watchdog.PROCESS.clientThread();
    try (ClusterFollower cluster = new ClusterFollower(() -> thread.connect(options))) {
      serve(
          cluster,
          options,
          history == null ? defaultHistory(cluster.current(), options.seeds()) : history);
    }
    return Exit.OK;
  }

  private void serve(ClusterFollower cluster, ClientOptions options, Path file)
      throws IOException, InterruptedException {
    try (StatusPage page =
        StatusPage.start(
            cluster, listening.address(options.credentials()), options.credentials(), file)) {
      System.out.println("the status page is at " + page.url());
      Output.note("its history is in " + file);
      Watchdog.PROCESS.watch(page.broken(), "a thread of the page");
      Thread.sleep(Long.MAX_VALUE);
    }
  }
}
