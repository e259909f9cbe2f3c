package org.evbuf.cli;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "wait",
    description = "Wait until the next node may be restarted: every group has all its copies.")
final class WaitCommand extends ClientCommand {
  @Option(
      names = "--wait",
      paramLabel = "TIME",
      converter = Values.Time.class,
      description = "How long to wait. Default: 10m.")
  Duration wait = Duration.ofMinutes(10);

  record Ready(boolean mayRestart) {}

  @Override
  int run(EvbufClient client) throws InterruptedException {
    long startNs = System.nanoTime();
    RestartSafety safety = new RestartSafety();
    new Formation(client.admin(), List.of(), wait, () -> {})
        .await(
            "no node may be restarted yet",
            () -> {
              long waitedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
              ClusterStatus status = client.admin().status().join();
              if (status.map().shape().replicas() == 1) {
                throw new Failure("with one replica, any restart stops the node's groups");
              }
              return safety.obstacle(status, waitedMs);
            });
    output.print("every group has all its copies, so one node may be restarted", new Ready(true));
    return Exit.OK;
  }
}
