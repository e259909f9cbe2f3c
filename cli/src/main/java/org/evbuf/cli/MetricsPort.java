package org.evbuf.cli;

import picocli.CommandLine.Option;

/** Where a node, gateway or archiver serves its metrics, if it does. */
final class MetricsPort {
  @Option(
      names = "--http-port",
      paramLabel = "P",
      converter = Values.Port.class,
      description = "Serve /metrics and /health at this port. Default: neither.")
  int number;

  boolean given() {
    return number != 0;
  }
}
