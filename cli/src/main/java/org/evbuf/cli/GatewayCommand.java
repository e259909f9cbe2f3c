package org.evbuf.cli;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.evbuf.client.ClientOptions;
import org.evbuf.gateway.Gateway;
import org.evbuf.gateway.GatewayOptions;
import org.evbuf.monitor.MetricsEndpoint;
import org.evbuf.warmup.WarmUp;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "gateway", description = "Serve the Redis protocol, for C++, Python and others.")
final class GatewayCommand implements Callable<Integer> {
  @Mixin final Connection connection = new Connection();
  @Mixin final Listening listening = new Listening(GatewayOptions.DEFAULT_PORT);

  @Option(
      names = "--max-connections",
      paramLabel = "N",
      description = "Further ones are refused. Default: ${DEFAULT-VALUE}.")
  int maxConnections = GatewayOptions.DEFAULT_MAX_CONNECTIONS;

  @Option(
      names = "--socket",
      paramLabel = "FILE",
      description = "Listen on this Unix socket too, with passwords but no TLS.")
  Optional<Path> socket = Optional.empty();

  @Mixin final MetricsPort metricsPort = new MetricsPort();

  private volatile boolean warm;

  GatewayCommand() {
    // redis-py gives up after 5 s by default, and should have its answer by then.
    connection.timeout = Duration.ofSeconds(4);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClientOptions cluster = connection.options();
    GatewayOptions options =
        GatewayOptions.of(cluster, 0)
            .withAddress(listening.address(cluster.credentials()))
            .withMaxConnections(maxConnections);
    options = socket.map(options::withSocket).orElse(options);
    try (Gateway gateway = Gateway.start(options);
        MetricsEndpoint metrics = metricsPort.given() ? serveMetrics(gateway, options) : null) {
      // The client's own hook waits for the puts under way, and reports the last refusals.
      Runtime.getRuntime().addShutdownHook(new Thread(gateway::startNoMorePuts));
      System.out.println("listening on " + NetUtil.toSocketAddressString(gateway.address()));
      if (metrics != null) {
        Output.note("metrics are at " + metrics.url());
      }
      WarmUp.awaitGateway(gateway, cluster.credentials());
      warm = true;
      Output.note("the gateway is ready");
      gateway.awaitClose();
    }
    return Exit.OK;
  }

  private MetricsEndpoint serveMetrics(Gateway gateway, GatewayOptions options) throws IOException {
    var address = new InetSocketAddress(options.address().getAddress(), metricsPort.number);
    return new MetricsEndpoint(
        out -> GatewayMetrics.write(gateway, out),
        () -> warm ? Optional.empty() : Optional.of("the gateway is warming up"),
        gateway::askCluster,
        address,
        options.cluster().credentials());
  }
}
