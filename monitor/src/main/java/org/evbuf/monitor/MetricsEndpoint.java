package org.evbuf.monitor;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.Consumer;
import org.evbuf.protocol.net.Credentials;

/** Serves Prometheus metrics at {@code /metrics}, on the same terms as a {@link NodeEndpoint}. */
public final class MetricsEndpoint implements AutoCloseable {
  private final HttpServer server;

  /** Starts serving. {@code source} fills in each scrape, and may not block. */
  public MetricsEndpoint(
      Consumer<Metrics> source, InetSocketAddress address, Credentials credentials)
      throws IOException {
    server = new HttpServer(address, credentials, Map.of("/metrics", () -> scrape(source)));
  }

  private static HttpServer.Content scrape(Consumer<Metrics> source) {
    Metrics metrics = new Metrics();
    source.accept(metrics);
    return metrics.content();
  }

  public String url() {
    return server.url() + "/metrics";
  }

  @Override
  public void close() {
    server.close();
  }
}
