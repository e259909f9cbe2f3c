package org.evbuf.monitor;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.evbuf.client.EvbufException;
import org.evbuf.monitor.HttpServer.Content;
import org.evbuf.protocol.net.Credentials;

/**
 * Serves the {@code /metrics} and {@code /health} of a gateway or an archiver, on the same terms as
 * a {@link NodeEndpoint}. Either is healthy only while the cluster answers it.
 */
public final class MetricsEndpoint implements AutoCloseable {
  private final HttpServer server;
  private final Poller poller;
  private volatile Optional<String> cutOff = Optional.of("the cluster has not answered yet");

  /**
   * Starts serving. None of the functions may block.
   *
   * @param source fills in each scrape
   * @param ownIllness why the program itself can't do its work, if it can't
   * @param askCluster any call that the program's own client may make
   */
  public MetricsEndpoint(
      Consumer<Metrics> source,
      Supplier<Optional<String>> ownIllness,
      Supplier<CompletableFuture<?>> askCluster,
      InetSocketAddress address,
      Credentials credentials)
      throws IOException {
    server =
        new HttpServer(
            address,
            credentials,
            Map.of(HttpServer.HEALTH, () -> Content.health(ownIllness.get().or(() -> cutOff))),
            () -> scrape(source));
    poller = new Poller("evbuf-health", Monitor.PERIOD_MS, () -> ask(askCluster.get()));
  }

  /** Anybody may read the reason, so it names no address. */
  private void ask(CompletableFuture<?> call) throws InterruptedException {
    try {
      call.get();
      cutOff = Optional.empty();
    } catch (ExecutionException failure) {
      cutOff = Optional.of("the cluster can't be asked: " + EvbufException.of(failure).answer());
    }
  }

  private static Metrics scrape(Consumer<Metrics> source) {
    Metrics metrics = new Metrics();
    source.accept(metrics);
    return metrics;
  }

  public String url() {
    return server.url() + HttpServer.METRICS;
  }

  @Override
  public void close() {
    poller.close();
    server.close();
  }
}
