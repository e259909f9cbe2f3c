package org.evbuf.gateway;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.evbuf.client.ClientOptions;

/**
 * A gateway's settings.
 *
 * @param cluster with secured credentials, the gateway speaks only TLS on TCP, and asks for a
 *     password; no connection may do more than their role may
 * @param memoryBytes what commands and replies may hold, over all connections; past it, puts are
 *     {@code FULL}, and small commands have 32 MiB more
 * @param patience how long a connection may go without authenticating, finishing the command that
 *     it began, or reading its replies
 * @param socket a Unix socket on which it listens too, with the same passwords, and permissions in
 *     place of TLS
 */
public record GatewayOptions(
    ClientOptions cluster,
    InetSocketAddress address,
    int maxConnections,
    int memoryBytes,
    Duration patience,
    Optional<Path> socket) {
  public static final int DEFAULT_PORT = 7480;
  public static final int DEFAULT_MAX_CONNECTIONS = 4096;

  public GatewayOptions {
    cluster.credentials().checkMayListenOn(address);
    if (maxConnections < 1) {
      throw new IllegalArgumentException("connections must be 1 or more, not " + maxConnections);
    }
    if (memoryBytes < CommandReader.MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException("memory must be 16 MiB or more, not " + memoryBytes);
    }
    if (patience.toMillis() < 1) {
      throw new IllegalArgumentException("patience must be 1 ms or more, not " + patience);
    }
  }

  /** On loopback, with 128 MiB of memory and a patience of 30 s. Port 0 takes a free one. */
  public static GatewayOptions of(ClientOptions cluster, int port) {
    return new GatewayOptions(
        cluster,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
        DEFAULT_MAX_CONNECTIONS,
        128 << 20,
        Duration.ofSeconds(30),
        Optional.empty());
  }

  public GatewayOptions withAddress(InetSocketAddress address) {
    return new GatewayOptions(cluster, address, maxConnections, memoryBytes, patience, socket);
  }

  public GatewayOptions withSocket(Path socket) {
    return new GatewayOptions(
        cluster, address, maxConnections, memoryBytes, patience, Optional.of(socket));
  }

  public GatewayOptions withMaxConnections(int maxConnections) {
    return new GatewayOptions(cluster, address, maxConnections, memoryBytes, patience, socket);
  }

  public GatewayOptions withMemoryBytes(int memoryBytes) {
    return new GatewayOptions(cluster, address, maxConnections, memoryBytes, patience, socket);
  }

  public GatewayOptions withPatience(Duration patience) {
    return new GatewayOptions(cluster, address, maxConnections, memoryBytes, patience, socket);
  }
}
