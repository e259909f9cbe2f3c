package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.ClientThreads;
import org.evbuf.client.ClusterFollower;
import org.evbuf.monitor.StatusPage;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "web", description = "Serve the read-only status page.")
final class WebCommand implements Callable<Integer> {
  private static final int DEFAULT_PORT = 7380;

  @Mixin final Connection connection = new Connection();
  @Mixin final Listening listening = new Listening(DEFAULT_PORT);

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Where it keeps past episodes. Default: a file in ~/.local/state/evbuf.")
  @Nullable Path history;

  /** Named after the addresses, as the cluster may be down when the page starts. */
  private static Path defaultHistory(ClientOptions options) {
    String state = System.getenv().getOrDefault("XDG_STATE_HOME", "");
    Path folder =
        state.isEmpty() ? Path.of(System.getProperty("user.home"), ".local/state") : Path.of(state);
    int addresses = options.seeds().stream().sorted().toList().hashCode();
    return folder.resolve("evbuf/history-%08x.json".formatted(addresses));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClientOptions options = connection.options();
    Path file = history == null ? defaultHistory(options) : history;
    ClientThreads thread = Watchdog.PROCESS.clientThread();
    try (ClusterFollower cluster = new ClusterFollower(() -> thread.connect(options));
        StatusPage page =
            StatusPage.start(
                cluster, listening.address(options.credentials()), options.credentials(), file)) {
      System.out.println("the status page is at " + page.url());
      Output.note("its history is in " + file);
      Watchdog.PROCESS.watch(page.broken(), "a thread of the page");
      Thread.sleep(Long.MAX_VALUE);
    }
    return Exit.OK;
  }
}
