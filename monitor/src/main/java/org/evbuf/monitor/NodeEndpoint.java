package org.evbuf.monitor;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.evbuf.monitor.HttpServer.Content;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.NodeSnapshot;
import org.evbuf.protocol.net.Credentials;

/** Serves one node's {@code /metrics} and {@code /health}, and the cluster's {@code /targets}. */
public final class NodeEndpoint implements AutoCloseable {
  private static final long POLL_MS = 250;
  static final long STALLED_AFTER_MS = 5_000;

  private record Dated(NodeSnapshot snapshot, long atMs) {
    NodeReport report() {
      return snapshot.report();
    }
  }

  private final LongSupplier clockMs;
  private final int port;
  private final HttpServer server;
  private final Poller poller;
  private volatile Dated last;

  NodeEndpoint(
      Supplier<NodeSnapshot> snapshots,
      InetSocketAddress address,
      Credentials credentials,
      LongSupplier clockMs)
      throws IOException {
    this.clockMs = clockMs;
    port = address.getPort();
    last = new Dated(snapshots.get(), clockMs.getAsLong());
    server =
        new HttpServer(
            address,
            credentials,
            Map.of(HttpServer.HEALTH, this::health, "/targets", this::targets),
            this::metrics);
    poller =
        new Poller(
            "evbuf-metrics", POLL_MS, () -> last = new Dated(snapshots.get(), clockMs.getAsLong()));
  }

  /**
   * Starts serving. With secured credentials it speaks TLS, and takes the passwords of observers
   * and operators.
   *
   * @param snapshots may block while the node is stuck, which the health check then shows
   * @throws IllegalArgumentException if the address is beyond loopback and there are no credentials
   */
  public static NodeEndpoint start(
      Supplier<NodeSnapshot> snapshots, InetSocketAddress address, Credentials credentials)
      throws IOException {
    return new NodeEndpoint(snapshots, address, credentials, Poller::nowMs);
  }

  /** The address of the metrics. */
  public String url() {
    return server.url() + HttpServer.METRICS;
  }

  /** A full node is healthy: it drains by itself, and a restart would only slow that. */
  private Optional<String> illness(Dated now) {
    long silentMs = clockMs.getAsLong() - now.atMs();
    int syncMs = now.report().gauges().slowestSyncMs();
    int readMs = now.report().gauges().slowestReadMs();
    if (silentMs >= STALLED_AFTER_MS) {
      return Optional.of("the node has not responded for " + Words.duration(silentMs));
    } else if (Math.max(syncMs, readMs) >= STALLED_AFTER_MS && now.report().gauges().slow()) {
      return Optional.of("the disk has stalled: " + Words.diskDelay(syncMs, readMs));
    } else if (!now.snapshot().takesPart()) {
      return Optional.of("the node was declared lost, or its disk can't be trusted");
    } else if (now.report().clusterId() == 0) {
      return Optional.of("the node has not joined a cluster");
    } else if (now.report().gauges().warming()) {
      return Optional.of("the node is warming up");
    }
    return Optional.empty();
  }

  private Content health() {
    return Content.health(illness(last));
  }

  private Metrics metrics() {
    Dated now = last;
    boolean current = clockMs.getAsLong() - now.atMs() < STALLED_AFTER_MS;
    return NodeMetrics.of(now.snapshot(), illness(now).isEmpty(), current);
  }

  private Content targets() {
    Dated now = last;
    return Targets.of(now.snapshot().map(), now.report().address(), port);
  }

  @Override
  public void close() {
    poller.close();
    server.close();
  }
}
