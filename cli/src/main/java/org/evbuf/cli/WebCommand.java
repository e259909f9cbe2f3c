package org.evbuf.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.ClusterFollower;
import org.evbuf.client.EvbufClient;
import org.evbuf.monitor.StatusPage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "web", description = "Serve the read-only status page.")
final class WebCommand implements Callable<Integer> {
  private static final int DEFAULT_PORT = 7380;

  @Mixin final Connection connection = new Connection();
  @Mixin final Listening listening = new Listening(DEFAULT_PORT);

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClientOptions options = connection.options();
    try (ClusterFollower cluster = new ClusterFollower(() -> EvbufClient.connect(options));
        StatusPage page =
            StatusPage.start(
                cluster, listening.address(options.credentials()), options.credentials())) {
      System.out.println("the status page is at " + page.url());
      Thread.sleep(Long.MAX_VALUE);
    }
    return Exit.OK;
  }
}
