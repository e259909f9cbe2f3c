package org.evbuf.cli;

import org.evbuf.gateway.Gateway;
import org.evbuf.gateway.GatewayCounts;
import org.evbuf.monitor.Metrics;

/** A gateway's figures as Prometheus metrics. */
final class GatewayMetrics {
  private GatewayMetrics() {}

  static void write(Gateway gateway, Metrics out) {
    GatewayCounts counts = gateway.counts();
    out.gauge("gateway_connections", "Open connections.", gateway.connections());
    out.gauge(
        "gateway_held_bytes", "Commands and replies in memory.", (double) gateway.heldBytes());
    out.counter("gateway_received_bytes", "Bytes that clients sent.", gateway.receivedBytes());
    out.counter("gateway_commands", "Commands answered.", counts.answeredCommands());
    out.counter("gateway_errors", "Errors in replies.", "answer", counts.errors());
    out.counter(
        "gateway_refused_connections", "Connections over the limit.", counts.refusedConnections());
    out.counter(
        "gateway_dropped_connections", "Connections that it closed.", counts.droppedConnections());
  }
}
